package io.tidemark.server.http;

import io.tidemark.client.ClientConfig;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.MultiReadResult;
import io.tidemark.protocol.SnapshotProgress;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.snapshot.EventCursors;
import io.tidemark.protocol.snapshot.ScanState;
import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.server.admission.AdmittedSubscription;
import io.tidemark.server.delivery.BatchEncoder;
import io.tidemark.server.delivery.Delivery;
import io.tidemark.server.delivery.EventFormat;
import io.tidemark.server.delivery.EventReader;
import io.tidemark.server.delivery.HeartbeatSubscription;
import io.tidemark.server.delivery.RelaySubscription;
import io.tidemark.server.delivery.SchemaCheckedSubscription;
import io.tidemark.server.delivery.ServerSubscription;
import io.tidemark.server.delivery.StreamMetrics;
import io.tidemark.server.delivery.StreamRequest;
import io.tidemark.server.delivery.UpstreamReader;
import io.tidemark.server.limit.MemoryLease;
import io.tidemark.server.quarantine.QuarantinedException;
import io.tidemark.server.security.Principal;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * One shard's part of an HTTP event stream. The server's own shards are served from shared JSON
 * batches. Snapshots, whose lines carry the subscriber's cursor, and other shards are encoded per
 * subscriber. Not thread-safe.
 */
final class HttpShardStream implements RelaySubscription.Route, AutoCloseable {
  /** The node that serves a relayed subscription counts it. */
  private static final StreamMetrics UNREGISTERED_METRICS =
      new StreamMetrics(new LongAdder(), new LongAdder());

  /** What the shards of one response share. */
  record Context(
      ApiRequest request,
      EventsQuery query,
      HttpBackend backend,
      ShardDirectory shards,
      EventLineWriter lines,
      Runnable onReadable) {}

  private final Context context;
  private final int shard;
  private final StartPosition start;
  private @Nullable RelaySubscription subscription;
  private ClientConfig remoteConfig;
  private boolean isLocalSnapshot;
  private boolean hasFailedLocally;
  private @Nullable EventBatch pendingBatch;
  private MemoryLease pendingLease = MemoryLease.NONE;
  private int pendingIndex;
  // The position after the last written line, or the start.
  private @Nullable Token resumeToken;
  private @Nullable SnapshotProgress snapshot;

  HttpShardStream(Context context, int shard, StartPosition start) {
    this.context = context;
    this.shard = shard;
    this.start = start;
    this.remoteConfig = context.shards().getConfig();
  }

  int getShard() {
    return shard;
  }

  void openSubscription() {
    subscription = new RelaySubscription(this, start);
  }

  /** Returns whether a copy has accepted the subscription, or throws its refusal. */
  boolean isStarted() {
    return subscription != null && subscription.isStarted();
  }

  /** Returns whether no copy has sent anything for {@code durationNs}. */
  boolean isSilentFor(long durationNs) {
    return subscription != null && subscription.getSilenceNs() > durationNs;
  }

  StartPosition getResumePosition() {
    return resumeToken == null
        ? start
        : new EventBatch(List.of(), resumeToken, limitCursor(snapshot)).getResumePosition();
  }

  /**
   * Polls the first heartbeat, which fixes the start, and returns whether this call received it. No
   * line is written before that.
   */
  boolean resolveStart() {
    Delivery heartbeat =
        resumeToken == null ? pollDelivery(Objects.requireNonNull(subscription)) : null;
    if (heartbeat == null) {
      return false;
    }
    resumeToken = heartbeat.getResumeToken();
    snapshot = heartbeat.getSnapshot();
    pendingBatch = new EventBatch(List.of(), resumeToken, snapshot);
    return true;
  }

  /** Writes a bounded number of lines, and returns whether more are available at once. */
  boolean writeAvailable(StreamOutput output) {
    if (resumeToken == null) {
      return false;
    }
    if (pendingBatch == null) {
      RelaySubscription source = Objects.requireNonNull(subscription);
      Delivery delivery = pollDelivery(source);
      if (delivery == null) {
        return false;
      }
      if (source.isLocal() && !isLocalSnapshot) {
        context.lines().writeEncoded(output, delivery);
        resumeToken = delivery.getResumeToken();
        return delivery.hasMore();
      }
      List<ChangeEvent> events = delivery.decodeEvents();
      pendingBatch = new EventBatch(events, delivery.getResumeToken(), delivery.getSnapshot());
      if (!events.isEmpty()) {
        // A large row ends its batch.
        pendingLease = output.leaseArrays(BatchEncoder.getRowArrays(events.get(events.size() - 1)));
      }
    }
    writeBatch(pendingBatch, output);
    return true;
  }

  @Override
  public void close() {
    pendingLease.release();
    if (subscription != null) {
      subscription.close();
    }
  }

  @Override
  public boolean isLocal(StartPosition from) {
    return !hasFailedLocally && context.backend().localShards().findEvents(shard) != null;
  }

  @Override
  public ServerSubscription subscribeLocally(StartPosition from) {
    isLocalSnapshot = StreamRequest.isSnapshot(from);
    boolean isKeysOnly = context.query().subscription().isKeysOnly();
    EventFormat jsonFormat = EventFormat.forJson(context.query().int64Format(), isKeysOnly);
    var request =
        new StreamRequest(
                from,
                Set.copyOf(context.query().subscription().getTables()),
                context.request().getPrincipal(),
                isLocalSnapshot ? EventFormat.forBinary(isKeysOnly) : jsonFormat)
            .withSelection(context.query().subscription().getSelection());
    HttpBackend backend = context.backend();
    ServerSubscription admitted =
        backend
            .admission()
            .subscribe(
                Objects.requireNonNull(backend.localShards().findEvents(shard)),
                request,
                AdmittedSubscription.Backpressure.NONE,
                context.onReadable());
    return SchemaCheckedSubscription.wrapSubscription(admitted, request, this::readLocally);
  }

  private CompletableFuture<MultiReadResult> readLocally(
      Principal principal, Token token, List<ReadRequest> requests, long timeoutMs) {
    // A gateway's lookup throws for a token that a fork has invalidated.
    return CompletableFuture.completedFuture(token)
        .thenApply(context.backend().localShards()::findReads)
        .thenCompose(
            reads ->
                reads == null
                    ? CompletableFuture.failedFuture(
                        TidemarkException.of(ErrorCode.UNAVAILABLE, "no local copy has " + token))
                    : reads.read(principal, token, requests, timeoutMs));
  }

  /**
   * Continues on another copy if that may retain the position or serve a quarantined table, or if
   * ending the response would delay the events of other shards.
   */
  @Override
  public boolean handleLocalFailure(TidemarkException error) {
    hasFailedLocally = true;
    return error.getCode() == ErrorCode.POSITION_EXPIRED
        || QuarantinedException.isCauseOf(error)
        || (error.isRetryable() && context.query().starts().size() > 1);
  }

  @Override
  public UpstreamReader openUpstream(StartPosition from) {
    ShardDirectory shards = context.shards();
    remoteConfig = shards.getConfig();
    return new UpstreamReader(
        from,
        position ->
            shards
                .getClient(context.request())
                .subscribe(context.query().subscription().restrictToShard(shard, position)),
        shards.getMemory(),
        context.onReadable());
  }

  @Override
  public void addRelayedEvents(EventBatch batch, Delivery delivery) {
    delivery.setUnencodedEvents(batch.events());
  }

  @Override
  public ServerSubscription wrapRelayedEvents(EventReader reader, Token startToken) {
    return new HeartbeatSubscription(
        reader, startToken, () -> {}, System::nanoTime, UNREGISTERED_METRICS);
  }

  private @Nullable Delivery pollDelivery(RelaySubscription source) {
    boolean hasFinishedSnapshot = isLocalSnapshot && resumeToken != null && snapshot == null;
    if (source.isLocal() ? hasFinishedSnapshot : context.shards().isOutdated(remoteConfig)) {
      source.reopen();
    }
    return source.poll(StreamOutput.TARGET_POLL_BYTES);
  }

  /** The cursors of all shards must fit into a request, beside the selection and 4 KiB. */
  private @Nullable SnapshotProgress limitCursor(@Nullable SnapshotProgress progress) {
    int totalLength =
        BoundedRequestDecoder.MAX_HEAD_BYTES - (4 << 10) - context.query().selectionLength();
    return progress == null
        ? null
        : ScanState.limitCursor(progress, totalLength / context.query().starts().size());
  }

  private void writeBatch(EventBatch batch, StreamOutput output) {
    List<ChangeEvent> events = batch.events();
    if (events.isEmpty()) {
      context.lines().writeHeartbeat(output, batch.resumeToken(), limitCursor(batch.snapshot()));
    }
    EventCursors cursors =
        batch.snapshot() == null ? null : new EventCursors(events, batch.snapshot().cursor());
    for (; pendingIndex < events.size() && !output.isFull(); pendingIndex++) {
      SnapshotProgress progress = cursors == null ? null : cursors.getProgressAfter(pendingIndex);
      context.lines().writeEvent(output, events.get(pendingIndex), limitCursor(progress));
    }
    if (pendingIndex == events.size()) {
      resumeToken = batch.resumeToken();
      snapshot = batch.snapshot();
      pendingBatch = null;
      pendingIndex = 0;
      pendingLease.release();
    }
  }
}
