package io.tidemark.server.http;

import io.tidemark.client.ClientConfig;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.SnapshotProgress;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.snapshot.EventCursors;
import io.tidemark.server.stream.Delivery;
import io.tidemark.server.stream.EventFormat;
import io.tidemark.server.stream.EventSource;
import io.tidemark.server.stream.Subscription;
import io.tidemark.server.stream.SubscriptionRequest;
import io.tidemark.server.watermark.QuarantinedException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One shard's part of an HTTP event stream. This node's own shard is served from shared JSON
 * batches. Snapshots, whose lines carry the subscriber's cursor, and other shards are encoded per
 * subscriber. Not thread-safe.
 */
final class ShardStream implements AutoCloseable {
  private static final long HEARTBEAT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(650);

  /** What the shards of one response share. */
  record Context(
      ApiRequest request,
      EventsQuery query,
      EventSource events,
      ShardDirectory shards,
      EventLineWriter lines,
      Runnable onReadable) {}

  private final Context context;
  private final int shard;
  private final StartPosition start;
  private @Nullable Subscription local;
  private io.tidemark.client.@Nullable Subscription remote;
  private ClientConfig remoteConfig;
  private boolean isLocalSnapshot;
  private @Nullable EventBatch pendingBatch;
  private int pendingIndex;
  // The position after the last written line.
  private @Nullable Token resumeToken;
  private @Nullable SnapshotProgress snapshot;
  private long lastReceiveTimeNs = System.nanoTime();
  private long lastWriteTimeNs;

  ShardStream(Context context, int shard, StartPosition start) {
    this.context = context;
    this.shard = shard;
    this.start = start;
    this.remoteConfig = context.shards().getConfig();
  }

  int getShard() {
    return shard;
  }

  void openSubscription() {
    if (context.shards().isLocal(shard)) {
      subscribeLocally();
    } else {
      subscribeRemotely();
    }
  }

  /** Returns whether a copy has accepted the subscription, or throws its refusal. */
  boolean isStarted() {
    return local != null || pollRemote() != null;
  }

  /** Returns whether no copy has sent anything for {@code durationNs}. */
  boolean isSilentFor(long durationNs) {
    return !isStarted() && System.nanoTime() - lastReceiveTimeNs > durationNs;
  }

  StartPosition getResumePosition() {
    return resumeToken == null
        ? start
        : new EventBatch(List.of(), resumeToken, snapshot).getResumePosition();
  }

  /** Writes a bounded number of lines, and returns whether more are available at once. */
  boolean writeAvailable(StreamOutput output) {
    boolean hasMore = pendingBatch == null && local != null && pollLocal(local, output);
    EventBatch batch = pollRemote();
    if (batch != null) {
      writeBatch(batch, output);
      lastWriteTimeNs = System.nanoTime();
      lastReceiveTimeNs = lastWriteTimeNs;
      return true;
    }
    if (remote != null
        && resumeToken != null
        && System.nanoTime() - lastWriteTimeNs > HEARTBEAT_INTERVAL_NS) {
      context.lines().writeHeartbeat(output, resumeToken, snapshot);
      lastWriteTimeNs = System.nanoTime();
    }
    return hasMore;
  }

  @Override
  public void close() {
    if (local != null) {
      local.close();
      local = null;
    }
    if (remote != null) {
      remote.close();
    }
  }

  private boolean pollLocal(Subscription subscription, StreamOutput output) {
    if (isLocalSnapshot && resumeToken != null && snapshot == null) {
      close();
      subscribeLocally();
      return true;
    }
    Delivery delivery;
    try {
      delivery = subscription.poll(StreamOutput.TARGET_POLL_BYTES);
    } catch (TidemarkException e) {
      handleLocalFailure(e);
      return false;
    }
    if (delivery == null) {
      return false;
    }
    if (isLocalSnapshot) {
      pendingBatch =
          new EventBatch(
              delivery.decodeEvents(), delivery.getResumeToken(), delivery.getSnapshot());
    } else {
      context.lines().writeEncoded(output, delivery);
      resumeToken = delivery.getResumeToken();
    }
    return delivery.hasMore();
  }

  private @Nullable EventBatch pollRemote() {
    if (pendingBatch == null && remote != null) {
      if (context.shards().isOutdated(remoteConfig)) {
        remoteConfig = context.shards().getConfig();
        close();
        subscribeRemotely();
      }
      pendingBatch = remote.pollBatch();
    }
    return pendingBatch;
  }

  private void writeBatch(EventBatch batch, StreamOutput output) {
    List<ChangeEvent> events = batch.events();
    if (events.isEmpty()) {
      context.lines().writeHeartbeat(output, batch.resumeToken(), batch.snapshot());
    }
    EventCursors cursors =
        batch.snapshot() == null ? null : new EventCursors(events, batch.snapshot().cursor());
    for (; pendingIndex < events.size() && !output.isFull(); pendingIndex++) {
      SnapshotProgress progress = cursors == null ? null : cursors.getProgressAfter(pendingIndex);
      context.lines().writeEvent(output, events.get(pendingIndex), progress);
    }
    if (pendingIndex == events.size()) {
      resumeToken = batch.resumeToken();
      snapshot = batch.snapshot();
      pendingBatch = null;
      pendingIndex = 0;
    }
  }

  private void subscribeLocally() {
    StartPosition from = getResumePosition();
    isLocalSnapshot = SubscriptionRequest.isSnapshot(from);
    EventFormat jsonFormat = EventFormat.forJson(context.query().int64Format());
    var request =
        new SubscriptionRequest(
            from,
            Set.copyOf(context.query().subscription().getTables()),
            context.request().getPrincipal(),
            isLocalSnapshot ? EventFormat.BINARY : jsonFormat);
    try {
      local = context.events().subscribe(request, context.onReadable());
    } catch (TidemarkException e) {
      handleLocalFailure(e);
    }
  }

  /**
   * Continues on another copy if that may retain the position or serve a quarantined table, or if
   * ending the response would delay the events of other shards.
   */
  private void handleLocalFailure(TidemarkException error) {
    if (error.getCode() != ErrorCode.POSITION_EXPIRED
        && !QuarantinedException.isCauseOf(error)
        && !(error.isRetryable() && context.query().starts().size() > 1)) {
      throw error;
    }
    close();
    subscribeRemotely();
  }

  private void subscribeRemotely() {
    remote =
        context
            .shards()
            .getClient(context.request())
            .subscribe(context.query().subscription().restrictToShard(shard, getResumePosition()));
    remote.setReadableListener(context.onReadable());
    lastReceiveTimeNs = System.nanoTime();
  }
}
