package io.tidemark.server.repair;

import io.tidemark.protocol.row.TableName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The marks of the primary and of the replicas that can be repaired now. Immutable.
 *
 * @param replicaIds the replicas that respond and await no clone
 */
record ShardMarks(
    List<String> replicaIds, Map<TableName, Map<String, MarkRequest.Mark>> marksByTable) {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardMarks.class);

  static ShardMarks readMarks(ShardCopies shard) throws CopyException, InterruptedException {
    ShardMarks result = new ShardMarks(new ArrayList<>(), new HashMap<>());
    String primaryId = shard.context().getNodeId();
    result.addMarks(primaryId, shard.readMarks(primaryId));
    for (String replicaId : shard.context().listReplicaIds()) {
      try {
        MarkRequest.Marks marks = shard.readMarks(replicaId);
        if (!marks.awaitsClone()) {
          result.replicaIds.add(replicaId);
          result.addMarks(replicaId, marks);
        }
      } catch (CopyException e) {
        LOGGER.debug("Cannot read the marks of {}", e.getMessage());
      }
    }
    return result;
  }

  Set<TableName> listTables() {
    return marksByTable.keySet();
  }

  Map<String, MarkRequest.Mark> getMarksByNode(TableName table) {
    return marksByTable.getOrDefault(table, Map.of());
  }

  private void addMarks(String nodeId, MarkRequest.Marks marks) {
    for (MarkRequest.Mark mark : marks.marks()) {
      marksByTable.computeIfAbsent(mark.table(), table -> new HashMap<>()).put(nodeId, mark);
    }
  }
}
