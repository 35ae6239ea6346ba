package io.tidemark.it.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.json.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * {@code config}, {@code check-config}, {@code schema diff} and monitoring, on one shared cluster.
 */
@Timeout(600)
class ConfigCommandsIT {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start(2);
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
        .containsPattern("s1-c +mysql_options.innodb_io_capacity +\\(default\\) +600")
        .contains("need a restart: 6");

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
  void concurrentChangeIsEitherAppliedOrRefused() throws Exception {
    List<String> keys = List.of("table_open_cache", "thread_cache_size");
    var commands =
        keys.stream()
            .map(key -> new FutureTask<>(() -> cluster.runCommand("config", "set", key + "=500")))
            .toList();
    commands.forEach(command -> new Thread(command).start());

    for (int index = 0; index < keys.size(); index++) {
      var result = commands.get(index).get();
      commands.get(1 - index).get();
      String listed = cluster.runCommand("config", "list").assertSuccess().stdout();
      assertThat(listed.contains(keys.get(index))).isEqualTo(result.exitStatus() == 0);
      assertThat(result.stderr().contains("a concurrent command"))
          .isEqualTo(result.exitStatus() != 0);
    }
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

  @Test
  void dashboardUsesOnlyMetricsThatAPrimaryExports() throws Exception {
    Path file = Launcher.PROJECT_DIRECTORY.resolve("deploy/grafana/dashboard.json");
    List<String> expressions = Json.MAPPER.readTree(file.toFile()).findValuesAsText("expr");
    String primaryId = cluster.waitForPrimary(0).id();
    String metrics = cluster.sendHttpRequest(cluster.newHttpRequest(primaryId, "/metrics")).body();

    assertThat(
            Pattern.compile("\\w+(?=\\{)")
                .matcher(expressions.toString())
                .results()
                .map(MatchResult::group))
        .hasSizeGreaterThanOrEqualTo(expressions.size())
        .allMatch(name -> Pattern.compile("(?m)^" + name + "[ {]").matcher(metrics).find());
  }

  @Test
  void schemaDiffNamesOnlyTheDefinitionsThatDiffer() throws Exception {
    for (int shard = 0; shard < 2; shard++) {
      cluster.executeSql(
          shard,
          "CREATE DATABASE shop",
          "CREATE TABLE shop.`or``ders` (id INT AUTO_INCREMENT PRIMARY KEY, total INT)",
          "INSERT INTO shop.`or``ders` VALUES (%d, 1)".formatted(10 + shard),
          "CREATE VIEW shop.totals AS SELECT total FROM shop.`or``ders`",
          "CREATE PROCEDURE shop.ping() SELECT 1",
          "CREATE EVENT shop.daily ON SCHEDULE EVERY 1 DAY STARTS '2037-01-0%d' DO SELECT 1"
              .formatted(1 + shard));
    }
    assertThat(cluster.runCommand("schema", "diff").assertSuccess().stdout())
        .contains("same 5 definitions");

    cluster.executeSql(
        1,
        "ALTER TABLE shop.`or``ders` ADD note INT",
        "CREATE TRIGGER shop.audit BEFORE INSERT ON shop.`or``ders` FOR EACH ROW SET NEW.total = 0");

    var result = cluster.runCommand("schema", "diff");
    assertThat(result.stderr()).contains("definitions differ");
    assertThat(result.stdout())
        .contains(
            "TABLE `shop`.`or``ders` on shards 1 (+) differs from shards 0 (-):\n+   `note` int",
            "TRIGGER `shop`.`audit`")
        .doesNotContain("VIEW", "`id`");
  }
}
