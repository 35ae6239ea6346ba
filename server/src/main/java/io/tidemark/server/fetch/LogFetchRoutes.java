package io.tidemark.server.fetch;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.handler.codec.http.HttpMethod;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.json.Json;
import io.tidemark.protocol.task.GuardedScheduler;
import io.tidemark.server.consensus.Consensus;
import io.tidemark.server.consensus.ConsensusState;
import io.tidemark.server.http.ApiRequest;
import io.tidemark.server.http.ApiResponse;
import io.tidemark.server.http.HttpRouter;
import io.tidemark.server.log.CommittedEntries;
import io.tidemark.server.watermark.Watermarks;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Serves the log fetch over HTTP. It requires the admin key, because the log holds every table, and
 * the hashes of keys and passwords. Thread-safe.
 */
public final class LogFetchRoutes implements AutoCloseable {
  static final String ENTRIES_PATH = "/v1/admin/log/entries";
  static final String FILE_PATH = "/v1/admin/log/file";

  /** A follower hears from its leader every 100 ms. */
  private static final Duration MAX_STALENESS = Duration.ofSeconds(1);

  private static final int THREAD_COUNT = 2;

  private final LogFetchService service;

  /** Starts the service for the log of {@code consensus}, whose entries are {@code log}. */
  public LogFetchRoutes(
      int shard,
      Consensus consensus,
      CommittedEntries log,
      Watermarks watermarks,
      long bytesPerSecond,
      MeterRegistry registry) {
    var source =
        new LogSource(
            shard,
            log,
            consensus::getState,
            () -> consensus.isCurrentWithin(MAX_STALENESS),
            watermarks.primaryVisible()::get);
    service =
        new LogFetchService(
            source,
            () -> confirmLeadership(consensus),
            bytesPerSecond,
            new GuardedScheduler("log-fetch", THREAD_COUNT),
            System::nanoTime,
            registry);
    watermarks.durable().addListener(service::handleProgress);
    watermarks.primaryVisible().addListener(service::handleProgress);
  }

  public void addTo(HttpRouter router) {
    addRoute(router, ENTRIES_PATH, FetchRequest.class, service::fetchEntries);
    addRoute(router, FILE_PATH, FileRequest.class, service::fetchFile);
  }

  @Override
  public void close() {
    service.close();
  }

  private static <T> void addRoute(
      HttpRouter router,
      String path,
      Class<T> requestType,
      Function<T, CompletableFuture<byte[]>> handler) {
    router.addRoute(
        HttpMethod.POST,
        path,
        HttpRouter.Access.ADMIN_KEY,
        request ->
            handler
                .apply(parseBody(request, requestType))
                .thenApply(body -> ApiResponse.of("application/octet-stream", body)));
  }

  private static <T> T parseBody(ApiRequest request, Class<T> type) {
    try {
      return Json.fromBytes(request.getBody(), type);
    } catch (IllegalArgumentException e) {
      String reason =
          e.getCause() instanceof JsonProcessingException cause
              ? cause.getOriginalMessage()
              : e.getMessage();
      throw ApiRequest.createInvalidError("the body is invalid: " + reason);
    }
  }

  private static CompletableFuture<Void> confirmLeadership(Consensus consensus) {
    ConsensusState state = consensus.getState();
    var error = TidemarkException.of(ErrorCode.UNAVAILABLE, "this node is not a confirmed leader");
    return state.isLeader()
        ? consensus
            .confirmLeadership(state.term())
            .exceptionallyCompose(failure -> CompletableFuture.failedFuture(error))
        : CompletableFuture.failedFuture(error);
  }
}
