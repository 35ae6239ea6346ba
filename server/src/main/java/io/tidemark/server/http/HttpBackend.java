package io.tidemark.server.http;

import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.tidemark.client.ClientConfig;
import io.tidemark.server.admission.AdmissionController;
import io.tidemark.server.limit.MemoryBudget;
import io.tidemark.server.pacing.PacingController;
import io.tidemark.server.security.ApiKeys;
import io.tidemark.server.watermark.ServingState;
import java.util.function.Supplier;

/**
 * The components of a node or gateway behind its HTTP API. Immutable and thread-safe.
 *
 * @param clientConfigs the current addresses and authorities of the nodes; it returns the same
 *     instance until they change
 */
public record HttpBackend(
    ApiKeys apiKeys,
    ServingState servingState,
    LocalShards localShards,
    Supplier<ClientConfig> clientConfigs,
    MemoryBudget memory,
    PacingController pacing,
    AdmissionController admission,
    PrometheusMeterRegistry registry) {}
