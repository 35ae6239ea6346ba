package io.tidemark.it.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.protocol.NodeStatus;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code config}, {@code check-config} and the versions in the status, on one shared cluster. */
@Timeout(600)
class ConfigCommandsIT {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start(1);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void nodeRunsItsShardsValuesAfterARestartAlsoWithAnEmptyDisk() throws Exception {
    cluster.runCommand("config", "set", "innodb-io-capacity=700", "--shard=0").assertSuccess();
    String output =
        cluster
            .runCommand("config", "set", "innodb_io_capacity=600", "consensus.retention_age=3d")
            .assertSuccess()
            .stdout();
    assertThat(output)
        .containsPattern("s0-a +consensus.retention_age +7d +3d")
        .containsPattern("s0-c +mysql_options.innodb_io_capacity +\\(default\\) +700")
        .contains("need a restart: 3");

    for (boolean erasesDisk : new boolean[] {false, true}) {
      String nodeId = cluster.getReplicas(0).get(0).id();
      cluster.stopNode(nodeId);
      if (erasesDisk) {
        DurableFiles.deleteRecursively(cluster.getConfig().getNode(nodeId).dataDirectory());
      }
      cluster.startNode(nodeId);
      cluster.waitUntilHealthy();
      assertThat(cluster.queryRows(cluster.getStatus(nodeId), "SELECT @@innodb_io_capacity"))
          .containsExactly("700");
      assertThat(cluster.runCommand("config", "diff").assertSuccess().stdout())
          .contains("need a restart")
          .doesNotContain(nodeId);
    }

    assertThat(cluster.runCommand("config", "unset", "innodb_io_capacity", "--shard=0").stdout())
        .containsPattern("innodb_io_capacity +700 +600");
  }

  @ParameterizedTest
  @CsvSource({
    "innodb_io_capcity=5, unknown variable 'innodb_io_capcity=5'",
    "consensus.retention_age=3, consensus.retention_age: expected a duration",
    "binlog_format=MIXED, controlled by Tidemark",
    "--shard=9, shard 9"
  })
  void invalidChangeChangesNothing(String argument, String problem) throws Exception {
    var result = cluster.runCommand("config", "set", "max_connections=777", argument);

    assertThat(result.stderr()).contains(problem);
    assertThat(cluster.runCommand("config", "list").assertSuccess().stdout()).doesNotContain("777");
  }

  @Test
  void checkConfigRefusesAMisspelledMysqlOption() throws Exception {
    Path file = cluster.getLocalCluster().getDirectory().getConfigFile();
    Launcher.runCommand("check-config", "--config", file).assertSuccess();
    Path edited =
        Files.writeString(
            file.resolveSibling("edited.yaml"),
            Files.readString(file)
                .replace("mysql_options:\n", "mysql_options:\n  innodb_io_capcity: 5\n"));

    assertThat(Launcher.runCommand("check-config", "--config", edited).stderr())
        .contains("edited.yaml:", "unknown variable 'innodb_io_capcity=5'");
  }

  @Test
  void statusAndMetricsHaveBothVersions() throws Exception {
    NodeStatus primary = cluster.waitForPrimary(0);

    assertThat(cluster.queryRows(primary, "SELECT @@version").get(0))
        .startsWith(primary.mysqlVersion());
    assertThat(Launcher.runCommand("--version").stdout()).contains(primary.version());
    assertThat(cluster.runCommand("status").stdout())
        .contains(primary.version(), primary.mysqlVersion());
    assertThat(cluster.sendHttpRequest(cluster.newHttpRequest(primary.id(), "/metrics")).body())
        .contains(
            "tidemark_node_version{version=\"%s\"} 1".formatted(primary.version()),
            "tidemark_mysql_version{version=\"%s\"} 1".formatted(primary.mysqlVersion()));
  }
}
