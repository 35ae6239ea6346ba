package io.tidemark.client.internal.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.tidemark.client.internal.transport.Connection;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends one node set's requests, and retries, hedges and expires them. A request has no timer of
 * its own; {@link #processCalls} visits all of them. Confined to the client's event loop.
 */
final class RequestDispatcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(RequestDispatcher.class);
  private static final long LOG_INTERVAL_NS = MILLISECONDS.toNanos(60_000);

  // A node lags if it has not answered this long after another node answered the same request. Each
  // client draws its own threshold, so that a short stall moves only some of a replica's clients.
  private static final long MIN_LAG_THRESHOLD_NS = MILLISECONDS.toNanos(250);
  private static final long MAX_LAG_THRESHOLD_NS = MILLISECONDS.toNanos(500);

  // Each request earns one unit and each hedge costs twenty, so that hedges add at most 5% of load
  // to a shard whose replicas are both slow.
  private static final int HEDGE_COST = 20;
  private static final int MAX_HEDGE_BUDGET = 256 * HEDGE_COST;

  /** A longer pause of the process counts as this long against the timeout of a request. */
  private static final long MAX_COUNTED_PAUSE_NS = MILLISECONDS.toNanos(500);

  private final TickClock deadlineClock = new TickClock(MAX_COUNTED_PAUSE_NS, System.nanoTime());
  private final NodeSet nodes;
  private final long hedgeDelayNs;
  private final long lagThresholdNs =
      ThreadLocalRandom.current().nextLong(MIN_LAG_THRESHOLD_NS, MAX_LAG_THRESHOLD_NS);
  private final Queue<Call<?>> calls = new ArrayDeque<>();

  /** Shared by the calls that have had no failure, and never modified. */
  private final RetryState initialRetryState = new RetryState();

  /** The shards for which every usable node has refused a call that has not succeeded since. */
  private final BitSet refusedShards = new BitSet();

  private final BitSet servedShards = new BitSet();

  private int hedgeBudget = MAX_HEDGE_BUDGET;
  private long oldestCallAgeNs;
  private long nextLogTimeNs = System.nanoTime();

  /**
   * The last call whose hedge won. Until its first node answers too, new requests avoid that node,
   * so the rest of a stall costs neither the hedge delay nor duplicate requests.
   */
  private @Nullable Call<?> lastHedgedCall;

  RequestDispatcher(NodeSet nodes, long hedgeDelayNs) {
    this.nodes = nodes;
    this.hedgeDelayNs = hedgeDelayNs;
  }

  /** Starts a request that counts in {@code pending} until it finishes. */
  <T> void startCall(
      int shard,
      Request<T> request,
      long timeoutNs,
      CompletableFuture<T> future,
      PendingRequests pending) {
    long nowNs = System.nanoTime();
    Call<T> call = new Call<>(shard, request, future, pending, nowNs, timeoutNs);
    calls.add(call);
    hedgeBudget = Math.min(MAX_HEDGE_BUDGET, hedgeBudget + 1);
    call.startAttempt(nowNs);
  }

  /** Handles every call whose time has come; returns the nodes that have attempts in flight. */
  int processCalls() {
    long nowNs = System.nanoTime();
    int inFlightMask = 0;
    oldestCallAgeNs = 0;
    for (int remainingCount = calls.size(); remainingCount > 0; remainingCount--) {
      Call<?> call = calls.remove();
      if (call.checkTimeouts(nowNs)) {
        calls.add(call);
        inFlightMask |= call.inFlightMask;
        if (call.pendingFuture != null && call.inFlightMask != 0) {
          oldestCallAgeNs = Math.max(oldestCallAgeNs, nowNs - call.startNs);
        }
      }
    }
    return inFlightMask;
  }

  /** Returns the age of the oldest call in flight at the last {@link #processCalls}. */
  long getOldestCallAgeNs() {
    return oldestCallAgeNs;
  }

  /** Restarts the unanswered calls of {@code shard} that pass {@code filter} in {@code target}. */
  void transferCalls(int shard, Predicate<Request<?>> filter, RequestDispatcher target) {
    for (Call<?> call : List.copyOf(calls)) {
      if (call.shard == shard && filter.test(call.request)) {
        call.transferTo(target);
      }
    }
  }

  boolean hasRefusedCall(int shard) {
    return refusedShards.get(shard);
  }

  boolean hasServedCall(int shard) {
    return servedShards.get(shard);
  }

  /** Resets {@link #hasRefusedCall} and {@link #hasServedCall}. */
  void clearOutcomes(int shard) {
    servedShards.clear(shard);
    refusedShards.clear(shard);
  }

  void failCalls(TidemarkException error) {
    for (int remainingCount = calls.size(); remainingCount > 0; remainingCount--) {
      calls.remove().fail(error);
    }
  }

  private long advanceDeadlineClock(long nowNs) {
    deadlineClock.advanceTime(nowNs);
    return deadlineClock.getTimeNs();
  }

  private void logPrimaryUse(int shard, @Nullable TidemarkException lastError, long nowNs) {
    if (nowNs - nextLogTimeNs >= 0) {
      nextLogTimeNs = nowNs + LOG_INTERVAL_NS;
      LOGGER.info(
          "Reading from the primary of shard {}: {}",
          shard,
          lastError == null ? "no replica serves" : lastError.getMessage());
    }
  }

  private int getStalledMask() {
    return lastHedgedCall == null ? 0 : lastHedgedCall.inFlightMask;
  }

  /** A request and the state of its attempts. */
  private final class Call<T> implements Connection.Exchange {
    private final int shard;
    private final long startNs;
    private final Request<T> request;
    private final PendingRequests pending;
    private final long deadlineNs;
    private @Nullable CompletableFuture<T> pendingFuture;
    private @Nullable TidemarkException lastError;
    private RetryState retryState = initialRetryState;
    private long nextActionNs;
    private int inFlightMask;
    private int lastAttemptNode = NodeSelector.NO_NODE;
    private int servingNode = NodeSelector.NO_NODE;

    Call(
        int shard,
        Request<T> request,
        CompletableFuture<T> future,
        PendingRequests pending,
        long nowNs,
        long timeoutNs) {
      this.shard = shard;
      startNs = nowNs;
      this.pending = pending;
      this.request = request;
      pendingFuture = future;
      deadlineNs = advanceDeadlineClock(nowNs) + timeoutNs;
      nextActionNs = nowNs;
    }

    /** Returns whether this call needs another visit. */
    boolean checkTimeouts(long nowNs) {
      if (pendingFuture == null) {
        return checkLag(nowNs);
      }
      if (advanceDeadlineClock(nowNs) - deadlineNs >= 0 || pendingFuture.isDone()) {
        fail(createTimeoutError());
        return false;
      }
      if (nowNs - nextActionNs >= 0
          || (inFlightMask != 0 && !hasHealthyAttempt())
          || isOvertaken()) {
        startAttempt(nowNs);
      }
      return true;
    }

    void transferTo(RequestDispatcher target) {
      CompletableFuture<T> future = pendingFuture;
      if (future != null) {
        pendingFuture = null;
        long remainingNs = deadlineNs - advanceDeadlineClock(System.nanoTime());
        target.startCall(shard, request, remainingNs, future, pending);
      }
    }

    void startAttempt(long nowNs) {
      boolean isHedge = inFlightMask != 0 && hasHealthyAttempt();
      if (isHedge
          && (hedgeBudget < HEDGE_COST || !(isOvertaken() || isDelayedByNode(hedgeDelayNs)))) {
        return;
      }
      int node = selectNode();
      if (node == NodeSelector.NO_NODE) {
        if (!isHedge && retryState.hasFailures()) {
          if (retryState.hasFailedOnAll(nodes.getSelector().getUsableMask())) {
            refusedShards.set(shard);
          }
          nextActionNs = nowNs + retryState.endRound();
        }
        return;
      }
      if (isOverloadRetry() && !pending.getRetryBudget().tryStartRetry(nowNs)) {
        return;
      }
      if (node == nodes.getSelector().getPrimaryNode()
          && !request.requiresPrimary()
          && !request.mayBypassLag()) {
        logPrimaryUse(shard, lastError, nowNs);
      }
      hedgeBudget -= isHedge ? HEDGE_COST : 0;
      inFlightMask |= 1 << node;
      lastAttemptNode = node;
      nextActionNs = nowNs + hedgeDelayNs;
      long remainingMs =
          Math.max(1, NANOSECONDS.toMillis(deadlineNs - advanceDeadlineClock(nowNs)));
      Connection connection = nodes.getConnection(node);
      int id = connection.registerExchange(this);
      request.writeTo(
          connection, id, (int) Math.min(remainingMs, retryState.getAttemptTimeoutMs()));
    }

    @Override
    public void onFrame(Connection connection, ByteBuf frame) {
      inFlightMask &= ~(1 << connection.getNode());
      CompletableFuture<T> future = pendingFuture;
      if (future == null) {
        return;
      }
      T result = request.readResult(connection, frame);
      Token token = request.getToken(result);
      if (token != null) {
        servingNode = connection.getNode();
        pending.recordResultToken(token);
        nodes.getHealth().recordToken(token);
        nodes.getHealth().markLagging(retryState.getNotVisibleMask(), servingNode);
      }
      if (inFlightMask != 0) {
        nextActionNs = System.nanoTime() + lagThresholdNs;
        if (servingNode == lastAttemptNode && getStalledMask() == 0) {
          lastHedgedCall = this;
        }
      } else if (calls.peek() == this) {
        calls.remove(); // Results mostly arrive in order, so most calls need no visit.
      }
      servedShards.set(shard);
      if (lastError != null) {
        refusedShards.clear(shard);
      }
      pendingFuture = null;
      pending.getRetryBudget().recordSuccess(isOverloadRetry());
      pending.finishRequest();
      future.complete(result);
    }

    @Override
    public void onFailure(Connection connection, TidemarkException error) {
      inFlightMask &= ~(1 << connection.getNode());
      if (nodes.exceedsGatewayLimit(error)) {
        transferTo(nodes.connectNodeRouter(shard).dispatcher);
      } else if (!error.isRetryable()) {
        fail(error);
      } else if (pendingFuture != null) {
        retryState = lastError == null ? new RetryState() : retryState;
        lastError = error;
        boolean isBypassed = request.mayBypassLag() && error.getCode() == ErrorCode.NOT_VISIBLE_YET;
        retryState.recordFailure(
            connection.getNode(), isBypassed ? ErrorCode.UNAVAILABLE : error.getCode());
        nextActionNs = System.nanoTime();
        checkTimeouts(nextActionNs);
      }
    }

    void fail(TidemarkException error) {
      CompletableFuture<T> future = pendingFuture;
      if (future != null) {
        pendingFuture = null;
        pending.finishRequest();
        future.completeExceptionally(error);
      }
    }

    private int selectNode() {
      NodeSelector selector = nodes.getSelector();
      if (request.requiresPrimary() && !nodes.hasGateways()) {
        return retryState.selectPrimary(selector, inFlightMask);
      }
      boolean prefersSecondNode = nodes.isLedBySecondNode(shard);
      int node =
          retryState.selectNode(selector, inFlightMask | getStalledMask(), prefersSecondNode);
      return node == NodeSelector.NO_NODE || selector.isLagging(node)
          ? retryState.selectNode(selector, inFlightMask, prefersSecondNode)
          : node;
    }

    /** A group's heartbeats are exempt, so that overloaded reads do not end its session. */
    private boolean isOverloadRetry() {
      return lastError != null
          && lastError.getCode() == ErrorCode.OVERLOADED
          && !request.requiresPrimary();
    }

    /** Returns whether the only attempt is on a gateway that has paused while the other sends. */
    private boolean isOvertaken() {
      return nodes.getStandbyPolicy().isOvertaken(inFlightMask);
    }

    private boolean hasHealthyAttempt() {
      return (inFlightMask & nodes.getSelector().getHealthyMask()) != 0;
    }

    /** Returns whether the nodes caused the {@code delayNs} that ended at {@code nextActionNs}. */
    private boolean isDelayedByNode(long delayNs) {
      return nodes.confirmDelay(inFlightMask, nextActionNs - delayNs, delayNs);
    }

    private boolean checkLag(long nowNs) {
      if (inFlightMask == 0 || servingNode == NodeSelector.NO_NODE) {
        return false;
      }
      if (nowNs - nextActionNs < 0 || !isDelayedByNode(lagThresholdNs)) {
        return true;
      }
      nodes.getHealth().markLagging(inFlightMask, servingNode);
      return false;
    }

    private TidemarkException createTimeoutError() {
      if (lastError != null) {
        return lastError;
      }
      if (hasHealthyAttempt()) {
        return TidemarkException.of(
            ErrorCode.NOT_VISIBLE_YET, "no copy answered for the position within the timeout");
      }
      TidemarkException cause = nodes.findConnectionError();
      return TidemarkException.of(
          ErrorCode.UNAVAILABLE,
          "no node of the shard is serving" + (cause == null ? "" : "; " + cause.getMessage()));
    }
  }
}
