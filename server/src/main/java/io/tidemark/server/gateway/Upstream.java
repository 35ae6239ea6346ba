package io.tidemark.server.gateway;

import io.tidemark.client.TidemarkClient;
import io.tidemark.client.VisiblePosition;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.GroupRequest;
import io.tidemark.protocol.GroupStatus;
import io.tidemark.protocol.MultiReadResult;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.wire.Message;
import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.server.binary.ServedShard;
import io.tidemark.server.limit.FairLimit;
import io.tidemark.server.security.Principal;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A gateway's client of the nodes for reads and waits. Thread-safe.
 *
 * @param readClient sends reads and waits
 * @param waitLimit counts the forwarded waits
 * @param maxWait limits their timeouts
 */
record Upstream(
    TidemarkClient readClient, KeyClients keyClients, FairLimit waitLimit, Duration maxWait)
    implements ServedShard.WaitHandler, ServedShard.GroupHandler {
  /** A forwarded read needs time for the network even if it may not wait for visibility. */
  private static final long MIN_READ_TIMEOUT_MS = 500;

  private static final int KEYS_PER_WAIT = 16;

  @Override
  public CompletableFuture<Message.WaitResult> awaitToken(
      Principal principal, Message.WaitForToken request) {
    Duration timeout = limitTimeout(request.timeoutMs());
    return forwardWait(
        principal, request, () -> readClient.waitForTokenAsync(request.token(), timeout));
  }

  @Override
  public CompletableFuture<Message.WaitResult> awaitGtid(
      Principal principal, Message.WaitForGtid request) {
    Duration timeout = limitTimeout(request.timeoutMs());
    return forwardWait(
        principal,
        request,
        () -> readClient.waitForGtidAsync(request.shard(), request.gtid(), timeout));
  }

  @Override
  public CompletableFuture<Message.WaitResult> getCurrentToken(
      Principal principal, Message.GetCurrentToken request) {
    Duration timeout = limitTimeout(request.timeoutMs());
    return forwardWait(
        principal,
        request,
        () ->
            readClient
                .getCurrentTokenAsync(request.shard(), timeout)
                .thenApply(token -> new VisiblePosition(token, "")));
  }

  /** Refuses the request, because a node would attribute it to the gateway's API key. */
  @Override
  public CompletableFuture<List<GroupStatus>> handleRequest(
      Principal principal, GroupRequest request) {
    return CompletableFuture.failedFuture(
        TidemarkException.of(
            ErrorCode.INVALID_REQUEST, "send consumer group requests to the shard's primary"));
  }

  /** Reads with the API key of {@code principal}, whose column lists the node enforces. */
  CompletableFuture<MultiReadResult> forwardRead(
      Principal principal, Token token, List<ReadRequest> requests, long timeoutMs) {
    Duration timeout = limitTimeout(Math.max(timeoutMs, MIN_READ_TIMEOUT_MS));
    return forwardRequest(
        principal,
        1 + ReadRequest.countKeys(requests) / KEYS_PER_WAIT,
        () -> keyClients.getClient(principal).readAsync(token, requests, timeout));
  }

  private CompletableFuture<Message.WaitResult> forwardWait(
      Principal principal, Message request, Supplier<CompletableFuture<VisiblePosition>> wait) {
    int weight = request instanceof Message.WaitForGtid gtids ? 1 + gtids.gtid().length() / 512 : 1;
    return forwardRequest(principal, weight, wait)
        .thenApply(
            result -> new Message.WaitResult(request.id(), result.token(), result.mysqlAddress()));
  }

  private <T> CompletableFuture<T> forwardRequest(
      Principal principal, int weight, Supplier<CompletableFuture<T>> request) {
    if (!waitLimit.tryAcquire(principal, weight)) {
      return CompletableFuture.failedFuture(
          TidemarkException.of(
              ErrorCode.OVERLOADED,
              "API key '" + principal + "' has too many waits on this gateway"));
    }
    return CompletableFuture.completedFuture(request)
        .thenCompose(Supplier::get)
        .whenComplete((result, failure) -> waitLimit.release(principal, weight));
  }

  private Duration limitTimeout(long timeoutMs) {
    return Duration.ofMillis(Math.max(1, Math.min(timeoutMs, maxWait.toMillis())));
  }
}
