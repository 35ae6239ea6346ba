package io.tidemark.server.role;

/**
 * MySQL stays stopped until an operator has followed {@code description} and restarted the node.
 */
record AwaitingOperator(String description) implements RoleState {
  /** The MySQL data is not part of the log's history. Only an operator may discard it. */
  static final AwaitingOperator FOREIGN_DATA =
      new AwaitingOperator(
          "the MySQL data belongs to another history than the shard's log;"
              + " stop the node, move its data directory away and start it again");

  /** Shuts MySQL down cleanly, because a newer series has written to the log. */
  static AwaitingOperator requestUpgrade(RoleContext context, String reason) {
    context.mysql().shutDown();
    return new AwaitingOperator(
        "MySQL needs an upgrade: "
            + reason
            + "; restart the node with that series in TIDEMARK_MYSQL_HOME");
  }

  @Override
  public RoleState runStep() {
    return this;
  }

  @Override
  public boolean canRecoverLocally() {
    return false;
  }

  @Override
  public String describe() {
    return description;
  }
}
