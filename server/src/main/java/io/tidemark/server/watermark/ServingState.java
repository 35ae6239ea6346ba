package io.tidemark.server.watermark;

import io.tidemark.protocol.NodeRole;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;

/** What the role state machine allows the listeners to serve. One writer, any number of readers. */
public final class ServingState {
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private volatile NodeRole role = NodeRole.RECOVERING;
  private volatile boolean hasLeader;
  private volatile BooleanSupplier isMysqlRunning = () -> true;

  public void setMysqlCheck(BooleanSupplier check) {
    isMysqlRunning = check;
  }

  /**
   * Returns the role for the status, the health checks and the metrics. It reflects the end of
   * MySQL at once, which the role machine notices only in its next step.
   */
  public NodeRole getReportedRole() {
    return isMysqlRunning.getAsBoolean() ? role : NodeRole.RECOVERING;
  }

  /** Returns the role. A node answers reads only while {@link NodeRole#isServing}. */
  public NodeRole getRole() {
    return role;
  }

  /**
   * Returns false once the node has had no leader for longer than a failover takes. It then closes
   * its streams, but still answers tokens that it has made visible.
   */
  public boolean hasLeader() {
    return hasLeader;
  }

  public void update(NodeRole newRole, boolean newHasLeader) {
    if (newRole != role || newHasLeader != hasLeader) {
      hasLeader = newHasLeader;
      role = newRole;
      listeners.forEach(Runnable::run);
    }
  }

  /** Runs {@code listener} after each change, on the thread that made it. It must not block. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  public void removeListener(Runnable listener) {
    listeners.remove(listener);
  }
}
