package io.tidemark.server.simulation;

import io.tidemark.protocol.NodeRole;
import io.tidemark.server.role.DatabaseState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Injects faults that overlap freely and end by themselves. The only restriction is the promised
 * one: at most one copy is lost at a time.
 */
final class FaultInjector {
  static final long MAX_FAULT_DURATION_US = 8_000_000;

  private enum Fault {
    KILL_NODE,
    KILL_MYSQL,
    PAUSE_NODE,
    PAUSE_MYSQL,
    PAUSE_BOTH,
    REBOOT,
    REBOOT_ALL,
    ISOLATE,
    BLOCK_LINK,
    DELAY_LINK,
    SLOW_DISK,
    BACK_UP_DISK,
    OLD_DISK,
    EMPTY_DISK,
    SWITCHOVER
  }

  private record DiskImage(RaftDisk raftDisk, @Nullable MysqlData mysqlData) {
    DiskImage createCopy() {
      return new DiskImage(
          raftDisk.createCopy(), mysqlData == null ? null : mysqlData.createCopy());
    }
  }

  private final Scheduler scheduler;
  private final List<Machine> machines;
  private final long endTimeUs;
  private final Map<String, DiskImage> backupsByNode = new HashMap<>();

  FaultInjector(Scheduler scheduler, List<Machine> machines, long endTimeUs) {
    this.scheduler = scheduler;
    this.machines = machines;
    this.endTimeUs = endTimeUs;
  }

  void scheduleNextFault(long minDelayUs) {
    long delayUs = minDelayUs + scheduler.drawDurationUs(2000, 8_000_000);
    if (scheduler.getTimeUs() + delayUs < endTimeUs) {
      scheduler.scheduleEvent(
          delayUs,
          () -> {
            injectFault(scheduler.drawElement(List.of(Fault.values())), drawMachine());
            scheduleNextFault(0);
          });
    }
  }

  /** Prefers the primary, whose faults have the most consequences. */
  private Machine drawMachine() {
    Machine machine = scheduler.drawElement(machines);
    boolean isPrimary =
        machine.node != null && machine.node.servingState.getRole() == NodeRole.PRIMARY;
    return isPrimary ? machine : scheduler.drawElement(machines);
  }

  private void injectFault(Fault fault, Machine machine) {
    long durationUs = scheduler.drawDurationUs(20_000, MAX_FAULT_DURATION_US);
    long untilUs = scheduler.getTimeUs() + durationUs;
    Machine.Link link = scheduler.drawElement(machine.links);
    machine.history.incrementCount("faults");
    scheduler.recordTrace(
        fault + " on " + machine.id + " (link to " + link.target.id + ") until " + untilUs + " us");
    switch (fault) {
      case KILL_NODE -> restartNode(machine, durationUs);
      case REBOOT -> rebootMachine(machine, durationUs);
      case REBOOT_ALL ->
          machines.forEach(each -> rebootMachine(each, scheduler.random.nextLong(durationUs)));
      case ISOLATE -> {
        for (Machine.Link each : machine.links) {
          each.blockedUntilUs = untilUs;
          each.getReverse().blockedUntilUs = untilUs;
        }
      }
      case BLOCK_LINK -> link.blockedUntilUs = untilUs;
      case DELAY_LINK -> link.lastDeliveryTimeUs = Math.max(link.lastDeliveryTimeUs, untilUs);
      case SLOW_DISK -> machine.slowDiskUntilUs = untilUs;
      case BACK_UP_DISK -> machines.forEach(this::backUpDisk);
      case OLD_DISK -> replaceDisk(machine, backupsByNode.get(machine.id), durationUs);
      case EMPTY_DISK -> replaceDisk(machine, null, durationUs);
      default -> {
        if (machine.node != null) {
          injectProcessFault(fault, machine.node, durationUs);
        }
      }
    }
  }

  private static void injectProcessFault(Fault fault, SimulatedNode node, long durationUs) {
    MysqlModel mysql = node.database.server;
    if (fault == Fault.SWITCHOVER) {
      node.roleMachine.requestSwitchover(null);
    }
    if (fault == Fault.PAUSE_NODE || fault == Fault.PAUSE_BOTH) {
      node.process.pauseFor(durationUs);
    }
    if (mysql != null && (fault == Fault.PAUSE_MYSQL || fault == Fault.PAUSE_BOTH)) {
      mysql.process.pauseFor(durationUs);
    }
    if (mysql != null && fault == Fault.KILL_MYSQL) {
      mysql.kill();
    }
  }

  /** Data from before an adoption is left out, because only an operator may discard that. */
  private void backUpDisk(Machine machine) {
    MysqlData data = machine.mysqlData;
    if (data == null || data.nodeState.origin() != DatabaseState.Origin.ADOPTED) {
      backupsByNode.put(machine.id, new DiskImage(machine.raftDisk, data).createCopy());
    }
  }

  private void restartNode(Machine machine, long downtimeUs) {
    machine.killNode();
    scheduler.scheduleEvent(downtimeUs, machine::startNode);
  }

  private void rebootMachine(Machine machine, long downtimeUs) {
    restartNode(machine, downtimeUs);
    machine.marker = null;
  }

  /** Replaces the log, the MySQL data or both by those of {@code backup}, or by nothing. */
  private void replaceDisk(Machine machine, @Nullable DiskImage backup, long downtimeUs) {
    if (!machine.links.stream().allMatch(link -> link.target.isCompleteCopy)) {
      scheduler.recordTrace("skipped, because another copy is incomplete");
      return;
    }
    restartNode(machine, downtimeUs);
    DiskImage image = backup == null ? new DiskImage(new RaftDisk(), null) : backup.createCopy();
    boolean losesLog = scheduler.drawChance(0.85);
    boolean losesMysqlData = !losesLog || scheduler.drawChance(0.8);
    machine.history.hasLostHazardSource |=
        losesMysqlData && machine.history.hazardSources.contains(machine.mysqlData);
    machine.raftDisk = losesLog ? image.raftDisk() : machine.raftDisk;
    machine.mysqlData = losesMysqlData ? image.mysqlData() : machine.mysqlData;
    machine.marker = scheduler.drawChance(0.5) ? null : machine.marker;
    machine.isCompleteCopy = false;
    machine.history.incrementCount("lost disks");
    scheduler.recordTrace("log lost: " + losesLog + ", MySQL data lost: " + losesMysqlData);
  }
}
