package io.tidemark.server.role;

/** The MySQL data is not part of the log's history. Only an operator may discard it. */
final class ForeignData implements RoleState {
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
    return "the MySQL data belongs to another history than the shard's log;"
        + " stop the node, move its data directory away and start it again";
  }
}
