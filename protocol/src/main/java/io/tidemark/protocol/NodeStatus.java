package io.tidemark.protocol;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One node's status: the body of {@code GET /v1/status} and the node object of {@code cluster
 * status --json}. Unknown values are null. Immutable and thread-safe.
 *
 * @param mysqlUuid the {@code server_uuid} of its MySQL server; an earlier release omits it
 * @param term the Raft term
 * @param detail the current step of the role state machine or the cause of a failure; may be empty
 * @param quarantinedTables the tables of this copy that await a comparison or a repair
 * @param needsClone whether only a clone of the primary can make this copy equal
 * @param quarantineReleaseCount changes whenever rows of this copy leave quarantine
 * @param comparison the state of the shard's comparisons, on its primary only
 * @param zone the zone of its machine, if the cluster has zones
 * @param isVoter false for an observer
 * @param version its Tidemark release; commit e2265c8d omits it and {@code mysqlVersion}
 * @param binlogAddress where replicas and change capture tools read the committed log
 */
public record NodeStatus(
    String id,
    int shard,
    NodeRole role,
    @Nullable Long pid,
    @Nullable Long mysqlPid,
    @Nullable String mysqlUuid,
    @Nullable String dataDirectory,
    String mysqlAddress,
    String httpUrl,
    @Nullable Long durablePosition,
    @Nullable Long primaryVisiblePosition,
    @Nullable Long visiblePosition,
    @Nullable Long term,
    String detail,
    List<String> quarantinedTables,
    boolean needsClone,
    @Nullable Long quarantineReleaseCount,
    @Nullable ComparisonStatus comparison,
    @Nullable String zone,
    Boolean isVoter,
    @Nullable String version,
    @Nullable String mysqlVersion,
    @Nullable String binlogAddress) {
  /** Fills in the fields that a node of an earlier release omits. */
  public NodeStatus {
    quarantinedTables = quarantinedTables == null ? List.of() : List.copyOf(quarantinedTables);
    isVoter = isVoter == null || isVoter;
  }

  /**
   * Returns this status for a caller that may know only the tables that {@code isAllowed} accepts.
   * It has no {@code detail}, whose free text can name any table.
   */
  public NodeStatus redactTables(Predicate<String> isAllowed) {
    return new NodeStatus(
        id,
        shard,
        role,
        pid,
        mysqlPid,
        mysqlUuid,
        dataDirectory,
        mysqlAddress,
        httpUrl,
        durablePosition,
        primaryVisiblePosition,
        visiblePosition,
        term,
        "",
        quarantinedTables.stream().filter(isAllowed).toList(),
        needsClone,
        quarantineReleaseCount,
        comparison == null
            ? null
            : new ComparisonStatus(
                comparison.comparedAt(),
                comparison.undecidedTables().stream().filter(isAllowed).toList()),
        zone,
        isVoter,
        version,
        mysqlVersion,
        binlogAddress);
  }
}
