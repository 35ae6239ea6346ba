package io.tidemark.server.binary;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslHandler;
import io.tidemark.protocol.wire.Message;
import io.tidemark.server.admission.AdmissionController;
import io.tidemark.server.limit.MemoryBudget;
import io.tidemark.server.pacing.PacingController;
import io.tidemark.server.security.Principal;
import io.tidemark.server.watermark.ServingState;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link BinaryServer} serves, and to whom. Immutable and thread-safe.
 *
 * @param serverId the name that clients report as the source of a result
 * @param gainsShards whether added shards will be served too, so that an unknown one is a retryable
 *     error
 * @param authenticator returns the principal of an API key, or null
 * @param tlsHandlerFactory creates each connection's TLS handler; null for plain TCP
 * @param topology returns the highest known topology, as the same instance until it changes
 */
public record ListenerContext(
    String serverId,
    ServingState servingState,
    List<ServedShard> shards,
    boolean gainsShards,
    MemoryBudget memory,
    PacingController pacing,
    AdmissionController admission,
    Function<String, @Nullable Principal> authenticator,
    @Nullable Function<ByteBufAllocator, SslHandler> tlsHandlerFactory,
    Supplier<Message.TopologyResult> topology) {}
