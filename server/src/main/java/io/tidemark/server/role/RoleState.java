package io.tidemark.server.role;

import io.tidemark.protocol.NodeRole;

/** One state of {@link RoleMachine}. */
interface RoleState {
  /**
   * Does a bounded amount of work and returns the next state, or this one to wait. After an
   * exception, the machine kills MySQL and continues with {@link Stopped}.
   */
  RoleState runStep() throws DatabaseException;

  /** Says what the node is doing and why, for logs and status. */
  String describe();

  default NodeRole getRole() {
    return NodeRole.RECOVERING;
  }

  /**
   * Returns whether a leader in this state expects to accept writes sooner than a replica could.
   */
  default boolean canLead() {
    return getRole().isServing();
  }

  /** Returns false if the node cannot become a replica without a peer's data. */
  default boolean canRecoverLocally() {
    return true;
  }
}
