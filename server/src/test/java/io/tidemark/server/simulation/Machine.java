package io.tidemark.server.simulation;

import io.tidemark.server.consensus.recovery.RecoveryMarker;
import io.tidemark.server.machine.CpuCounters;
import io.tidemark.server.machine.HealthEstimator;
import io.tidemark.server.placement.PlacementSettings;
import io.tidemark.server.placement.PrimaryPlacement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A node's machine: the state that outlives the node's process, and its network links. */
final class Machine {
  /** One direction of a TCP connection. It keeps order, and delivers only to one process. */
  final class Link {
    final Machine target;
    long blockedUntilUs;
    long lastDeliveryTimeUs;
    long addedDelayUs;

    Link(Machine target) {
      this.target = target;
    }

    void sendMessage(Consumer<SimulatedNode> delivery) {
      SimulatedNode receiver = target.node;
      long nowUs = scheduler.getTimeUs();
      if (receiver != null && nowUs >= blockedUntilUs) {
        lastDeliveryTimeUs =
            Math.max(lastDeliveryTimeUs, nowUs + addedDelayUs + scheduler.drawLatencyUs(500));
        receiver.process.scheduleAction(
            lastDeliveryTimeUs - nowUs, () -> delivery.accept(receiver));
      }
    }

    Link getReverse() {
      return target.getLink(id);
    }
  }

  static final String SEED_ID = "a";

  final String id;
  final Scheduler scheduler;
  final History history;
  final List<Link> links = new ArrayList<>();
  RaftDisk raftDisk = new RaftDisk();
  @Nullable MysqlData mysqlData;
  @Nullable RecoveryMarker marker;
  @Nullable SimulatedNode node;
  long slowDiskUntilUs;
  CpuCounters cpuCounters = new CpuCounters(0, 0, 0, 0);
  HealthEstimator.CommitTotals commitTotals = new HealthEstimator.CommitTotals(0, 0);
  PrimaryPlacement placement;

  /** False from the loss of a disk until the node serves again. */
  boolean isCompleteCopy;

  Machine(String id, Scheduler scheduler, History history) {
    this.id = id;
    this.scheduler = scheduler;
    this.history = history;
    placement = new PrimaryPlacement(PlacementSettings.DEFAULTS, null, 0, 1, scheduler::getInstant);
  }

  /**
   * Stops the node and MySQL for {@code stopUs} of each {@code periodUs}, until {@code untilUs}.
   */
  void startStalling(long stopUs, long periodUs, long untilUs) {
    if (scheduler.getTimeUs() + stopUs > untilUs) {
      return;
    }
    if (node != null) {
      MysqlModel mysql = node.database.server;
      if (node.process.isRunning()) {
        node.process.pauseFor(stopUs);
      }
      if (mysql != null && mysql.process.isRunning()) {
        mysql.process.pauseFor(stopUs);
      }
    }
    scheduler.scheduleEvent(periodUs, () -> startStalling(stopUs, periodUs, untilUs));
  }

  Link getLink(String peerId) {
    return links.get(links.get(0).target.id.equals(peerId) ? 0 : 1);
  }

  void startNode() {
    if (node == null) {
      scheduler.recordTrace(id + " starts");
      node = new SimulatedNode(this);
    }
  }

  void killNode() {
    if (node != null) {
      node.kill();
      node = null;
    }
  }

  @Override
  public String toString() {
    return id + " (" + (node == null ? "down" : node.describe()) + ")";
  }
}
