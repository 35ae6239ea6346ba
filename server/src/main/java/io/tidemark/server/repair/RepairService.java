package io.tidemark.server.repair;

import io.micrometer.core.instrument.MeterRegistry;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tidemark.protocol.ComparisonStatus;
import io.tidemark.protocol.json.Json;
import io.tidemark.protocol.task.TaskGuard;
import io.tidemark.server.http.HttpRouter;
import io.tidemark.server.quarantine.DifferenceRecords;
import io.tidemark.server.quarantine.QuarantineSet;
import io.tidemark.server.role.NodeControl;
import io.tidemark.server.supervisor.MysqlDataDirectory;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the shard's copies equal. Every node serves its copy to the primary's node, which runs the
 * comparisons and repairs. Its threads are never interrupted, which would close the log's file
 * channels. Thread-safe.
 */
public final class RepairService implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RepairService.class);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);

  /** One step of a task, which returns the time until the next. */
  private interface Step {
    Duration run() throws SQLException, IOException, InterruptedException;
  }

  // Bounded by the tasks, which are limited and each have one request per node in progress.
  private final ExecutorService executor =
      Executors.newCachedThreadPool(new DefaultThreadFactory("repair", true));
  private final CountDownLatch stopSignal = new CountDownLatch(1);
  private final CopyService copyService;
  private final ShardCopies shard;

  /** Confined to the maintenance task. */
  private final Map<String, AtomicBoolean> taskFlagsByObserver = new HashMap<>();

  public RepairService(RepairContext context, MeterRegistry registry) {
    copyService = new CopyService(context);
    QuarantineSet quarantine = context.watermarks().quarantine();
    var differences =
        new DifferenceRecords(
            new MysqlDataDirectory(context.node().self().dataDirectory()).getPath(),
            context.getNodeId());
    shard =
        new ShardCopies(
            context,
            new NodeRequests<>(
                context, CopyService.NAME, CopyRequest.class, copyService::handleRequest, executor),
            new NodeRequests<>(
                context,
                MarkRequest.SERVICE_NAME,
                MarkRequest.class,
                request -> Json.toBytes(request.applyTo(quarantine, differences)),
                executor),
            new ChangeHistory(context.consensus().getLog()),
            new DifferenceRecorder(),
            new RepairMetrics(registry));
  }

  /** Starts the tasks, and adds the operator's endpoints to {@code router}. */
  public void start(NodeControl control, HttpRouter router) {
    RepairCoordinator coordinator = new RepairCoordinator(shard);
    BackgroundComparison background = new BackgroundComparison(shard);
    new RepairRoutes(shard, coordinator, control, executor).addTo(router);
    startPrimaryTask(coordinator::runStep, coordinator::reset);
    startPrimaryTask(background::runStep, background::reset);
    startTask(
        () -> {
          startObserverTasks();
          copyService.maintainSessions();
          return CopyService.MAINTENANCE_INTERVAL;
        });
  }

  /** Returns the state of the comparisons, or null unless this node is the primary. */
  public @Nullable ComparisonStatus getStatus() {
    return shard.context().isCoordinator() ? shard.metrics().getStatus() : null;
  }

  @Override
  public void close() {
    stopSignal.countDown();
    copyService.close();
  }

  /** Each observer has its own tasks, so that a slow one delays no other comparison. */
  private void startObserverTasks() {
    List<String> observerIds =
        shard.context().isCoordinator() ? shard.context().observers().listObserverIds() : List.of();
    taskFlagsByObserver
        .entrySet()
        .removeIf(
            entry -> {
              entry.getValue().set(observerIds.contains(entry.getKey()));
              return !entry.getValue().get();
            });
    for (String observerId : observerIds) {
      var isRunning = new AtomicBoolean(true);
      if (taskFlagsByObserver.putIfAbsent(observerId, isRunning) == null) {
        var repair = new ObserverRepair(shard, observerId);
        var background = new BackgroundComparison(shard.withObserver(observerId));
        startTask(
            () -> shard.context().isCoordinator() ? repair.runStep() : RETRY_INTERVAL,
            isRunning::get,
            () -> {});
        startTask(
            () -> shard.context().isCoordinator() ? background.runStep() : RETRY_INTERVAL,
            isRunning::get,
            background::closeCopies);
      }
    }
  }

  private void startPrimaryTask(Step step, Runnable reset) {
    startTask(
        () -> {
          if (shard.context().isCoordinator()) {
            return step.run();
          }
          reset.run();
          return RETRY_INTERVAL;
        });
  }

  private void startTask(Step step) {
    startTask(step, () -> true, () -> {});
  }

  private void startTask(Step step, BooleanSupplier isRunning, Runnable cleanUp) {
    executor.execute(
        () -> {
          try {
            Duration delay = Duration.ZERO;
            while (!stopSignal.await(delay.toNanos(), TimeUnit.NANOSECONDS)
                && isRunning.getAsBoolean()) {
              delay = runStep(step);
            }
            cleanUp.run();
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
        });
  }

  private static Duration runStep(Step step) throws InterruptedException {
    try {
      return step.run();
    } catch (SQLException | IOException e) {
      LOGGER.debug("A comparison failed, and is retried", e);
      return RETRY_INTERVAL;
    } catch (RuntimeException | Error e) {
      TaskGuard.reportFailure(e);
      return Duration.ofSeconds(10);
    }
  }
}
