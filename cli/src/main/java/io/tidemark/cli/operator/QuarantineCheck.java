package io.tidemark.cli.operator;

import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.server.watermark.QuarantineState;
import java.util.List;

/** Tells whether a shard depends on one node for its quarantined tables. Stateless. */
public final class QuarantineCheck {
  private QuarantineCheck() {}

  /**
   * Returns whether {@code node} lacks a change that only a clone restores, even one of no table.
   */
  public static boolean needsClone(NodeStatus node) {
    return node.detail().contains(QuarantineState.CLONE_LABEL);
  }

  /** Returns whether both peers of {@code nodeId} have quarantined tables or need a clone. */
  static boolean mayBeOnlyExactCopy(List<NodeStatus> shardStatuses, String nodeId) {
    return shardStatuses.stream()
        .filter(node -> !node.id().equals(nodeId))
        .allMatch(
            node ->
                node.role() != NodeRole.PRIMARY
                    && (needsClone(node) || !node.quarantinedTables().isEmpty()));
  }
}
