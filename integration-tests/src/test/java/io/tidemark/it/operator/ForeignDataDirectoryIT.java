package io.tidemark.it.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.protocol.NodeStatus;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(400)
class ForeignDataDirectoryIT {
  @Test
  void nodeWithTheDirectoryOfALaterShardDoesNotDisturbItsPeers() throws Exception {
    try (TestCluster cluster = TestCluster.start(1)) {
      NodeStatus primary = cluster.waitForPrimary(0);
      String nodeId = cluster.getReplicas(0).get(0).id();
      Path directory = cluster.getConfig().getNode(nodeId).dataDirectory();
      cluster.stopNode(nodeId);
      DurableFiles.deleteRecursively(directory);
      try (TestCluster foreign = TestCluster.start(1)) {
        foreign.stopNode(nodeId);
        Files.move(foreign.getConfig().getNode(nodeId).dataDirectory(), directory);
      }

      cluster.startNode(nodeId);

      cluster.waitUntil(
          "a node asks for an operator",
          () ->
              cluster.getStatuses().stream()
                  .anyMatch(node -> String.valueOf(node.detail()).contains("directory")));
      assertThat(cluster.getStatus(nodeId).detail()).contains("another history");
      cluster.executeSql(0, "CREATE DATABASE shop");
      assertThat(cluster.waitForPrimary(0).term()).isEqualTo(primary.term());
    }
  }
}
