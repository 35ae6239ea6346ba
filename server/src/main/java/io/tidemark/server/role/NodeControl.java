package io.tidemark.server.role;

import io.tidemark.protocol.NodeStatus;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The operator's view of one node. Thread-safe; no method blocks. */
public interface NodeControl {
  NodeStatus getStatus();

  /**
   * Moves the primary role from this node to {@code targetNodeId}, or to the most current replica
   * if that is null. Completes with the new primary's id once it accepts writes, or fails with a
   * {@link io.tidemark.protocol.TidemarkException}.
   */
  CompletableFuture<String> switchOver(@Nullable String targetNodeId);

  /**
   * Like {@link #switchOver}, but also to a replica that has more quarantined tables than this
   * node.
   */
  CompletableFuture<String> forceSwitchover(String targetNodeId);

  /** Ends recovery without a report from every peer. This can lose acknowledged writes. */
  void forceRecover();
}
