package io.tidemark.server.fetch;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.consensus.ConsensusState;
import io.tidemark.server.fetch.FetchResponse.Status;
import io.tidemark.server.log.CommittedEntries;
import io.tidemark.server.log.Lineage;
import io.tidemark.server.log.PositionExpiredException;
import io.tidemark.server.log.store.EntryId;
import io.tidemark.server.log.store.StoredEntry;
import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Answers fetches from one node's committed log, without waiting for entries. It starts no thread.
 * Thread-safe.
 *
 * @param states supplies the node's Raft state
 * @param isCurrent whether the node has recently had all that its leader had committed
 */
public record LogSource(
    int shard,
    CommittedEntries log,
    Supplier<ConsensusState> states,
    BooleanSupplier isCurrent,
    LongSupplier primaryVisible) {
  /** Returns the response to {@code request} now. It may read from disk. */
  public FetchResponse readEntries(FetchRequest request) throws IOException {
    checkServing(request.shard());
    // In this order, each value covers the one before.
    long visiblePosition = primaryVisible.getAsLong();
    CommittedEntries.End end = log.getEnd();
    Lineage lineage = log.getLineage();
    EntryId previousId = request.previousId();
    boolean isNewReader = request.genesisId() == 0 && previousId.equals(EntryId.NONE);
    Status status;
    List<StoredEntry> entries = List.of();
    try {
      status =
          isNewReader || request.genesisId() == lineage.genesisId()
              ? checkEntry(previousId, end.id())
              : Status.OTHER_LOG;
      if (status == Status.OK && request.maxBytes() > 0) {
        entries =
            log.readEntries(
                previousId.index() + 1,
                end.id().index(),
                Math.min(request.maxBytes(), FetchRequest.MAX_BYTES));
      }
    } catch (PositionExpiredException e) {
      status = Status.EXPIRED;
    }
    var header =
        new FetchResponse.Header(
            status,
            lineage.genesisId(),
            lineage.forks(),
            end,
            Math.min(visiblePosition, end.position()),
            isCurrent.getAsBoolean(),
            status == Status.EXPIRED ? log.getBase() : null);
    return new FetchResponse(header, entries);
  }

  /** Returns the next part of a file, which is empty at its end. It reads from disk. */
  public byte[] readFile(FileRequest request) throws IOException {
    checkServing(request.shard());
    return log.readBaseFile(request.fileName(), request.offset(), FetchRequest.MAX_BYTES);
  }

  /** Returns whether the response to {@code request} would tell its sender nothing new. */
  boolean isAtTail(FetchRequest request) {
    return log.getEnd().id().equals(request.previousId())
        && primaryVisible.getAsLong() <= request.primaryVisible()
        && isCurrent.getAsBoolean();
  }

  /** Until it has caught up with a leader, a node can hold entries that a fork has discarded. */
  private void checkServing(int requestedShard) {
    if (requestedShard != shard) {
      throw TidemarkException.of(
          ErrorCode.UNKNOWN_SHARD, "this node holds shard " + shard + ", not " + requestedShard);
    }
    ConsensusState state = states.get();
    if (state.isRecovering() || !(state.isCaughtUp() || state.isLeader())) {
      throw TidemarkException.of(
          ErrorCode.UNAVAILABLE, "this node has not caught up with a leader of shard " + shard);
    }
  }

  /** Terms never decrease along a log, and a log that forks continues in a later term. */
  private Status checkEntry(EntryId id, EntryId endId) throws IOException {
    if (id.term() > endId.term()) {
      return Status.BEHIND;
    }
    if (id.index() > endId.index()) {
      return id.term() == endId.term() ? Status.BEHIND : Status.MISMATCH;
    }
    EntryId baseId = log.getBaseId();
    if (id.index() < baseId.index()) {
      return id.term() > baseId.term() ? Status.MISMATCH : Status.EXPIRED;
    }
    long term =
        id.index() == baseId.index()
            ? baseId.term()
            : log.readEntries(id.index(), id.index(), 0).get(0).term();
    return id.term() == term ? Status.OK : Status.MISMATCH;
  }
}
