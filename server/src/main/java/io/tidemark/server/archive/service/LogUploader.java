package io.tidemark.server.archive.service;

import io.tidemark.server.archive.ArchiveWriter;
import io.tidemark.server.archive.Archiver;
import io.tidemark.server.archive.ShardArchive;
import io.tidemark.server.archive.UnitMetadata;
import io.tidemark.server.consensus.Consensus;
import io.tidemark.server.consensus.ConsensusState;
import io.tidemark.server.fetch.LogFetcher;
import io.tidemark.server.fetch.LogSource;
import io.tidemark.server.log.store.EntryId;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the log into the archive while this node leads. No commit waits for it. It keeps no state
 * outside the archive, so a failover at any step only repeats an unfinished unit. For one thread.
 */
final class LogUploader {
  /** Each unit costs a request; see journal/decisions/point-in-time-restore.md. */
  private static final Duration UNIT_INTERVAL = Duration.ofSeconds(3);

  private static final Duration HEAD_INTERVAL = Duration.ofSeconds(8);
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(1);
  private static final Logger LOGGER = LoggerFactory.getLogger(LogUploader.class);

  private final ArchiveContext context;
  private final ShardArchive archive;
  private final ArchiveProgress progress;
  private final Pacer pacer;
  private final ArchiveMetrics metrics;
  private @Nullable ArchiveWriter writer;
  private long term;
  private long nextUnitTimeNs;
  private long nextHeadTimeNs;

  LogUploader(
      ArchiveContext context,
      ShardArchive archive,
      ArchiveProgress progress,
      Pacer pacer,
      ArchiveMetrics metrics) {
    this.context = context;
    this.archive = archive;
    this.progress = progress;
    this.pacer = pacer;
    this.metrics = metrics;
  }

  /** Does the work that is due. After an exception, the next unit reads the archive's end again. */
  void runStep() throws IOException, InterruptedException {
    ConsensusState state = context.consensus().getState();
    long nowNs = System.nanoTime();
    if (!state.isLeader() || state.term() != term) {
      closeWriter();
      term = state.term();
      nextUnitTimeNs = nowNs;
      nextHeadTimeNs = nowNs;
    }
    if (!state.isLeader()
        || context.consensus().getLog().getGenesis() == null
        || context.entries().getEnd().id().term() != term
        || nowNs - nextUnitTimeNs < 0) {
      return;
    }
    nextUnitTimeNs = nowNs + UNIT_INTERVAL.toNanos();
    try {
      copyLog(nowNs);
    } catch (IOException | RuntimeException e) {
      closeWriter();
      throw e;
    }
  }

  private void copyLog(long startTimeNs) throws IOException, InterruptedException {
    long startTimeMillis = System.currentTimeMillis();
    long genesisId = context.entries().getLineage().genesisId();
    boolean isHeadDue = writer == null || startTimeNs - nextHeadTimeNs >= 0;
    if (isHeadDue) {
      archive.claimOwnership(genesisId, context.createPlacement());
    }
    ArchiveWriter current = writer;
    if (current == null) {
      current =
          ArchiveWriter.open(
              archive.getLog(genesisId),
              ArchiveWriter.DEFAULT_UNIT_BYTES,
              InstantSource.system(),
              this::recordUnit);
      writer = current;
    }
    new Archiver(createFetcher(), current).copyCommittedLog();
    progress.recordUnit(current.getLastId().index());
    progress.recordCompletion(startTimeNs, current.getGapPosition());
    metrics.logFailures().recordSuccess();
    if (isHeadDue) {
      current.writeHead(startTimeMillis);
      nextHeadTimeNs = startTimeNs + HEAD_INTERVAL.toNanos();
    }
  }

  private LogFetcher createFetcher() {
    Consensus consensus = context.consensus();
    var source =
        new LogSource(archive.shard(), context.entries(), consensus::getState, () -> true, () -> 0);
    return new LogFetcher(
        List.of(context.getSelf().id()),
        new LocalLogTransport(source, consensus, term, pacer),
        LogFetcher.Clock.SYSTEM,
        FETCH_TIMEOUT);
  }

  private void recordUnit(UnitMetadata unit) {
    progress.recordUnit(unit.lastId().index());
    metrics.uploadedBytes().increment((double) unit.compressedBytes());
    if (unit.checkpoint() != null
        && !unit.previousId().equals(unit.lastId())
        && !unit.previousId().equals(EntryId.NONE)) {
      metrics.gaps().increment();
      LOGGER.error(
          "The archive has a gap: the entries {} to {} expired before they were copied",
          unit.previousId().index() + 1,
          unit.lastId().index());
    }
  }

  private void closeWriter() throws IOException {
    try (ArchiveWriter closed = writer) {
      writer = null;
    }
  }
}
