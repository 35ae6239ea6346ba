package io.tidemark.server.role;

/**
 * A newer MySQL series has written to the log. MySQL stays stopped until an operator upgrades it.
 */
record AwaitingUpgrade(String reason) implements RoleState {
  /** Shuts MySQL down cleanly, as its upgrade should follow. */
  static AwaitingUpgrade start(RoleContext context, String reason) {
    context.database().shutDown();
    return new AwaitingUpgrade(reason);
  }

  @Override
  public RoleState runStep() {
    return this;
  }

  @Override
  public boolean hasBase() {
    return false;
  }

  @Override
  public String describe() {
    return "MySQL needs an upgrade: "
        + reason
        + "; restart the node with that series in TIDEMARK_MYSQL_HOME";
  }
}
