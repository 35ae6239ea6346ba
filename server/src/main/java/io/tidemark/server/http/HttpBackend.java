package io.tidemark.server.http;

import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.tidemark.client.ClientConfig;
import io.tidemark.server.read.ReadService;
import io.tidemark.server.role.NodeControl;
import io.tidemark.server.security.ApiKeys;
import io.tidemark.server.stream.EventSource;
import io.tidemark.server.watermark.ServingState;

/**
 * The components of a node behind its HTTP API. Immutable and thread-safe.
 *
 * @param clientConfig the addresses to which requests for other shards are forwarded
 */
public record HttpBackend(
    ApiKeys apiKeys,
    ServingState servingState,
    EventSource events,
    ReadService reads,
    NodeControl control,
    ClientConfig clientConfig,
    PrometheusMeterRegistry registry) {}
