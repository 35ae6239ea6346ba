package io.tidemark.client.internal.routing;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.snapshot.EventCursors;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One shard's part of a subscription. It follows the selected node, resumes after the last received
 * batch and grants the credit that its {@link CreditWindow} allows. While it is live, it also
 * follows the selector's second node when the {@link StandbyPolicy} asks for that, and takes each
 * event from the server that sends it first. Confined to the client's event loop, except {@link
 * #recordConsumed}.
 */
final class ShardStream {
  private static final int GRANTS_PER_WINDOW = 8;

  /** How long the stream avoids the nodes that refused it once another one serves it. */
  private static final long FAILURE_RETENTION_NS = SECONDS.toNanos(5);

  /** A batch with this many events indicates a backlog, which two servers should not both send. */
  private static final int BACKLOG_EVENT_COUNT = 128;

  /** How long after the last sign of a backlog the stream counts as live. */
  private static final long BACKLOG_RETENTION_NS = SECONDS.toNanos(1);

  /** A stream is behind beyond this many positions, as it is for the servers. */
  private static final int MAX_LIVE_LAG = 4_096;

  private final int shard;
  private final StreamOptions options;
  private final StreamSink subscription;
  private final BatchSplitter splitter;
  private final TickClock clock;
  private final Executor eventLoop;
  private final CreditWindow window;
  private final PendingRequests pendingRequests;
  private final long creditStepBytes;
  private final AtomicLong consumedBytes = new AtomicLong();
  private NodeSet nodes;
  private StandbyPolicy.ShardPolicy standby;
  private RetryState retryState = new RetryState();
  private StartPosition resumePosition;
  private @Nullable StreamSource firstSource;
  private @Nullable StreamSource secondSource;

  /** A source whose own position is {@link #resumePosition}. */
  private @Nullable StreamSource leadingSource;

  private boolean isConfirmed;
  private boolean isRefused;
  private boolean needsNodes;
  private boolean isBehindGateways;
  private boolean hasFailed;
  private boolean isInSnapshot;
  private int expiredMask;
  private long receivedBytes;
  private long nextActionNs;
  private long nextSecondSourceNs;

  /** Whether {@link #handleBatch} is running, which ends by granting credit. */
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
    standby = nodes.getStandbyPolicy().createShardPolicy();
    this.clock = clock;
    this.eventLoop = eventLoop;
    this.splitter = splitter;
    this.pendingRequests = pendingRequests;
    resumePosition = start;
    window = new CreditWindow(options, pendingRequests, System.nanoTime());
    creditStepBytes = Math.max(1, window.getSizeBytes() / GRANTS_PER_WINDOW);
  }

  int getShard() {
    return shard;
  }

  /** Returns the nodes that this stream uses. */
  int getNodeMask() {
    return toMask(firstSource) | toMask(secondSource);
  }

  /** Returns whether every usable node has refused the stream since it last received a batch. */
  boolean isRefused() {
    return isRefused;
  }

  /** Returns whether the next event exceeds the limits of a registered gateway. */
  boolean needsNodes() {
    return needsNodes;
  }

  /** Returns whether the current node has accepted the stream. */
  boolean isServed() {
    return firstSource != null && isConfirmed;
  }

  /** Returns whether a gateway has refused the stream for its lag, and it is not live yet. */
  boolean isBehindGateways() {
    return isBehindGateways;
  }

  void onTick() {
    isBehindGateways = isBehindGateways && isBehind();
    window.decaySize(System.nanoTime());
    updateFirstSource();
    updateSecondSource();
    grantCredit();
  }

  /** Continues on the servers of {@code newNodes} from the next tick. */
  void moveTo(NodeSet newNodes) {
    cancelSubscriptions();
    nodes = newNodes;
    standby = nodes.getStandbyPolicy().createShardPolicy();
    needsNodes = false;
    isRefused = false;
    retryState = new RetryState();
    expiredMask = 0;
    nextActionNs = 0;
  }

  void cancelSubscriptions() {
    cancelSource(firstSource);
    cancelSource(secondSource);
  }

  void fail(TidemarkException error) {
    splitter.flush();
    subscription.fail(error);
  }

  void handleBatch(StreamSource source, EventBatch received, int frameBytes) {
    Token delivered = resumePosition.getLogToken();
    if (source != leadingSource
        && delivered != null
        && delivered.historyId() != received.resumeToken().historyId()) {
      // Positions of two histories have no order. A new subscription has its start validated.
      nextSecondSourceNs = clock.getTimeNs() + FAILURE_RETENTION_NS;
      nextActionNs = source == firstSource ? 0 : nextActionNs;
      cancelSource(source);
      return;
    }
    EventBatch batch = EventCursors.attachCursors(dropDuplicates(received, resumePosition));
    boolean isNewer = delivered == null || batch.resumeToken().isAfter(delivered);
    nodes.getStandbyPolicy().recordBatch(source.getNode(), batch.events().size());
    boolean isOwnHeartbeat = source == firstSource && received.events().isEmpty();
    if (source == firstSource && !isConfirmed) {
      confirmSource(source, batch);
    }
    if (isNewer || isOwnHeartbeat || source == leadingSource) {
      leadingSource = isNewer ? source : leadingSource;
      deliverBatch(source, batch, frameBytes);
    }
    grantCredit(); // Shares a socket write with the reads that a listener has just started.
  }

  void handleFailure(StreamSource source, TidemarkException error) {
    if (source == secondSource) {
      secondSource = null;
      nextSecondSourceNs = clock.getTimeNs() + FAILURE_RETENTION_NS;
      return;
    }
    firstSource = null;
    if (nodes.exceedsGatewayLimit(error)) {
      needsNodes = true;
      nextActionNs = clock.getTimeNs() + FAILURE_RETENTION_NS;
      return;
    }
    isBehindGateways |=
        nodes.hasNodeFallback() && error.getCode() == ErrorCode.OVERLOADED && isBehind();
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
      cancelSource(secondSource);
      splitter.flush();
      subscription.failShard(shard, error);
    } else {
      retryState.recordFailure(source.getNode(), error.getCode());
      nextActionNs = 0;
      updateFirstSource();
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

  private static boolean isDuplicate(ChangeEvent event, Token delivered) {
    return event.operation() != Operation.READ && !event.token().isAfter(delivered);
  }

  private static int toMask(@Nullable StreamSource source) {
    return source == null ? 0 : 1 << source.getNode();
  }

  /** A stream whose consumer reads nothing never counts as behind, and its relay is cheap. */
  private boolean isBehind() {
    return pendingRequests.computeLag(resumePosition.getLogToken()) > MAX_LIVE_LAG;
  }

  private void confirmSource(StreamSource source, EventBatch batch) {
    isConfirmed = true;
    isRefused = false;
    nextActionNs = clock.getTimeNs() + FAILURE_RETENTION_NS;
    nextSecondSourceNs = Math.max(nextSecondSourceNs, clock.getTimeNs() + BACKLOG_RETENTION_NS);
    // A replica that refuses a quarantined table's snapshot still serves all else.
    if (batch.snapshot() == null) {
      nodes.getHealth().markLagging(retryState.getRefusedMask() & ~expiredMask, source.getNode());
    }
  }

  private void deliverBatch(StreamSource source, EventBatch batch, int frameBytes) {
    resumePosition = batch.getResumePosition();
    receivedBytes += frameBytes;
    isInSnapshot = batch.snapshot() != null;
    nodes.getHealth().recordToken(batch.resumeToken());
    if (!batch.events().isEmpty()) {
      nodes.recordEventSource(shard, source.getNode());
    }
    if (isInSnapshot
        || batch.events().size() >= BACKLOG_EVENT_COUNT
        || computeFreeBytes() < window.getSizeBytes() / 2) {
      nextSecondSourceNs = Math.max(nextSecondSourceNs, clock.getTimeNs() + BACKLOG_RETENTION_NS);
    }
    isDelivering = true;
    splitter.addBatch(batch, () -> recordConsumed(frameBytes));
    isDelivering = false;
    if (splitter.hasPendingParts()) {
      int eventCount = batch.events().size();
      source.getConnection().addUndeliveredEvents(eventCount);
      splitter.runAfterParts(() -> source.getConnection().addUndeliveredEvents(-eventCount));
    }
  }

  /** Subscribes at the selected node unless the stream is already there or must wait. */
  private void updateFirstSource() {
    long nowNs = clock.getTimeNs();
    if (firstSource != null) {
      checkTimeouts(firstSource, nowNs);
    } else if (hasFailed || nowNs < nextActionNs || subscription.whenTerminated().isDone()) {
      return;
    }
    int node = retryState.selectNode(nodes.getSelector(), 0, false);
    if (node == NodeSelector.NO_NODE) {
      if (retryState.hasFailures()
          && (toMask(firstSource) & nodes.getSelector().getUsableMask()) == 0) {
        isRefused |= (nodes.getSelector().getUsableMask() & ~retryState.getRefusedMask()) == 0;
        nextActionNs = nowNs + retryState.endRound();
      }
    } else if (toMask(secondSource) == 1 << node) {
      cancelSource(firstSource);
      firstSource = secondSource;
      secondSource = null;
      isConfirmed = false;
    } else if (toMask(firstSource) != 1 << node && computeFreeBytes() > 0) {
      cancelSource(firstSource);
      firstSource = openSource(node);
      leadingSource = firstSource;
      isConfirmed = false;
    }
  }

  private void updateSecondSource() {
    int node = nodes.getSelector().getSecondNode();
    StreamSource source = secondSource;
    boolean isNeeded = node != NodeSelector.NO_NODE && checkSecondSourceNeed();
    if (source != null
        && (!isNeeded
            || source.getNode() != node
            || source.isTimedOut()
            || computeFreeBytes() <= 0)) {
      cancelSource(source);
    }
    if (secondSource == null
        && isNeeded
        && firstSource != null
        && firstSource.getNode() != node
        && isConfirmed
        && resumePosition instanceof StartPosition.AfterToken
        && clock.getTimeNs() >= nextSecondSourceNs
        && computeFreeBytes() > 0) {
      secondSource = openSource(node);
    }
  }

  /** Reports a lag of the first source, and returns whether the second should be open. */
  private boolean checkSecondSourceNeed() {
    StreamSource first = firstSource;
    long nowNs = clock.getTimeNs();
    if (first == null || !isConfirmed) {
      return true;
    }
    if (first.getConnection().hasEventBacklog()) {
      // The client itself is behind, which more events would worsen.
      nextSecondSourceNs = Math.max(nextSecondSourceNs, nowNs + BACKLOG_RETENTION_NS);
      return false;
    }
    return standby.updateNeed(
        first.getPosition(),
        secondSource == null ? 0 : secondSource.getPosition(),
        first.isSilentFor(StandbyPolicy.MAX_SHARD_SILENCE_NS));
  }

  private void checkTimeouts(StreamSource source, long nowNs) {
    if (source.isTimedOut()) {
      retryState.recordFailure(source.getNode(), ErrorCode.NOT_VISIBLE_YET);
      nextActionNs = 0;
      cancelSource(source);
    } else if (isConfirmed && !isInSnapshot && nowNs >= nextActionNs) {
      nextActionNs = Long.MAX_VALUE;
      retryState = new RetryState();
      expiredMask = 0;
    }
  }

  private StreamSource openSource(int node) {
    var source = new StreamSource(this, options, nodes.getConnection(node), clock);
    source.subscribe(shard, resumePosition, computeFreeBytes());
    return source;
  }

  private void cancelSource(@Nullable StreamSource source) {
    if (source != null) {
      source.cancel();
      firstSource = source == firstSource ? null : firstSource;
      secondSource = source == secondSource ? null : secondSource;
    }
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
    long freeBytes = computeFreeBytes();
    long minGrantBytes = Math.max(1, window.getSizeBytes() / GRANTS_PER_WINDOW);
    if (firstSource != null) {
      firstSource.grantCredit(freeBytes, minGrantBytes);
    }
    if (secondSource != null) {
      secondSource.grantCredit(freeBytes, minGrantBytes);
    }
  }
}
