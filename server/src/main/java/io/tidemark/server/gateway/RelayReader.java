package io.tidemark.server.gateway;

import io.tidemark.client.Subscription;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.SnapshotProgress;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.server.limit.FairLimit;
import io.tidemark.server.stream.BatchEncoder;
import io.tidemark.server.stream.Delivery;
import io.tidemark.server.stream.EncodedBatch;
import io.tidemark.server.stream.EventFilter;
import io.tidemark.server.stream.EventFormat;
import io.tidemark.server.stream.EventReader;
import io.tidemark.server.stream.LargeEventLimiter;
import io.tidemark.server.stream.SubscriptionRequest;
import org.jspecify.annotations.Nullable;

/**
 * Reads one subscriber's events on a gateway. Live events come from memory. A snapshot, or a start
 * before that memory, gets an upstream subscription of its own until it has caught up. Not
 * thread-safe.
 */
final class RelayReader implements EventReader {
  /** The flow control window of each upstream subscription. */
  static final int UPSTREAM_BUFFER_BYTES = 512 << 10;

  private final GatewayShard shard;
  private final SubscriptionRequest request;
  private final EventFilter filter;
  private final Runnable onReadable;
  private StartPosition resumePosition;
  private @Nullable SnapshotProgress snapshot;
  private @Nullable Subscription upstream;

  RelayReader(
      GatewayShard shard, SubscriptionRequest request, StartPosition start, Runnable onReadable) {
    this.shard = shard;
    this.request = request;
    this.filter = EventFilter.of(request.tables(), request.principal());
    this.resumePosition = start;
    this.onReadable = onReadable;
  }

  /**
   * Returns the token at which the subscription starts, or null while a node has yet to accept its
   * start.
   */
  @Nullable Token pollStartToken() {
    Token token = getTokenInMemory();
    if (token != null) {
      return token;
    }
    EventBatch heartbeat = pollUpstream();
    if (heartbeat == null) {
      return null;
    }
    if (!heartbeat.events().isEmpty()) {
      throw new IllegalStateException("the first upstream batch is not a heartbeat");
    }
    return heartbeat.resumeToken();
  }

  @Override
  public void readEvents(Delivery delivery, int maxBytes) {
    Token token = getTokenInMemory();
    if (token != null) {
      close();
      readFromMemory(token, delivery, maxBytes);
    } else if (maxBytes > 0) {
      readFromUpstream(delivery);
    } else {
      delivery.setHasMore(true);
    }
    delivery.setSnapshot(snapshot);
  }

  /** Ends the upstream subscription, if there is one. */
  @Override
  public void close() {
    if (upstream != null) {
      upstream.close();
      upstream = null;
      shard.upstream.relayLimit().release(request.principal(), 1);
    }
  }

  private @Nullable Token getTokenInMemory() {
    return resumePosition instanceof StartPosition.AfterToken after
            && shard.recentEvents.coversToken(after.token())
        ? after.token()
        : null;
  }

  private void readFromMemory(Token startToken, Delivery delivery, int maxBytes) {
    Token token = startToken;
    EncodedBatch batch = shard.recentEvents.findBatchAfter(token, request.format());
    while (batch != null && delivery.getByteCount() < maxBytes) {
      token = delivery.addEvents(batch, token, batch.getEndToken(), filter, maxBytes);
      batch = shard.recentEvents.findBatchAfter(token, request.format());
    }
    resumePosition = StartPosition.after(token);
    delivery.setResumeToken(token);
    delivery.setHasMore(batch != null);
  }

  private void readFromUpstream(Delivery delivery) {
    EventBatch batch = pollUpstream();
    if (batch != null) {
      Token endToken = batch.resumeToken();
      EncodedBatch encoded = BatchEncoder.encode(batch.events(), endToken, request.format());
      if (encoded.getRetainedBytes() >= LargeEventLimiter.LARGE_FRAME_BYTES) {
        LargeEventLimiter.SHARED.trackBatch(encoded);
        // Prefetching the next large row would hold shared memory until the subscriber has credit.
        close();
      }
      delivery.addAccepted(encoded, filter);
      delivery.setResumeToken(endToken);
      delivery.setHasMore(true);
    }
  }

  private @Nullable EventBatch pollUpstream() {
    if (upstream == null) {
      upstream = openUpstream();
    }
    EventBatch batch = upstream.pollBatch();
    if (batch != null) {
      resumePosition = batch.getResumePosition();
      snapshot = batch.snapshot();
    }
    return batch;
  }

  private Subscription openUpstream() {
    var builder =
        io.tidemark.client.SubscriptionRequest.builder()
            .shard(shard.shard())
            .from(resumePosition)
            .keysOnly(request.format() == EventFormat.BINARY_KEYS_ONLY)
            .bufferBytes(UPSTREAM_BUFFER_BYTES);
    request.tables().forEach(builder::table);
    FairLimit limit = shard.upstream.relayLimit();
    if (!limit.tryAcquire(request.principal(), 1)) {
      throw TidemarkException.of(
          ErrorCode.OVERLOADED,
          "API key '"
              + request.principal()
              + "' has too many replays and snapshots on this gateway");
    }
    try {
      Subscription subscription = shard.upstream.relayClient().subscribe(builder.build());
      subscription.setReadableListener(onReadable);
      return subscription;
    } catch (RuntimeException e) {
      limit.release(request.principal(), 1);
      throw e;
    }
  }
}
