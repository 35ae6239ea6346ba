package io.tidemark.server.binary;

import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.GroupRequest;
import io.tidemark.protocol.GroupStatus;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.wire.Message;
import io.tidemark.server.consensus.CurrentTokens;
import io.tidemark.server.delivery.EventSource;
import io.tidemark.server.read.LocalReadService;
import io.tidemark.server.read.ShardReader;
import io.tidemark.server.security.Principal;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What a listener serves of one shard. Immutable and thread-safe. */
public record ServedShard(
    ShardReader reader,
    EventSource events,
    WaitHandler waits,
    GroupHandler groups,
    ThrottleHandler throttle) {
  /** Creates the shard of a gateway, which leaves throttle checks to the primary. */
  public ServedShard(
      ShardReader reader, EventSource events, WaitHandler waits, GroupHandler groups) {
    this(
        reader,
        events,
        waits,
        groups,
        () -> {
          throw TidemarkException.of(
              ErrorCode.INVALID_REQUEST, "send throttle checks to the shard's primary");
        });
  }

  /** Answers throttle checks. Thread-safe and non-blocking. */
  @FunctionalInterface
  public interface ThrottleHandler {
    /** Returns why batch jobs should wait, or throws {@link TidemarkException}. */
    Optional<String> checkThrottle();
  }

  /** Answers consumer group requests. Thread-safe and non-blocking. */
  @FunctionalInterface
  public interface GroupHandler {
    CompletableFuture<List<GroupStatus>> handleRequest(Principal principal, GroupRequest request);
  }

  /**
   * Answers the requests that wait for a MySQL server or a quorum. Thread-safe and non-blocking.
   */
  public interface WaitHandler {
    CompletableFuture<Message.WaitResult> awaitToken(
        Principal principal, Message.WaitForToken request);

    CompletableFuture<Message.WaitResult> awaitGtid(
        Principal principal, Message.WaitForGtid request);

    CompletableFuture<Message.WaitResult> getCurrentToken(
        Principal principal, Message.GetCurrentToken request);
  }

  /** Serves a node's own copy, whose MySQL server clients reach at {@code mysqlAddress}. */
  public static ServedShard ofNode(
      LocalReadService reads,
      EventSource events,
      GroupHandler groups,
      ThrottleHandler throttle,
      CurrentTokens tokens,
      String mysqlAddress) {
    return new ServedShard(
        reads.getReader(), events, new LocalWaits(reads, tokens, mysqlAddress), groups, throttle);
  }

  private record LocalWaits(LocalReadService reads, CurrentTokens tokens, String mysqlAddress)
      implements WaitHandler {
    @Override
    public CompletableFuture<Message.WaitResult> getCurrentToken(
        Principal principal, Message.GetCurrentToken request) {
      reads.getReader().checkServing();
      return tokens
          .getCurrentToken()
          .thenApply(token -> new Message.WaitResult(request.id(), token, ""));
    }

    @Override
    public CompletableFuture<Message.WaitResult> awaitToken(
        Principal principal, Message.WaitForToken request) {
      return reads
          .awaitToken(principal, request.token(), request.timeoutMs())
          .thenApply(token -> new Message.WaitResult(request.id(), token, mysqlAddress));
    }

    @Override
    public CompletableFuture<Message.WaitResult> awaitGtid(
        Principal principal, Message.WaitForGtid request) {
      GtidSet gtids;
      try {
        gtids = GtidSet.parse(request.gtid());
      } catch (IllegalArgumentException e) {
        return CompletableFuture.failedFuture(
            TidemarkException.of(ErrorCode.INVALID_REQUEST, String.valueOf(e.getMessage()), e));
      }
      return reads
          .awaitGtids(principal, gtids, request.timeoutMs())
          .thenApply(token -> new Message.WaitResult(request.id(), token, mysqlAddress));
    }
  }
}
