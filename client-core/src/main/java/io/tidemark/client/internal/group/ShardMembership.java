package io.tidemark.client.internal.group;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.GroupRequest;
import io.tidemark.protocol.GroupStatus;
import io.tidemark.protocol.RetryableException;
import io.tidemark.protocol.ShardFailedException;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TidemarkException;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A group member's session with one shard's leader: heartbeats, offset commits, and the start and
 * end of ownership. At most one request is in flight. Confined to the coordinator thread, except
 * {@link #isConsuming}, {@link #isSnapshotComplete} and {@link #getFailure}.
 */
public final class ShardMembership {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardMembership.class);
  private static final long HEARTBEAT_INTERVAL_NS =
      MILLISECONDS.toNanos(GroupRequest.SESSION_TIMEOUT_MS / 4);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

  /**
   * The interval between the attempts at a failed shard, and the time that an attempt must last to
   * succeed.
   */
  private static final long FAILURE_RETRY_INTERVAL_NS = MILLISECONDS.toNanos(5_000);

  private final GroupContext context;
  private final String group;
  private final int shard;
  private final StartPosition initialStart;
  private final RunningCalls runningCalls = new RunningCalls();
  private @Nullable ShardProcessor processor;
  private volatile boolean consuming;
  private volatile boolean isSnapshotComplete;
  private volatile @Nullable ShardFailedException shardFailure;
  private long lastAttemptTimeNs;
  private @Nullable String offsetAtFailure;

  /** The group's last reset when this member last started to consume the shard. */
  private @Nullable Long resetTimeAtStartMs;

  private boolean needsFirstOffset;

  /** A release that the leader has not answered. Its epoch must not be consumed again. */
  private @Nullable GroupRequest pendingRelease;

  private final long joinTimeNs = System.nanoTime();
  private boolean isRequestInFlight;
  private boolean isReleaseRequested;
  private boolean leaving;
  private boolean hasLeft;
  private long nextHeartbeatNs = System.nanoTime();

  public ShardMembership(GroupContext context, int shard, StartPosition initialStart) {
    this.context = context;
    this.shard = shard;
    this.initialStart = initialStart;
    group = context.options().group();
  }

  public int getShard() {
    return shard;
  }

  public boolean isConsuming() {
    return consuming;
  }

  public @Nullable ShardFailedException getFailure() {
    return shardFailure;
  }

  /** Returns whether the last known offset of the group follows any snapshot of this shard. */
  public boolean isSnapshotComplete() {
    return isSnapshotComplete;
  }

  public boolean hasLeft() {
    return hasLeft;
  }

  /** Starts to leave the group; {@code drain} lets accepted events finish first. */
  public void leaveGroup(boolean drain) {
    leaving = true;
    if (processor != null) {
      processor.startDrain();
      if (!drain) {
        processor.cancelEvents();
      }
    }
  }

  public void onTick() {
    if (isRequestInFlight || hasLeft) {
      return;
    }
    String member = context.memberId();
    ShardProcessor current = processor;
    if (current != null && current.checkDrained()) {
      endOwnership();
      pendingRelease =
          GroupRequest.release(
              shard, group, member, current.getEpoch(), findStorableOffset(current));
    } else if (current != null && current.isDrainOverdue() && !leaving && !isReleaseRequested) {
      // A blocked call prevents the release, which no other member awaits. The next processor
      // starts at the stored offset, and orders its events after that call.
      consuming = false;
      processor = null;
      current = null;
      nextHeartbeatNs = System.nanoTime();
    }
    if (pendingRelease != null) {
      sendRequest(pendingRelease);
    } else if (current == null && leaving && runningCalls.isEmpty()) {
      sendRequest(GroupRequest.leave(shard, group, member));
    } else if (needsFirstOffset && canRequestFirstOffset()) {
      sendRequest(
          GroupRequest.heartbeat(shard, group, member)
              .withStart(initialStart, context.origin().getCreationTimeMs(shard)));
    } else if (System.nanoTime() - nextHeartbeatNs >= 0) {
      StartPosition offset = current == null ? null : findStorableOffset(current);
      sendRequest(
          current == null || offset == null
              ? GroupRequest.heartbeat(shard, group, member)
              : GroupRequest.commit(shard, group, member, current.getEpoch(), offset));
    }
  }

  /** Returns null for a cursor that is too long, so that the stored offset stays before it. */
  private static @Nullable StartPosition findStorableOffset(ShardProcessor current) {
    StartPosition offset = current.getOffset();
    return offset == null || offset.toString().length() > GroupRequest.MAX_OFFSET_LENGTH
        ? null
        : offset;
  }

  /** For earliest, the origin only turns an expired start into an error, so it is not awaited. */
  private boolean canRequestFirstOffset() {
    return context.origin().isKnown()
        || initialStart.equals(StartPosition.snapshot())
        || (initialStart.equals(StartPosition.earliest())
            && System.nanoTime() - joinTimeNs > HEARTBEAT_INTERVAL_NS);
  }

  private void sendRequest(GroupRequest request) {
    long sendTimeNs = System.nanoTime();
    nextHeartbeatNs = sendTimeNs + HEARTBEAT_INTERVAL_NS;
    isRequestInFlight = true;
    context
        .client()
        .sendGroupRequest(request, REQUEST_TIMEOUT)
        .whenComplete(
            (statuses, error) ->
                context
                    .coordinator()
                    .execute(
                        () -> {
                          isRequestInFlight = false;
                          hasLeft = request.action() == GroupRequest.Action.LEAVE;
                          if (!(error instanceof RetryableException)) {
                            pendingRelease = null;
                          }
                          if (error != null) {
                            handleError(error);
                          } else if (!statuses.isEmpty()) {
                            handleStatus(request, statuses.get(0), sendTimeNs);
                          }
                        }));
  }

  private void handleStatus(GroupRequest request, GroupStatus status, long sendTimeNs) {
    context.origin().recordStatus(status, sendTimeNs, System.nanoTime());
    isSnapshotComplete =
        status.offset() != null
            && !(StartPosition.parse(status.offset()) instanceof StartPosition.AfterCursor);
    needsFirstOffset = false;
    isReleaseRequested = status.releaseRequested();
    boolean hasOtherOwner = status.owner() != null && !context.memberId().equals(status.owner());
    boolean isStreaming = consuming && processor != null && !processor.isDraining();
    if (isRetryDue() && (isStreaming || hasOtherOwner)) {
      shardFailure = null;
    }
    if (!context.memberId().equals(status.owner())
        || (processor != null && processor.getEpoch() != status.epoch())) {
      endOwnership();
      return;
    }
    StartPosition storedOffset =
        status.offset() == null ? null : StartPosition.parse(status.offset());
    if (processor == null && !leaving && canStartAt(status)) {
      if (storedOffset == null && initialStart.getLogToken() == null && request.timeMs() == null) {
        needsFirstOffset = true;
        return;
      }
      StartPosition start = Objects.requireNonNullElse(storedOffset, initialStart);
      LOGGER.info(
          "Group {}: consuming shard {} at epoch {} from {}", group, shard, status.epoch(), start);
      processor =
          new ShardProcessor(context, status, start, runningCalls, this::handlePermanentError);
      resetTimeAtStartMs = status.resetTimeMs();
      lastAttemptTimeNs = System.nanoTime();
    }
    if (processor != null) {
      processor.renewLease(sendTimeNs, storedOffset);
      consuming = processor.isStartDurable();
      if (!consuming) {
        nextHeartbeatNs = sendTimeNs;
      }
      if (isReleaseRequested) {
        processor.startDrain();
      }
    }
  }

  private void handleError(Throwable error) {
    context.origin().recordFailure(shard);
    if (error instanceof RetryableException) {
      LOGGER.debug("Group {}: request to shard {} failed: {}", group, shard, error.getMessage());
    } else if (error instanceof TidemarkException failure
        && failure.getCode() == ErrorCode.OWNERSHIP_LOST) {
      endOwnership();
    } else if (error instanceof TidemarkException failure) {
      handlePermanentError(failure);
    } else {
      context.onFailure().accept(error);
    }
  }

  /** Commits what precedes a shard's own error, and retries, so that a reset needs no restart. */
  private void handlePermanentError(TidemarkException error) {
    if (!(ShardFailedException.classifyError(shard, error)
        instanceof ShardFailedException failure)) {
      context.onFailure().accept(error);
      return;
    }
    reportFailure(failure);
    shardFailure = failure;
    offsetAtFailure = null;
    isReleaseRequested = false;
    needsFirstOffset = false;
    if (processor != null) {
      processor.startDrain();
    }
  }

  /**
   * After INVALID_TOKEN the handler may have received a write that a fork lost, together with its
   * offset. The remaining offset is valid, so only a reset ends that failure. The reset can precede
   * the failure. A leader that does not report resets shows one only by a changed offset.
   */
  private boolean canStartAt(GroupStatus status) {
    ShardFailedException failure = shardFailure;
    if (failure == null || failure.getCode() != ErrorCode.INVALID_TOKEN) {
      return isRetryDue();
    }
    if (isRetryDue()) {
      reportFailure(failure);
    }
    if (offsetAtFailure == null) {
      offsetAtFailure = String.valueOf(status.offset());
    }
    return !offsetAtFailure.equals(String.valueOf(status.offset()))
        || (status.resetTimeMs() != null && !status.resetTimeMs().equals(resetTimeAtStartMs));
  }

  private void reportFailure(ShardFailedException failure) {
    LOGGER.error("Group {} cannot consume {} ({})", group, failure.getMessage(), failure.getCode());
    lastAttemptTimeNs = System.nanoTime();
  }

  private boolean isRetryDue() {
    return shardFailure == null
        || System.nanoTime() - lastAttemptTimeNs >= FAILURE_RETRY_INTERVAL_NS;
  }

  private void endOwnership() {
    consuming = false;
    if (processor != null) {
      LOGGER.info("Group {}: no longer consuming shard {}", group, shard);
      processor.abandonEpoch();
      processor = null;
    }
  }
}
