package io.tidemark.server.archive;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.RetryableException;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.fetch.FetchRequest;
import io.tidemark.server.fetch.FetchResponse;
import io.tidemark.server.fetch.FileRequest;
import io.tidemark.server.fetch.LogFetcher;
import io.tidemark.server.log.CommittedEntries;
import io.tidemark.server.log.store.EntryId;
import java.io.IOException;

/** Copies a shard's committed log into an archive. It starts no thread. Not thread-safe. */
public final class Archiver {
  private static final int WAIT_MS = 500;

  /** Retention can delete each checkpoint before it is copied. */
  private static final int MAX_CHECKPOINT_ATTEMPTS = 20;

  private final LogFetcher fetcher;
  private final ArchiveWriter writer;
  private int failedCheckpointCount;

  public Archiver(LogFetcher fetcher, ArchiveWriter writer) {
    this.fetcher = fetcher;
    this.writer = writer;
  }

  /**
   * Copies at least all that was committed before this call, and returns the last such entry. If
   * the shard fails, what was fetched until then stays in the archive.
   *
   * @throws TidemarkException if the shard has no leader, after copying what a node still serves
   */
  public CommittedEntries.End copyCommittedLog() throws IOException, InterruptedException {
    try {
      CommittedEntries.End end = fetchCurrentEnd();
      copyThrough(end.id());
      writer.finishUnit();
      return end;
    } catch (TidemarkException e) {
      writer.finishUnit();
      throw e;
    }
  }

  private CommittedEntries.End fetchCurrentEnd() throws IOException, InterruptedException {
    FetchRequest probe = writer.createRequest(0);
    try {
      FetchResponse.Header header = fetchChecked(probe.toLeaderRequest()).response().header();
      if (header.status() == FetchResponse.Status.BEHIND) {
        throw new IOException(
            "the archive holds entry %s, but the leader's log ends at %s; the shard was returned to an earlier state, so use a new directory"
                .formatted(probe.previousId(), header.commit().id()));
      }
      return header.commit();
    } catch (RetryableException noLeader) {
      // The remaining node can hold the only copy of the newest entries.
      EntryId survivingId = fetchChecked(probe).response().header().commit().id();
      copyThrough(survivingId);
      throw TidemarkException.of(
          ErrorCode.UNAVAILABLE,
          "the archive has the entries through %d, and may lack later ones: %s"
              .formatted(writer.getLastId().index(), noLeader.getMessage()),
          noLeader);
    }
  }

  /** Entry ids are ordered by term first, so this also ends if a fork discards {@code endId}. */
  private void copyThrough(EntryId endId) throws IOException, InterruptedException {
    while (!writer.getLastId().isAtLeast(endId)) {
      FetchRequest request =
          writer.createRequest(FetchRequest.MAX_BYTES).withWait(WAIT_MS, Long.MAX_VALUE);
      LogFetcher.Result result = fetchChecked(request);
      switch (result.response().header().status()) {
        case OK -> writer.appendEntries(result.response());
        case EXPIRED -> copyCheckpoint(request.shard(), result);
        case MISMATCH -> rewindToCommonEntry();
        case BEHIND, OTHER_LOG ->
            throw new IllegalStateException("unexpected " + result.response().header());
      }
    }
  }

  private void copyCheckpoint(int shard, LogFetcher.Result result)
      throws IOException, InterruptedException {
    boolean isCopied =
        writer.appendGap(
            result.response().header(),
            (fileName, offset) ->
                fetcher.fetchFile(result.nodeId(), new FileRequest(shard, fileName, offset)));
    failedCheckpointCount = isCopied ? 0 : failedCheckpointCount + 1;
    if (failedCheckpointCount == MAX_CHECKPOINT_ATTEMPTS) {
      throw TidemarkException.of(
          ErrorCode.UNAVAILABLE,
          "node %s did not send its checkpoint in %d attempts"
              .formatted(result.nodeId(), MAX_CHECKPOINT_ATTEMPTS));
    }
  }

  /** Finds the last entry that the log has not discarded. An expired one cannot be refuted. */
  private void rewindToCommonEntry() throws IOException, InterruptedException {
    ArchiveIndex index = writer.loadIndex();
    long commonIndex = 0;
    long discardedIndex = writer.getLastId().index();
    while (discardedIndex - commonIndex > 1) {
      long middleIndex = (commonIndex + discardedIndex) >>> 1;
      FetchRequest probe = writer.createRequestAfter(index.findIdAtOrBefore(middleIndex), 0);
      if (fetchChecked(probe).response().header().status() == FetchResponse.Status.MISMATCH) {
        discardedIndex = middleIndex;
      } else {
        commonIndex = middleIndex;
      }
    }
    writer.continueAt(index, index.findIdAtOrBefore(commonIndex).index());
  }

  private LogFetcher.Result fetchChecked(FetchRequest request)
      throws IOException, InterruptedException {
    LogFetcher.Result result = fetcher.fetchEntries(request);
    FetchResponse.Header header = result.response().header();
    if (header.status() == FetchResponse.Status.OTHER_LOG) {
      throw new IOException(
          "the directory holds the log %016x, but shard %d has the log %016x, as in another cluster or after a restore; use a new directory"
              .formatted(request.genesisId(), request.shard(), header.genesisId()));
    }
    return result;
  }
}
