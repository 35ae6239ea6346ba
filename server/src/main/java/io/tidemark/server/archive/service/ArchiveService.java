package io.tidemark.server.archive.service;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.protocol.json.Json;
import io.tidemark.protocol.task.GuardedScheduler;
import io.tidemark.server.archive.ShardArchive;
import io.tidemark.server.archive.store.ObjectStore;
import io.tidemark.server.archive.store.StoreUrl;
import io.tidemark.server.config.PrivateFiles;
import io.tidemark.server.consensus.Consensus;
import io.tidemark.server.consensus.ConsensusState;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Archives a voter's shard: the log while the node leads, and the backups that fall to it. It
 * blocks only threads of its own. Thread-safe.
 */
public final class ArchiveService implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveService.class);
  private static final String SERVICE_NAME = "archive-progress";
  private static final Duration LOG_STEP_INTERVAL = Duration.ofMillis(200);
  private static final Duration STEP_INTERVAL = Duration.ofSeconds(1);

  /** One each for the log, the backups and the monitoring of both. */
  private static final int THREAD_COUNT = 3;

  @FunctionalInterface
  private interface Step {
    void run() throws IOException, InterruptedException, SQLException;
  }

  private final GuardedScheduler executor = new GuardedScheduler("archive", THREAD_COUNT);
  private final Consensus consensus;
  private final ArchiveProgress progress;
  private final BackupTask backups;

  /** Starts archiving to {@code archive.url}, which must be set. */
  public ArchiveService(ArchiveContext context, MeterRegistry registry) throws IOException {
    consensus = context.consensus();
    progress = new ArchiveProgress(context.watermarks(), System::nanoTime);
    Path spoolDirectory = context.getSelf().dataDirectory().resolve("archive-spool");
    DurableFiles.deleteRecursively(spoolDirectory);
    PrivateFiles.createDirectories(spoolDirectory);
    ObjectStore store =
        StoreUrl.parse(context.settings().url(), System.getenv())
            .openStore(context.configs().get().cluster().credentialsDirectory());
    var archive = new ShardArchive(store, context.getSelf().shard(), spoolDirectory);
    ArchiveMetrics metrics = ArchiveMetrics.register(registry);
    var uploader = new LogUploader(context, archive, progress, createPacer(context), metrics);
    backups = new BackupTask(context, archive, progress, createPacer(context));
    registerGauges(context.settings(), registry);
    consensus.registerService(
        SERVICE_NAME,
        (peerId, request) -> CompletableFuture.completedFuture(Json.toBytes(progress.getReport())));
    schedule(LOG_STEP_INTERVAL, uploader::runStep, metrics.logFailures()::recordFailure);
    schedule(STEP_INTERVAL, backups::runStep, metrics.backupFailures()::recordFailure);
    schedule(STEP_INTERVAL, this::monitorTasks, e -> LOGGER.debug("Cannot monitor the archive", e));
  }

  @Override
  public void close() {
    // No interrupt: it would close the log's file channels. The next start empties the spool.
    executor.shutdown();
  }

  private void monitorTasks() throws IOException, InterruptedException, SQLException {
    backups.cancelCopyIfNeeded();
    ConsensusState state = consensus.getState();
    String leaderId = state.leaderId();
    if (leaderId == null || state.isLeader()) {
      return;
    }
    try {
      byte[] report =
          consensus.sendRequest(leaderId, SERVICE_NAME, new byte[0], STEP_INTERVAL).get();
      progress.applyReport(Json.fromBytes(report, ArchiveProgress.Report.class));
    } catch (ExecutionException e) {
      throw new IOException("node " + leaderId + " did not report the archive's progress", e);
    }
  }

  private Pacer createPacer(ArchiveContext context) {
    return new Pacer(context.bytesPerSecond(), executor::isShutdown);
  }

  private void registerGauges(ArchiveSettings settings, MeterRegistry registry) {
    Gauge.builder("tidemark.archive.lag.seconds", () -> progress.getReport().lagMillis() / 1e3)
        .description("The time since the archive last had all that was committed")
        .register(registry);
    Gauge.builder("tidemark.archive.backup.age.seconds", backups::getBackupAgeSeconds)
        .description("The age of the newest archived backup, or of this process if it knows none")
        .register(registry);
    Gauge.builder("tidemark.archive.backup.interval.seconds", settings.backupInterval()::toSeconds)
        .description("The setting archive.backup_interval")
        .register(registry);
    Gauge.builder("tidemark.archive.restorable", () -> backups.isRestorable() ? 1 : 0)
        .description("1 if the archive has a backup from which its end can be restored")
        .register(registry);
  }

  private void schedule(Duration interval, Step step, Consumer<Exception> failureListener) {
    Runnable task =
        () -> {
          try {
            step.run();
          } catch (CancellationException e) {
            LOGGER.debug("Archiving has stopped", e);
          } catch (IOException | SQLException | RuntimeException e) {
            failureListener.accept(e);
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
        };
    executor.scheduleWithFixedDelay(task, 0, interval.toNanos(), TimeUnit.NANOSECONDS);
  }
}
