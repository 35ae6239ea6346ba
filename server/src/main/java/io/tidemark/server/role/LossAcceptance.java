package io.tidemark.server.role;

import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.consensus.PeerStatus;
import io.tidemark.server.quarantine.QuarantineState;
import java.time.Duration;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * An operator's permission to promote a copy that may lack acknowledged changes: of any table, by
 * {@code force-promote}, or of given tables, by a forced switchover. It ends with the command, so
 * that it covers no later loss. {@link #renewLease} is thread-safe; all else is for the role
 * thread.
 */
final class LossAcceptance {
  private static final String ATTRIBUTE = "accepts_loss";
  private static final String TARGET_ATTRIBUTE = "forced_switchover_target";
  private static final String TABLES_ATTRIBUTE = "forced_switchover_tables";

  /** No identifier contains this character. */
  private static final String SEPARATOR = "\0";

  private static final Duration LEASE_DURATION = Duration.ofSeconds(3);

  private final RoleContext context;
  private volatile Deadline leaseDeadline;

  LossAcceptance(RoleContext context) {
    this.context = context;
    leaseDeadline = context.startDeadline(Duration.ZERO);
  }

  void renewLease() {
    leaseDeadline = context.startDeadline(LEASE_DURATION);
  }

  /** Tells the leader, which is {@code state} or a peer, whether this copy may be promoted. */
  void publishLease(RoleState state) {
    if (state.getRole() == NodeRole.PRIMARY
        || context.listReachablePeers().anyMatch(peer -> peer.role() == NodeRole.PRIMARY)) {
      leaseDeadline = context.startDeadline(Duration.ZERO);
    }
    boolean isAccepted = !leaseDeadline.hasPassed();
    context.consensus().setLocalAttribute(ATTRIBUTE, Boolean.toString(isAccepted));
    if (state instanceof Promoting promoting) {
      promoting.setLossAccepted(isAccepted);
    }
  }

  static boolean isAnnouncedBy(PeerStatus peer) {
    return Boolean.parseBoolean(peer.attributes().get(ATTRIBUTE));
  }

  /**
   * Lets {@code targetId}, or nobody if it is empty, become primary with marks of {@code tables}.
   */
  static void announceForcedSwitchover(
      RoleContext context, String targetId, Set<TableName> tables) {
    context
        .consensus()
        .setLocalAttribute(
            TABLES_ATTRIBUTE,
            tables.stream().map(TableName::toSql).collect(Collectors.joining(SEPARATOR)));
    context.consensus().setLocalAttribute(TARGET_ATTRIBUTE, targetId);
  }

  /**
   * Returns whether a peer's forced switchover covers all of the local {@code state}. An earlier
   * release names no tables, and also forces its switchover when it stops, so it covers nothing.
   */
  static boolean isForcedSwitchoverTarget(RoleContext context, QuarantineState state) {
    Set<String> names =
        context
            .listReachablePeers()
            .filter(peer -> context.nodeId().equals(peer.attributes().get(TARGET_ATTRIBUTE)))
            .map(peer -> peer.attributes().getOrDefault(TABLES_ATTRIBUTE, ""))
            .flatMap(value -> Stream.of(value.split(SEPARATOR, -1)))
            .collect(Collectors.toSet());
    return !state.mayLackChangesOutside(
        state.marks().keySet().stream()
            .filter(table -> names.contains(table.toSql()))
            .collect(Collectors.toSet()));
  }
}
