package io.tidemark.server.simulation;

import io.tidemark.protocol.NodeRole;
import io.tidemark.server.machine.CpuCounters;
import io.tidemark.server.machine.HealthEstimator.CommitTotals;
import java.util.List;
import java.util.function.ToDoubleBiFunction;
import org.jspecify.annotations.Nullable;

/**
 * A fluid model of open-loop writers whose primary loses cores to its host. It sets the machines'
 * CPU and commit counters. journal/decisions/slow-primary.md has the fit of its constants.
 */
final class CommitQueueModel {
  private static final long STEP_US = 10_000;
  private static final double STEP_SECONDS = STEP_US / 1e6;
  private static final int COMMITS_PER_STEP = 15;

  /** The highest commit rate without steal time, as a multiple of the offered rate. */
  private static final double CAPACITY_FACTOR = 1.9;

  private static final double BASE_LATENCY_SECONDS = 0.004;
  private static final double LATE_SECONDS = 0.1;

  /** From the simulation's instant promotion until the writers commit again. */
  private static final long RECONNECTION_US = Long.getLong("simulation.pause.ms", 400) * 1000;

  /** For how long writes that were due had to wait over 100 ms. */
  double lateSeconds;

  double maxBacklogSeconds;
  int primaryChangeCount;

  private final Scheduler scheduler;
  private final List<Machine> machines;
  private final ToDoubleBiFunction<Machine, Integer> stealShares;
  private final long startUs;
  private @Nullable Machine lastPrimary;
  private long resumeTimeUs;
  private double backlogSeconds;

  /** {@code stealShares} gives a machine's steal share in a second since this call. */
  CommitQueueModel(Simulation simulation, ToDoubleBiFunction<Machine, Integer> stealShares) {
    scheduler = simulation.scheduler;
    machines = simulation.machines;
    this.stealShares = stealShares;
    startUs = scheduler.getTimeUs();
    scheduler.scheduleEvent(STEP_US, this::runStep);
  }

  private void runStep() {
    int second = (int) ((scheduler.getTimeUs() - startUs) / 1_000_000);
    double capacity = 0;
    for (Machine machine : machines) {
      double stealShare = stealShares.applyAsDouble(machine, second);
      addCpuTime(machine, stealShare);
      if (machine.node != null && machine.node.servingState.getRole() == NodeRole.PRIMARY) {
        capacity = runPrimary(machine, 1 - stealShare);
      }
    }
    backlogSeconds = Math.max(0, backlogSeconds + (1 - capacity) * STEP_SECONDS);
    maxBacklogSeconds = Math.max(maxBacklogSeconds, backlogSeconds);
    if (backlogSeconds > LATE_SECONDS * capacity) {
      lateSeconds += STEP_SECONDS;
    }
    scheduler.scheduleEvent(STEP_US, this::runStep);
  }

  /** Returns the highest commit rate, as a multiple of the offered rate. */
  private double runPrimary(Machine machine, double runShare) {
    if (lastPrimary != null && !lastPrimary.equals(machine)) {
      primaryChangeCount++;
      resumeTimeUs = scheduler.getTimeUs() + RECONNECTION_US;
    }
    lastPrimary = machine;
    if (scheduler.getTimeUs() < resumeTimeUs) {
      return 0;
    }
    // With a backlog, every connection has a commit in progress.
    double latencySeconds =
        (backlogSeconds > LATE_SECONDS ? 3 : 1) * BASE_LATENCY_SECONDS / (runShare * runShare);
    machine.commitTotals =
        new CommitTotals(
            machine.commitTotals.count() + COMMITS_PER_STEP,
            machine.commitTotals.latencyNs() + (long) (COMMITS_PER_STEP * latencySeconds * 1e9));
    return CAPACITY_FACTOR * runShare;
  }

  private static void addCpuTime(Machine machine, double stealShare) {
    long demandNs = 2 * 1000 * STEP_US;
    long stealNs = (long) (stealShare * demandNs);
    CpuCounters counters = machine.cpuCounters;
    machine.cpuCounters =
        new CpuCounters(0, 0, counters.busyNs() + demandNs - stealNs, counters.stealNs() + stealNs);
  }
}
