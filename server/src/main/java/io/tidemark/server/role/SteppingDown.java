package io.tidemark.server.role;

import io.tidemark.protocol.NodeRole;

/**
 * Turns a primary into a replica without a restart. Any failure leads to a kill and a rewind.
 *
 * @param isReadOnly whether {@link WriteFence#refuseWrites} has already returned
 */
record SteppingDown(RoleContext context, String reason, boolean isReadOnly) implements RoleState {
  @Override
  public RoleState runStep() throws DatabaseException {
    if (!isReadOnly) {
      // Disconnects the writers, so that none of them can receive a false confirmation.
      context.fence().setOffline(true);
      try {
        context.fence().refuseWrites();
      } catch (DatabaseException e) {
        return AwaitingWriters.startAfterTerm(context, reason);
      }
    }
    if (!context.isDatabaseWithinLog()) {
      throw new DatabaseException("MySQL committed a transaction that is not in the log");
    }
    context.replication().detachAcknowledger();
    context.watermarks().setPrimary(false);
    // Every transaction in the binlog is committed and durable, so there is nothing to rewind.
    context.mysql().writeState(DatabaseState.createJoined(context.getHistoryId(), 0));
    context.replication().startApplier();
    return Replica.start(context);
  }

  @Override
  public NodeRole getRole() {
    return NodeRole.REPLICA;
  }

  @Override
  public String describe() {
    return "stepping down: " + reason;
  }
}
