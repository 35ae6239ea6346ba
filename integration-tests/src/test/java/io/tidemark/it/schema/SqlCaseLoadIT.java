package io.tidemark.it.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.support.HttpEventStream;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.HostPort;
import io.tidemark.protocol.NodeStatus;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The SQL cases, repeated without waiting for repairs, disturb no other user of the shard. */
@Timeout(900)
class SqlCaseLoadIT {
  @Test
  void termAndOtherConnectionsSurviveRepeatedCases() throws Exception {
    try (TestCluster cluster = TestCluster.start(1)) {
      runAndVerifyRounds(cluster, 2);
    }
  }

  /** Runs the load, and checks the nodes, their idle connections and a consumer of each. */
  static SqlCaseLoad.Result runAndVerifyRounds(TestCluster cluster, int roundCount)
      throws Exception {
    List<String> nodes = cluster.describeNodes();
    List<Connection> connections = new ArrayList<>();
    List<HttpEventStream> streams = new ArrayList<>();
    for (NodeStatus node : cluster.getStatuses()) {
      connections.add(cluster.openConnection(node.mysqlAddress()));
      streams.add(HttpEventStream.open(cluster, node.id(), "table=" + SqlCaseLoad.TABLE));
    }

    SqlCaseLoad.Result result =
        SqlCaseLoad.forCluster(cluster)
            .runRounds(roundCount, HostPort.parse(cluster.getReplicas(0).get(0).mysqlAddress()));

    for (HttpEventStream stream : streams) {
      try (stream) {
        for (long count = 0; count < result.latenciesMs().getTotalCount(); ) {
          count += stream.readEvent().get("op").asText().equals("c") ? 1 : 0;
        }
      }
    }
    String query = "SELECT COUNT(*) FROM " + SqlCaseLoad.TABLE;
    cluster.assertAllCopiesReturn(
        query, cluster.queryRows(cluster.waitForPrimary(0), query).get(0));
    cluster.waitUntil(
        "no table is quarantined",
        () -> cluster.getStatuses().stream().allMatch(node -> node.quarantinedTables().isEmpty()));
    assertThat(cluster.describeNodes()).as("no failover, restart or clone").isEqualTo(nodes);
    for (Connection connection : connections) {
      try (connection) {
        assertThat(connection.isValid(0)).as("an idle connection is open").isTrue();
      }
    }
    return result;
  }
}
