package io.tidemark.client.internal.routing;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.tidemark.client.internal.transport.Connection;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.snapshot.EventCursors;
import io.tidemark.protocol.wire.Message;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One shard's part of a subscription. It follows the selected node, resumes after the last received
 * batch and grants the credit that its {@link CreditWindow} allows. Confined to the client's event
 * loop, except {@link #recordConsumed}.
 */
final class ShardStream implements Connection.Exchange {
  private static final long HEARTBEAT_TIMEOUT_S = 10;
  private static final int GRANTS_PER_WINDOW = 8;

  /** How long the stream avoids the nodes that refused it once another one serves it. */
  private static final long FAILURE_RETENTION_NS = SECONDS.toNanos(5);

  /** Older events indicate a backlog. Clock skew changes only how soon a client rebalances. */
  private static final long BACKLOG_AGE_MS = 250;

  private final int shard;
  private final StreamOptions options;
  private final StreamSink subscription;
  private final BatchSplitter splitter;
  private final NodeSet nodes;
  private final TickClock clock;
  private final Executor eventLoop;
  private final CreditWindow window;
  private final long creditStepBytes;
  private final AtomicLong consumedBytes = new AtomicLong();
  private final MoveLimiter moveLimiter = new MoveLimiter();
  private RetryState retryState = new RetryState();
  private StartPosition resumePosition;
  private @Nullable Connection connection;
  private int subscriptionId;
  private boolean isConfirmed;
  private boolean hasFailed;
  private boolean isInSnapshot;
  private int expiredMask;
  private long receivedBytes;
  private long serverCreditBytes;
  private long lastActivityNs;
  private long nextActionNs;

  /** Whether {@link #onFrame} is running, which ends by granting credit. */
  private volatile boolean isDelivering;

  ShardStream(
      int shard,
      StartPosition start,
      StreamOptions options,
      StreamSink subscription,
      BatchSplitter splitter,
      PendingRequests pendingRequests,
      NodeSet nodes,
      TickClock clock,
      Executor eventLoop) {
    this.shard = shard;
    this.options = options;
    this.subscription = subscription;
    this.nodes = nodes;
    this.clock = clock;
    this.eventLoop = eventLoop;
    this.splitter = splitter;
    resumePosition = start;
    window = new CreditWindow(options, pendingRequests, System.nanoTime());
    creditStepBytes = Math.max(1, window.getSizeBytes() / GRANTS_PER_WINDOW);
  }

  /** Returns the bit of the node that this stream uses, or 0. */
  int getNodeMask() {
    return connection == null ? 0 : 1 << connection.getNode();
  }

  void onTick() {
    window.decaySize(System.nanoTime());
    updateNode();
    grantCredit();
  }

  /** Subscribes at the selected node unless the stream is already there or must wait. */
  private void updateNode() {
    long nowNs = clock.getTimeNs();
    if (connection != null) {
      checkTimeouts(connection, nowNs);
    } else if (hasFailed || nowNs < nextActionNs || subscription.whenTerminated().isDone()) {
      return;
    }
    int node = retryState.selectNode(nodes.getSelector(), 0);
    if (node == NodeSelector.NO_NODE) {
      if (retryState.hasFailures() && (getNodeMask() & nodes.getSelector().getUsableMask()) == 0) {
        nextActionNs = nowNs + retryState.endRound();
      }
    } else if (getNodeMask() != 1 << node
        && computeFreeBytes() > 0
        && (connection == null || moveLimiter.tryMove(nowNs))) {
      cancelSubscription();
      openSubscription(nodes.getConnection(node));
    }
  }

  void cancelSubscription() {
    if (connection != null) {
      connection.cancelSubscription(subscriptionId);
      connection = null;
    }
  }

  void fail(TidemarkException error) {
    splitter.flush();
    subscription.fail(error);
  }

  @Override
  public void onFrame(Connection source, ByteBuf frame) {
    Connection.ReceivedBatch received = source.readEvents(frame);
    int frameBytes = received.creditBytes();
    EventBatch batch = EventCursors.attachCursors(dropDuplicates(received.batch(), resumePosition));
    resumePosition = batch.getResumePosition();
    receivedBytes += frameBytes;
    serverCreditBytes -= frameBytes;
    lastActivityNs = clock.getTimeNs();
    nodes.recordToken(batch.resumeToken());
    if (isBacklog(batch, System.currentTimeMillis())) {
      nodes.getSelector().expediteRebalance();
    }
    isInSnapshot = batch.snapshot() != null;
    if (!isConfirmed) {
      isConfirmed = true;
      nextActionNs = lastActivityNs + FAILURE_RETENTION_NS;
      // A replica that refuses a quarantined table's snapshot still serves all else.
      if (!isInSnapshot) {
        nodes.markLagging(retryState.getFailedMask() & ~expiredMask, source.getNode());
      }
    }
    isDelivering = true;
    splitter.addBatch(batch, () -> recordConsumed(frameBytes));
    isDelivering = false;
    grantCredit(); // Shares a socket write with the reads that a listener has just started.
  }

  @Override
  public void onEffects(Message.Effects effects) {
    requireNonNull(options.effectListener()).accept(effects.values());
  }

  @Override
  public void onFailure(Connection source, TidemarkException error) {
    connection = null;
    boolean isFinal = !error.isRetryable();
    if (error.getCode() == ErrorCode.POSITION_EXPIRED) {
      // Copies retain different amounts of log.
      NodeSelector selector = nodes.getSelector();
      expiredMask |= 1 << source.getNode();
      isFinal =
          (selector.getUsableMask() & ~expiredMask) == 0 && !selector.hasPendingFirstConnect();
    }
    if (isFinal) {
      hasFailed = true;
      splitter.flush();
      subscription.failShard(shard, error);
    } else {
      retryState.recordFailure(source.getNode(), error.getCode());
      nextActionNs = 0;
      updateNode();
    }
  }

  /** Removes what a node sent from before {@code position}, so that the stream never regresses. */
  static EventBatch dropDuplicates(EventBatch batch, StartPosition position) {
    Token delivered = position.getLogToken();
    if (delivered == null) {
      return batch;
    }
    List<ChangeEvent> events = batch.events();
    for (ChangeEvent event : batch.events()) {
      if (isDuplicate(event, delivered)) {
        events = events.stream().filter(other -> !isDuplicate(other, delivered)).toList();
        break;
      }
    }
    Token resumeToken = delivered.isAfter(batch.resumeToken()) ? delivered : batch.resumeToken();
    return new EventBatch(events, resumeToken, batch.snapshot());
  }

  /** Returns whether the newest event of {@code batch} was committed long before {@code nowMs}. */
  static boolean isBacklog(EventBatch batch, long nowMs) {
    List<ChangeEvent> events = batch.events();
    return !events.isEmpty()
        && nowMs - events.get(events.size() - 1).transaction().commitTimeMs() > BACKLOG_AGE_MS;
  }

  private static boolean isDuplicate(ChangeEvent event, Token delivered) {
    return event.operation() != Operation.READ && !event.token().isAfter(delivered);
  }

  private void checkTimeouts(Connection current, long nowNs) {
    if (serverCreditBytes > 0 && nowNs - lastActivityNs >= SECONDS.toNanos(HEARTBEAT_TIMEOUT_S)) {
      retryState.recordFailure(current.getNode(), ErrorCode.UNAVAILABLE);
      nextActionNs = 0;
      cancelSubscription();
    } else if (isConfirmed && !isInSnapshot && nowNs >= nextActionNs) {
      nextActionNs = Long.MAX_VALUE;
      retryState = new RetryState();
      expiredMask = 0;
    }
  }

  private void openSubscription(Connection target) {
    connection = target;
    subscriptionId = target.registerExchange(this);
    isConfirmed = false;
    lastActivityNs = clock.getTimeNs();
    serverCreditBytes = computeFreeBytes();
    if (options.effectListener() != null) {
      target.sendMessage(new Message.FollowEffects(subscriptionId));
    }
    String quotaKeyName = options.quotaKeyName();
    if (quotaKeyName != null) {
      target.sendMessage(new Message.QuotaKey(subscriptionId, quotaKeyName));
    }
    target.sendMessage(
        new Message.Subscribe(
            subscriptionId,
            shard,
            resumePosition,
            options.tables(),
            options.keysOnly(),
            (int) serverCreditBytes));
  }

  private long computeFreeBytes() {
    return window.updateLimitBytes(consumedBytes.get()) - receivedBytes;
  }

  /** Called by the consuming thread. Returns credit once per {@code creditStepBytes}. */
  private void recordConsumed(int frameBytes) {
    long totalBytes = consumedBytes.addAndGet(frameBytes);
    if (!isDelivering
        && totalBytes / creditStepBytes != (totalBytes - frameBytes) / creditStepBytes) {
      eventLoop.execute(this::grantCredit);
    }
  }

  private void grantCredit() {
    long creditBytes = Math.min(computeFreeBytes() - serverCreditBytes, Integer.MAX_VALUE);
    if (connection != null
        && creditBytes >= Math.max(1, window.getSizeBytes() / GRANTS_PER_WINDOW)) {
      serverCreditBytes += creditBytes;
      lastActivityNs = clock.getTimeNs();
      connection.sendMessage(new Message.Credit(subscriptionId, (int) creditBytes));
    }
  }
}
