package io.tidemark.server.simulation;

import static java.util.Objects.requireNonNull;

import io.tidemark.mysql.gtid.Gtid;
import io.tidemark.protocol.NodeRole;
import io.tidemark.server.placement.PlacementSettings;
import io.tidemark.server.placement.PrimaryPlacement;
import io.tidemark.server.quarantine.QuarantineState;
import io.tidemark.server.role.DatabaseState;
import io.tidemark.server.simulation.Machine.Link;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** One schedule of one shard: genesis, faults under load, and recovery. A function of its seed. */
final class Simulation {
  private static final long FAULT_PHASE_US = 25_000_000;
  private static final long RECOVERY_TIMEOUT_US = 20_000_000;
  private static final long SLOW_PRIMARY_START_US = 6_000_000;

  /** Covers the backoff between the clones that three hazards can cause. */
  private static final long HAZARD_RECOVERY_TIMEOUT_US = 100_000_000;

  final Scheduler scheduler;
  final History history;
  final List<Machine> machines;

  /** Whether the known issue of {@link History#hasFailedReplay} may need an operator. */
  boolean excusesFailedReplay = true;

  private long faultDelayUs;

  Simulation(long seed) {
    scheduler = new Scheduler(seed);
    boolean isAdopted = scheduler.drawChance(0.3);
    Transaction baseLoad =
        new Transaction(-1, new Gtid(new UUID(0, 1), 1), List.of(1, 2), false, false);
    TableState base = isAdopted ? TableState.EMPTY.applyTransaction(baseLoad) : TableState.EMPTY;
    history = new History(scheduler, base);
    machines =
        Stream.of(Machine.SEED_ID, "b", "c")
            .map(id -> new Machine(id, scheduler, history))
            .toList();
    for (Machine machine : machines) {
      machines.stream()
          .filter(peer -> !peer.equals(machine))
          .forEach(peer -> machine.links.add(machine.new Link(peer)));
    }
    if (isAdopted) {
      DatabaseState state = new DatabaseState(DatabaseState.Origin.ADOPTED, 0, 0);
      machines.get(0).mysqlData = new MysqlData(scheduler, List.of(base), state);
    }
  }

  /**
   * Gives up to three transactions a {@link Hazard}, and repairs the copies at intervals. An
   * operator forces a promotion once no exact copy is left.
   */
  void drawHazards() {
    for (int index = 0; index < 3; index++) {
      history.hazardsById.put(
          scheduler.random.nextLong(1, 300), scheduler.drawElement(List.of(Hazard.values())));
    }
    scheduleRepair();
  }

  /**
   * Makes the primary's machine slow until the end of the faults, and delays the other faults so
   * that they meet the handover. Half of these primaries do not respond to requests for a while.
   */
  void drawSlowPrimary() {
    long periodUs = scheduler.drawDurationUs(50_000, 550_000);
    long stopUs = periodUs * scheduler.random.nextLong(60, 98) / 100;
    boolean isBlocked = scheduler.drawChance(0.5);
    faultDelayUs = SLOW_PRIMARY_START_US + scheduler.random.nextLong(4_000_000, 12_000_000);
    scheduler.scheduleEvent(
        SLOW_PRIMARY_START_US,
        () ->
            machines.stream()
                .filter(Simulation::isPrimary)
                .forEach(
                    machine -> {
                      SimulatedNode node = requireNonNull(machine.node);
                      machine.startStalling(stopUs, periodUs, FAULT_PHASE_US);
                      node.isRoleThreadBlocked = isBlocked;
                      scheduler.scheduleEvent(
                          scheduler.random.nextLong(8_000_000, 14_000_000),
                          () -> node.isRoleThreadBlocked = false);
                    }));
  }

  /**
   * Prefers another primary every few seconds until the end of the faults, which are delayed so
   * that they meet the moves.
   */
  void drawPlacements() {
    var settings = new PlacementSettings(List.of(), Duration.ofMillis(20), Duration.ZERO, 500);
    faultDelayUs = scheduler.random.nextLong(10_000_000, 16_000_000);
    for (long timeUs = 0; timeUs < FAULT_PHASE_US; timeUs += 1_500_000) {
      String preferredId = scheduler.drawElement(machines).id;
      var placement = new PrimaryPlacement(settings, preferredId, 0, 1, scheduler::getInstant);
      scheduler.scheduleEvent(
          timeUs, () -> machines.forEach(machine -> machine.placement = placement));
    }
  }

  private void scheduleRepair() {
    scheduler.scheduleEvent(
        scheduler.drawDurationUs(100_000, 5_000_000),
        () -> {
          SimulatedNode node = scheduler.drawElement(machines).node;
          boolean hasPrimary = machines.stream().anyMatch(Simulation::isPrimary);
          if (node != null && node.database.server != null && hasPrimary) {
            node.database.server.repairTable();
          } else if (node != null && machines.stream().allMatch(Simulation::mayLackChanges)) {
            scheduler.checkInvariant(
                Invariant.ONLY_DISK_LOSS_NEEDS_OPERATOR,
                history.hasLostHazardSource || (excusesFailedReplay && history.hasFailedReplay),
                machines);
            node.forcePromote();
          }
          scheduleRepair();
        });
  }

  private static boolean isPrimary(Machine machine) {
    return machine.node != null && machine.node.servingState.getRole() == NodeRole.PRIMARY;
  }

  private static boolean mayLackChanges(Machine machine) {
    return machine.node != null && machine.node.watermarks.quarantine().getState().mayLackChanges();
  }

  /** Runs the schedule, and throws an {@link AssertionError} that names a violated invariant. */
  void run() {
    machines.forEach(Machine::startNode);
    Workload workload = new Workload(scheduler, history, machines);
    new FaultInjector(scheduler, machines, FAULT_PHASE_US).scheduleNextFault(faultDelayUs);
    scheduler.runFor(FAULT_PHASE_US + FaultInjector.MAX_FAULT_DURATION_US);

    int positionAfterFaults = history.getLastPosition();
    waitUntil(() -> history.getLastPosition() > positionAfterFaults);
    workload.isWriting = false;
    waitUntil(
        () ->
            workload.consumedPosition == history.getLastPosition()
                && countCurrentCopies(NodeRole.PRIMARY) == 1
                && countCurrentCopies(NodeRole.REPLICA) == 2);
  }

  private long countCurrentCopies(NodeRole role) {
    return machines.stream().filter(machine -> isCurrentCopy(machine, role)).count();
  }

  private boolean isCurrentCopy(Machine machine, NodeRole role) {
    TableState expected = history.getLastState();
    return machine.node != null
        && machine.mysqlData != null
        && machine.node.servingState.getRole() == role
        && machine.node.watermarks.visible().get() == history.getLastPosition()
        && !machine.mysqlData.hasWrongRows()
        && machine.node.watermarks.quarantine().getState().equals(QuarantineState.EMPTY)
        && machine.mysqlData.getTable().hasContentOf(expected);
  }

  private void waitUntil(BooleanSupplier condition) {
    long deadlineUs =
        scheduler.getTimeUs()
            + (history.hazardsById.isEmpty() ? RECOVERY_TIMEOUT_US : HAZARD_RECOVERY_TIMEOUT_US);
    while (!condition.getAsBoolean()) {
      scheduler.checkInvariant(
          Invariant.SHARD_RECOVERS, scheduler.getTimeUs() < deadlineUs, machines);
      scheduler.runFor(100_000);
    }
  }
}
