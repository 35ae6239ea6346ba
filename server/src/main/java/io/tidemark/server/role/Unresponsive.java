package io.tidemark.server.role;

/** A replica's MySQL does not answer. It can confirm nothing, so it gets time to resume. */
final class Unresponsive implements RoleState {
  private final RoleContext context;
  private final Deadline restartDeadline;

  Unresponsive(RoleContext context) {
    this.context = context;
    restartDeadline = context.startDeadline(context.settings().mysqlRestartTimeout());
  }

  @Override
  public RoleState runStep() throws DatabaseException {
    try {
      context.checkReplica();
      return new CatchingUp(context);
    } catch (DatabaseException e) {
      if (e.getKind() != DatabaseException.Kind.UNRESPONSIVE || restartDeadline.hasPassed()) {
        throw e;
      }
      return this;
    }
  }

  @Override
  public String describe() {
    return "MySQL does not respond";
  }
}
