package io.tidemark.server.consensus;

import io.tidemark.mysql.control.MysqlVersion;
import io.tidemark.protocol.NodeRole;
import org.jspecify.annotations.Nullable;

/**
 * What a node's components report to its peers. Immutable.
 *
 * @param isStarting whether the node, which already votes, has yet to inspect its MySQL data
 * @param canRecoverLocally false if it cannot become a replica without a peer's data
 * @param hasUsableData whether it has verified data that its log continues
 * @param mysqlVersion the version that runs its data; known at least while it serves
 * @param timeZoneChecksum of its time zone tables when its data was verified; 0 if they are empty,
 *     and in commit e2265c8d
 * @param historyId the history that its data follows, or 0 until that is verified
 * @param acceptedLossPosition the position of the last accepted loss that its data has reached
 * @param quarantineRank how much of its copy is quarantined; lower is better, and 0 means nothing
 * @param mayLackChanges whether another copy may have acknowledged changes that its copy lacks
 * @param isCloneDue whether it is about to replace its data by a clone
 * @param isOverloaded whether most of its subscribers wait for its rate limit
 * @param acceptsLoss whether an operator currently permits its promotion with {@code
 *     mayLackChanges}
 * @param forcedSwitchover the forced switchover that it is running
 * @param demotion the end of its last term as the primary
 * @param health null until measured, and in commit e2265c8d
 * @param handover null if it takes no part in replacing a slow primary
 * @param placement null before its first role step, and in commit e2265c8d
 */
public record MemberState(
    NodeRole role,
    boolean isStarting,
    boolean canRecoverLocally,
    boolean hasUsableData,
    @Nullable MysqlVersion mysqlVersion,
    long timeZoneChecksum,
    long historyId,
    long acceptedLossPosition,
    int quarantineRank,
    boolean mayLackChanges,
    boolean isCloneDue,
    boolean isOverloaded,
    boolean acceptsLoss,
    @Nullable ForcedSwitchover forcedSwitchover,
    @Nullable Demotion demotion,
    @Nullable MachineHealth health,
    @Nullable HandoverStatus handover,
    @Nullable PlacementStatus placement) {
  /** Returns whether the node has inspected its data, and needs a peer's. */
  public boolean needsDonor() {
    return !isStarting && !canRecoverLocally;
  }

  /** Returns whether the node serves data of {@code expectedHistoryId}. */
  public boolean isServingHistory(long expectedHistoryId) {
    return role.isServing() && historyId == expectedHistoryId;
  }
}
