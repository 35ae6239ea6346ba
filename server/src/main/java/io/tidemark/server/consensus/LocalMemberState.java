package io.tidemark.server.consensus;

import io.tidemark.mysql.control.MysqlVersion;
import io.tidemark.protocol.NodeRole;
import org.jspecify.annotations.Nullable;

/** The {@link MemberState} of this node, which documents the values. Thread-safe. */
public final class LocalMemberState {
  private NodeRole role = NodeRole.RECOVERING;
  private boolean isStarting = true;
  private boolean canRecoverLocally;
  private boolean hasUsableData;
  private @Nullable MysqlVersion mysqlVersion;
  private long timeZoneChecksum;
  private long historyId;
  private long acceptedLossPosition;
  private int quarantineRank;
  private boolean mayLackChanges;
  private boolean isCloneDue;
  private boolean isOverloaded;
  private boolean acceptsLoss;
  private @Nullable ForcedSwitchover forcedSwitchover;
  private @Nullable Demotion demotion;
  private @Nullable MachineHealth health;
  private @Nullable HandoverStatus handover;
  private @Nullable PlacementStatus placement;

  /** Returns the current values. */
  public synchronized MemberState getState() {
    return new MemberState(
        role,
        isStarting,
        canRecoverLocally,
        hasUsableData,
        mysqlVersion,
        timeZoneChecksum,
        historyId,
        acceptedLossPosition,
        quarantineRank,
        mayLackChanges,
        isCloneDue,
        isOverloaded,
        acceptsLoss,
        forcedSwitchover,
        demotion,
        health,
        handover,
        placement);
  }

  /** The first call also ends {@link MemberState#isStarting}. */
  public synchronized void setRole(NodeRole role, boolean canRecoverLocally) {
    this.role = role;
    this.canRecoverLocally = canRecoverLocally;
    isStarting = false;
  }

  public synchronized void setUsableData(boolean hasUsableData) {
    this.hasUsableData = hasUsableData;
  }

  public synchronized void setMysqlVersion(MysqlVersion mysqlVersion) {
    this.mysqlVersion = mysqlVersion;
  }

  public synchronized void setTimeZoneChecksum(long timeZoneChecksum) {
    this.timeZoneChecksum = timeZoneChecksum;
  }

  public synchronized void setHistoryId(long historyId) {
    this.historyId = historyId;
  }

  public synchronized void setAcceptedLossPosition(long acceptedLossPosition) {
    this.acceptedLossPosition = acceptedLossPosition;
  }

  public synchronized void setQuarantine(int quarantineRank, boolean mayLackChanges) {
    this.quarantineRank = quarantineRank;
    this.mayLackChanges = mayLackChanges;
  }

  public synchronized void setCloneDue(boolean isCloneDue) {
    this.isCloneDue = isCloneDue;
  }

  public synchronized void setOverloaded(boolean isOverloaded) {
    this.isOverloaded = isOverloaded;
  }

  public synchronized void setLossAccepted(boolean acceptsLoss) {
    this.acceptsLoss = acceptsLoss;
  }

  public synchronized void setForcedSwitchover(@Nullable ForcedSwitchover forcedSwitchover) {
    this.forcedSwitchover = forcedSwitchover;
  }

  public synchronized void setDemotion(Demotion demotion) {
    this.demotion = demotion;
  }

  public synchronized void setHealth(@Nullable MachineHealth health) {
    this.health = health;
  }

  public synchronized void setHandover(HandoverStatus handover) {
    this.handover = handover;
  }

  public synchronized void setPlacement(PlacementStatus placement) {
    this.placement = placement;
  }
}
