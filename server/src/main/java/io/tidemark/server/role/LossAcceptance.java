package io.tidemark.server.role;

import io.tidemark.protocol.NodeRole;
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
        || context.getMembers().findReachablePrimary().isPresent()) {
      leaseDeadline = context.startDeadline(Duration.ZERO);
    }
    boolean isAccepted = !leaseDeadline.hasPassed();
    context.getLocalState().setLossAccepted(isAccepted);
    if (state instanceof Promoting promoting) {
      promoting.setLossAccepted(isAccepted);
    }
  }

  /** Returns whether a peer's forced switchover covers all of the local {@code state}. */
  static boolean isForcedSwitchoverTarget(RoleContext context, QuarantineState state) {
    Set<String> names =
        context
            .listReachablePeers()
            .flatMap(peer -> Stream.ofNullable(peer.state().forcedSwitchover()))
            .filter(switchover -> switchover.targetId().equals(context.nodeId()))
            .flatMap(switchover -> switchover.tableNames().stream())
            .collect(Collectors.toSet());
    return !state.mayLackChangesOutside(
        state.marks().keySet().stream()
            .filter(table -> names.contains(table.toSql()))
            .collect(Collectors.toSet()));
  }
}
