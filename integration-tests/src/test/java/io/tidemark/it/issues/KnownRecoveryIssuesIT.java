package io.tidemark.it.issues;

import static io.tidemark.it.support.TestSetup.runSetup;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.NodeStatus;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Shows the known issues of failovers and restarts, each on a cluster of its own. */
@Timeout(value = 400, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KnownRecoveryIssuesIT {
  private TestCluster cluster;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = runSetup(() -> TestCluster.builder().setting("repair.background_percent", 0).start());
  }

  @AfterEach
  void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  @ExpectedToFail(
      value = "A confirmed change that MySQL did not log is lost with the primary",
      withExceptions = AssertionError.class)
  void unloggedChangeSurvivesTheLossOfThePrimary() throws Exception {
    String query = "SELECT status FROM replace_cascades_to_expression_warning.orders";
    List<String> statuses =
        runSetup(
            () -> {
              DefectScripts.runScript(cluster, "replace_cascades_to_expression_warning");
              NodeStatus primary = cluster.waitForPrimary(0);
              assertThat(cluster.queryRows(primary, query)).containsExactly("paid");
              cluster.killNode(primary.id());
              return cluster.queryRows(cluster.waitForPrimary(0), query);
            });

    assertThat(statuses).containsExactly("paid");
  }

  @Test
  @ExpectedToFail(
      value = "The capture refuses DDL above 8 MiB by ending its term",
      withExceptions = AssertionError.class)
  void oversizedDdlCausesNoFailover() throws Exception {
    NodeStatus primary = runSetup(() -> cluster.waitForPrimary(0));
    NodeStatus nextPrimary =
        runSetup(
            () -> {
              try (Connection connection = cluster.openPrimaryConnection(0);
                  Statement statement = connection.createStatement()) {
                var unused =
                    catchThrowable(
                        () ->
                            statement.execute(
                                "CREATE /* " + "x".repeat(9 << 20) + " */ DATABASE shop"));
              }
              cluster.executeSql(0, "CREATE DATABASE IF NOT EXISTS shop");
              return cluster.waitForPrimary(0);
            });

    assertThat(nextPrimary.term()).isEqualTo(primary.term());
  }
}
