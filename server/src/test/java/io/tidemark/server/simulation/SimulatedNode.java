package io.tidemark.server.simulation;

import io.tidemark.server.consensus.HandoverStatus;
import io.tidemark.server.machine.HealthEstimator;
import io.tidemark.server.role.RoleContext;
import io.tidemark.server.role.RoleMachine;
import io.tidemark.server.role.RoleSettings;
import io.tidemark.server.watermark.ServingState;
import io.tidemark.server.watermark.Watermarks;
import java.util.List;

/** One node process: the product's role state machine, gates and cache, wired to the models. */
final class SimulatedNode {
  private static final long STEP_INTERVAL_US = 50_000;
  private static final long PROBE_SLEEP_US = 37_000;
  private static final long PING_POLL_INTERVAL_US = 5_000;

  final Machine machine;
  final SimulatedProcess process;
  final Watermarks watermarks = new Watermarks();
  final ServingState servingState = new ServingState();
  final SimulatedConsensus consensus;
  final SimulatedDatabase database;
  final RoleMachine roleMachine;
  boolean hasForcedPromotion;
  boolean isRoleThreadBlocked;
  final SimulatedReadPath readPath;
  private final HealthEstimator healthEstimator = new HealthEstimator(() -> 0);
  private long probeStartUs;
  private boolean isStepping;
  private String tracedDescription = "";

  SimulatedNode(Machine machine) {
    this.machine = machine;
    Scheduler scheduler = machine.scheduler;
    process = new SimulatedProcess(scheduler);
    consensus = new SimulatedConsensus(machine, process, watermarks);
    database = new SimulatedDatabase(this, machine);
    RoleContext context =
        new RoleContext(
            machine.id,
            Machine.SEED_ID,
            RoleSettings.DEFAULTS,
            consensus,
            database,
            database,
            database,
            watermarks,
            scheduler::getTimeNs,
            () -> scheduler.random.nextLong() | 1,
            () -> machine.placement);
    roleMachine = new RoleMachine(context, servingState);
    readPath = new SimulatedReadPath(this);
    watermarks.durable().addListener(this::feedApplier);
    consensus.addListener(() -> process.scheduleAction(50, this::stepRoleMachine));
    process.repeatAction(STEP_INTERVAL_US, this::stepRoleMachine);
    startProbe();
  }

  void kill() {
    process.kill();
    database.kill();
  }

  List<HandoverStatus.Handover> listHandovers() {
    HandoverStatus status = consensus.getLocalState().getState().handover();
    return status == null ? List.of() : status.handovers();
  }

  String describe() {
    return servingState.getRole() + ": " + roleMachine.describe();
  }

  private void startProbe() {
    probeStartUs = machine.scheduler.getTimeUs();
    process.scheduleAction(PROBE_SLEEP_US, this::finishProbe);
  }

  private void finishProbe() {
    MysqlModel mysql = database.server;
    if (mysql != null && mysql.process.isAlive() && !mysql.process.isRunning()) {
      process.scheduleAction(PING_POLL_INTERVAL_US, this::finishProbe);
      return;
    }
    long nowNs = machine.scheduler.getTimeNs();
    long delayNs = nowNs - 1000 * (probeStartUs + PROBE_SLEEP_US);
    healthEstimator.recordProbe(delayNs, 0, consensus.getMembers());
    if (healthEstimator.isSampleDue(nowNs)) {
      consensus
          .getLocalState()
          .setHealth(healthEstimator.addSample(nowNs, machine.cpuCounters, machine.commitTotals));
    }
    startProbe();
  }

  private void feedApplier() {
    if (database.server != null) {
      database.server.feedApplier();
    }
  }

  private void stepRoleMachine() {
    if (isStepping || isRoleThreadBlocked) {
      return;
    }
    isStepping = true;
    try {
      if (roleMachine.runStep()) {
        process.scheduleAction(50, this::stepRoleMachine);
        traceRole();
      }
    } catch (SimulatedProcess.Killed e) {
      machine.history.incrementCount("kills within a role step");
    }
    isStepping = false;
  }

  private void traceRole() {
    machine.isCompleteCopy |= servingState.getRole().isServing();
    if (!describe().equals(tracedDescription)) {
      tracedDescription = describe();
      machine.scheduler.recordTrace(machine.id + " is " + tracedDescription);
    }
  }

  void forcePromote() {
    hasForcedPromotion = true;
    roleMachine.forcePromote();
  }
}
