package io.tidemark.it.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.protocol.NodeStatus;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(400)
class InitialTimeZonesIT {
  @Test
  void emptyDiskGetsTheTimeZonesOfAShardThatStartedWithOthers() throws Exception {
    try (TestCluster cluster = TestCluster.start(1)) {
      for (NodeStatus node : cluster.getStatuses()) {
        new RepairCluster(cluster)
            .damageCopy(node.id(), "DELETE FROM mysql.time_zone_name WHERE Name = 'Asia/Tokyo'");
      }
      List<NodeStatus> replicas = cluster.getReplicas(0);
      String donorId = replicas.get(0).id();
      String emptyId = replicas.get(1).id();
      cluster.stopNode(donorId);
      cluster.startNode(donorId);
      cluster.waitUntilHealthy();

      cluster.killNode(emptyId);
      DurableFiles.deleteRecursively(cluster.getConfig().getNode(emptyId).dataDirectory());
      cluster.startNode(emptyId);
      cluster.waitUntilHealthy();

      assertThat(
              cluster.queryRows(
                  cluster.getStatus(emptyId),
                  "SELECT CONVERT_TZ('2027-01-10', 'UTC', 'Asia/Tokyo') IS NULL"))
          .containsExactly("1");
    }
  }
}
