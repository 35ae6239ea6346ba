package io.tidemark.server.observer;

import io.tidemark.mysql.binlog.BulkInputStream;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.consensus.RetentionGuard;
import io.tidemark.server.consensus.StateTracker;
import io.tidemark.server.fetch.FetchRequest;
import io.tidemark.server.fetch.FetchResponse;
import io.tidemark.server.fetch.FileRequest;
import io.tidemark.server.fetch.LogFetcher;
import io.tidemark.server.log.CommittedEntries;
import io.tidemark.server.log.PersistentLog;
import io.tidemark.server.log.store.EntryId;
import io.tidemark.server.log.store.SegmentStore;
import io.tidemark.server.watermark.Watermarks;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps an observer's log equal to the shard's committed log. It stores only committed entries, so
 * it never truncates: after a fork has discarded one of them, it stops and keeps them all.
 *
 * <p>It starts no thread. One thread calls {@link #fetchEntries} repeatedly, and another {@link
 * #maintainLog}. Both report a storage error to the tracker, and the former then opens the log
 * again.
 */
final class LogFollower {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogFollower.class);
  private static final int LONG_POLL_MS = 250;
  private static final Duration REOPEN_DELAY = Duration.ofSeconds(1);
  private static final long DELETION_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

  /** The follower's environment. Immutable. */
  record Context(
      int shard,
      PersistentLog log,
      RetentionGuard retention,
      StateTracker tracker,
      Watermarks watermarks,
      LogFetcher fetcher,
      LogFetcher.Clock clock) {}

  private final Context context;
  private final PersistentLog log;
  private final StateTracker tracker;
  private final Watermarks watermarks;
  private volatile @Nullable SegmentStore store;

  /** Identifies the log while this one has only the entries before its genesis. */
  private long sourceGenesisId;

  private long deletableIndex;
  private long deletionTimeNs;
  private String loggedProblem = "";

  LogFollower(Context context) {
    this.context = context;
    log = context.log();
    tracker = context.tracker();
    watermarks = context.watermarks();
    deletionTimeNs = context.clock().getTimeNs();
  }

  /** Opens the log, and applies what it has stored. */
  synchronized void openLog() throws IOException {
    store = null;
    SegmentStore opened = log.open();
    if (log.getGenesisId() == 0) {
      opened.reset(EntryId.NONE);
    }
    for (long index = log.getAppliedId().index() + 1;
        index <= opened.getLastId().index();
        index = log.getAppliedId().index() + 1) {
      opened.readEntries(index).forEach(log::applyEntry);
    }
    publishProgress();
    context.retention().loadSyncedPosition();
    // Retention comes first, because it may be what makes a full disk usable again.
    maintainCheckpoints();
    opened.truncatePrefix(log.getBaseId().index());
    opened.prepareSpareSegment();
    deletableIndex = 0;
    store = opened;
    tracker.resetAfterOpening(false);
  }

  /** Fetches, stores and applies one batch. Blocks for up to the fetcher's timeout. */
  void fetchEntries() throws InterruptedException {
    SegmentStore current = store;
    try {
      if (current != null && tracker.getState().failure() == null) {
        fetchInto(current);
        loggedProblem = "";
      } else {
        context.clock().sleep(REOPEN_DELAY);
        if (!tracker.hasDiverged()) {
          openLog();
        }
      }
    } catch (TidemarkException e) {
      logProblem("Cannot fetch the log: " + e.getCode());
      if (!e.isRetryable()) {
        context.clock().sleep(REOPEN_DELAY);
      }
    } catch (IOException | RuntimeException e) {
      logProblem("The log has failed, and will be opened again: " + e);
      tracker.setFailure(e.toString());
    }
  }

  /** Saves checkpoints and applies retention. */
  synchronized void maintainLog() {
    SegmentStore current = store;
    if (current == null || tracker.getState().failure() != null) {
      return;
    }
    try {
      maintainCheckpoints();
      // Reads that began before the base moved get time to end.
      if (context.clock().getTimeNs() - deletionTimeNs >= 0) {
        current.truncatePrefix(deletableIndex);
        deletableIndex = log.getBaseId().index();
        context.retention().storeSyncedPosition(watermarks.synced().get());
        deletionTimeNs = context.clock().getTimeNs() + DELETION_DELAY_NS;
      }
      current.extendSpareSegment();
    } catch (IOException | RuntimeException e) {
      LOGGER.error(
          "The log's maintenance has failed, so the log will be opened again: {}", e.toString());
      tracker.setFailure(e.toString());
    }
  }

  private void fetchInto(SegmentStore current) throws IOException, InterruptedException {
    EntryId lastId = current.getLastId();
    long genesisId =
        log.getGenesisId() != 0 || lastId.equals(EntryId.NONE)
            ? log.getGenesisId()
            : sourceGenesisId;
    LogFetcher.Result result =
        context
            .fetcher()
            .fetchEntries(
                FetchRequest.of(context.shard(), genesisId, lastId, FetchRequest.MAX_BYTES)
                    .withWait(LONG_POLL_MS, watermarks.primaryVisible().get()));
    FetchResponse.Header header = result.response().header();
    switch (header.status()) {
      case OK -> appendEntries(current, result.response());
      case EXPIRED -> installBase(current, result.nodeId(), Objects.requireNonNull(header.base()));
      case MISMATCH -> stopFollowing(tracker.setDiverged(lastId.index()));
      case OTHER_LOG ->
          stopFollowing(
              tracker.setDiverged("the log belongs to another history than the voters' logs"));
      case BEHIND ->
          throw new IllegalStateException("the fetcher returned status " + header.status());
    }
  }

  private void appendEntries(SegmentStore current, FetchResponse response)
      throws IOException, InterruptedException {
    if (response.header().genesisId() == 0) {
      context.clock().sleep(Duration.ofMillis(LONG_POLL_MS));
      return;
    }
    sourceGenesisId = response.header().genesisId();
    if (!response.entries().isEmpty()) {
      current.appendEntries(response.entries());
      response.entries().forEach(log::applyEntry);
      publishProgress();
    }
    // The source's log contains this one, so a position has the same transaction in both.
    watermarks
        .primaryVisible()
        .advance(Math.min(response.header().primaryVisible(), watermarks.durable().get()));
  }

  /** The role machine then finds MySQL behind the retained log, and clones. */
  private synchronized void installBase(
      SegmentStore current, String sourceId, CommittedEntries.Base base) throws IOException {
    for (String fileName : base.fileNames()) {
      DurableFiles.writeAtomically(
          log.resolveSnapshotFile(fileName), new RemoteFile(sourceId, fileName));
    }
    if (log.conflictsWithSnapshot(base.id().index())) {
      stopFollowing(tracker.setDiverged(current.getLastId().index()));
      return;
    }
    log.installSnapshot(base.id().index());
    current.reset(base.id());
    deletableIndex = 0;
    publishProgress();
    LOGGER.info(
        "Installed a checkpoint from {}; the log now starts at position {}",
        sourceId,
        log.getCommittedLog().getFirstPosition());
  }

  private void maintainCheckpoints() throws IOException {
    log.maintainCheckpoints(
        watermarks.synced().get(),
        context.retention().getMaxDeletablePosition(log, watermarks.visible().get()));
    watermarks.syncTarget().advance(log.getNewestCheckpointPosition());
  }

  private void publishProgress() {
    watermarks.durable().advance(log.getCommittedLog().getLastPosition());
    tracker.setAppliedId(log.getAppliedId());
  }

  private static void stopFollowing(String message) {
    LOGGER.error("This observer has stopped, and keeps its data: {}", message);
  }

  private void logProblem(String problem) {
    if (!problem.equals(loggedProblem)) {
      loggedProblem = problem;
      LOGGER.warn("{}", problem);
    }
  }

  /** A file of a source's base. A read throws {@code UNAVAILABLE} if the source cannot send it. */
  private final class RemoteFile extends BulkInputStream {
    private final String sourceId;
    private final String fileName;
    private InputStream part = InputStream.nullInputStream();
    private long fileOffset;

    RemoteFile(String sourceId, String fileName) {
      this.sourceId = sourceId;
      this.fileName = fileName;
    }

    @Override
    protected int readBytes(byte[] target, int offset, int length) throws IOException {
      if (part.available() == 0) {
        byte[] bytes = fetchPart();
        fileOffset += bytes.length;
        part = new ByteArrayInputStream(bytes);
      }
      return part.read(target, offset, length);
    }

    private byte[] fetchPart() {
      try {
        byte[] bytes =
            context
                .fetcher()
                .fetchFile(sourceId, new FileRequest(context.shard(), fileName, fileOffset));
        if (bytes != null) {
          return bytes;
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
      throw TidemarkException.of(
          ErrorCode.UNAVAILABLE, "node " + sourceId + " did not send " + fileName);
    }
  }
}
