package io.tidemark.server.binary;

import io.tidemark.protocol.wire.MultiReadCodec;
import io.tidemark.server.security.Principal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's unanswered MULTI_READ cache misses. An equal request of the same API key joins
 * one and receives its result or error, so a miss is validated, queued and encoded once. See
 * journal/decisions/shared-misses.md. Not thread-safe.
 *
 * @param <T> the recipient of an answer
 */
final class SharedMisses<T> {
  /** A miss can be joined for this long, so its wait must exceed its timeout by as much. */
  static final long JOIN_WINDOW_MS = 20;

  /** Bounds the memory of joined requests, which {@code max_waiting_bytes} does not count. */
  static final int MAX_JOINED_COUNT = 16_384;

  private record MissId(Principal principal, MultiReadCodec.MultiRead read) {}

  /** A handle for {@link #removeMiss}. */
  static final class Miss<T> {
    /** The first request's recipient, and then those that have joined. */
    final List<T> recipients = new ArrayList<>();

    private final MissId id;
    private final long joinDeadlineNs;

    private Miss(MissId id, long joinDeadlineNs) {
      this.id = id;
      this.joinDeadlineNs = joinDeadlineNs;
    }
  }

  // A miss that another one replaces in its slot can no longer be joined.
  private final List<@Nullable Miss<T>> slots =
      new ArrayList<>(Collections.<@Nullable Miss<T>>nCopies(SharedResults.SLOT_COUNT, null));
  private int joinedCount;

  /** Adds {@code recipient} to an equal miss, or returns false if it needs a miss of its own. */
  boolean tryJoinMiss(Principal principal, MultiReadCodec.MultiRead read, T recipient, long nowNs) {
    Miss<T> miss = slots.get(SharedResults.selectSlot(read));
    if (miss == null
        || nowNs - miss.joinDeadlineNs >= 0
        || joinedCount == MAX_JOINED_COUNT
        || !miss.id.equals(new MissId(principal, read))) {
      return false;
    }
    miss.recipients.add(recipient);
    joinedCount++;
    return true;
  }

  /** Registers a miss, which the caller must pass to {@link #removeMiss} exactly once. */
  Miss<T> addMiss(Principal principal, MultiReadCodec.MultiRead read, T recipient, long nowNs) {
    Miss<T> miss =
        new Miss<>(
            new MissId(principal, read), nowNs + TimeUnit.MILLISECONDS.toNanos(JOIN_WINDOW_MS));
    miss.recipients.add(recipient);
    slots.set(SharedResults.selectSlot(read), miss);
    return miss;
  }

  /** Ends the joining of {@code miss}, and returns all of its recipients. */
  List<T> removeMiss(Miss<T> miss) {
    int slot = SharedResults.selectSlot(miss.id.read());
    if (miss.equals(slots.get(slot))) {
      slots.set(slot, null);
    }
    joinedCount -= miss.recipients.size() - 1;
    return miss.recipients;
  }
}
