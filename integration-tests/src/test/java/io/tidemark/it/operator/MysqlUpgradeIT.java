package io.tidemark.it.operator;

import static io.tidemark.mysql.control.MysqlInstallation.HOME_VARIABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.mysql.control.MysqlLocator;
import io.tidemark.mysql.control.MysqlVersion;
import io.tidemark.protocol.NodeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Starts each cluster on MySQL 8.4, whichever series the other tests use. */
@Tag("procedures")
class MysqlUpgradeIT {
  private static final String OLD_SERIES = "8.4";
  private static final String NEW_SERIES = "9.3";
  private static final String SERIES_QUERY = "SELECT SUBSTRING_INDEX(VERSION(), '.', 2)";

  private TestCluster cluster;

  @BeforeEach
  void startOldCluster() throws Exception {
    cluster =
        TestCluster.builder()
            .setting("consensus.segment_bytes", "1MiB")
            .setting("consensus.retention_bytes", "32MiB")
            .create();
    configureSeries(OLD_SERIES);
    cluster.start();
    clearConfiguredSeries();
    cluster.executeSql(0, "CREATE DATABASE shop");
  }

  @AfterEach
  void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void keepsItsSeriesAndAllRowsWithoutConfiguration() throws Exception {
    cluster.getLocalCluster().stop();
    deleteData("s0-b");
    cluster.start();
    cluster.assertAllCopiesReturn(SERIES_QUERY, OLD_SERIES);

    Path script = Path.of(getClass().getResource("in_place_rebuild_loses_rows.sql").toURI());
    cluster.executeSql(0, Files.readString(script).strip().split(";"));
    for (int number = 1; number <= 3; number++) {
      cluster.assertAllCopiesReturn(
          "SELECT COUNT(*) FROM in_place_rebuild_loses_rows.documents_" + number, "10000");
    }
    String version = cluster.queryRows(cluster.getStatus("s0-b"), "SELECT VERSION()").get(0);
    assertThat(readLog("s0-b").contains("ALGORITHM=INSTANT"))
        .isEqualTo(MysqlVersion.parse(version).hasInPlaceRebuildBug());

    assertAppliesStatementThatCannotCopy();

    // The script's rows exceed the retention, so an upgraded empty node must clone an older peer.
    String replicaId = cluster.getReplicas(0).get(0).id();
    cluster.stopNode(replicaId);
    deleteData(replicaId);
    startUpgraded(replicaId);
    assertThat(readLog(replicaId)).contains("cloning");
    cluster.assertAllCopiesReturn(
        "SELECT COUNT(*) FROM in_place_rebuild_loses_rows.documents_1", "10000");

    assertRepairsValuesThatOnlyACopyComputes(replicaId);
  }

  @Test
  void upgradesThroughRollingRestartUnderLoad() throws Exception {
    cluster.executeSql(
        0,
        "CREATE TABLE shop.items (id INT PRIMARY KEY)",
        "XA START 'x'",
        "INSERT INTO shop.items VALUES (1)",
        "XA END 'x'",
        "XA PREPARE 'x'");
    try (ReadBackLoad load = new ReadBackLoad(cluster, "counters")) {
      ProcessBuilder restart =
          Launcher.createProcessBuilder(
              "rolling-restart", "--client-config", cluster.getClientConfigFile());
      restart
          .environment()
          .put(
              HOME_VARIABLE, Launcher.runCommand("install-mysql").assertSuccess().stdout().strip());
      Launcher.runProcess(restart).assertSuccess();
      load.waitForProgress();
    }
    cluster.assertAllCopiesReturn(SERIES_QUERY, NEW_SERIES);
    for (NodeStatus node : cluster.getStatuses()) {
      assertThat(readLog(node.id())).doesNotContain("cloning");
    }

    cluster.executeSql(
        0,
        "XA COMMIT 'x'",
        "ALTER TABLE shop.items ADD embedding VECTOR(2)",
        "UPDATE shop.items SET embedding = TO_VECTOR('[1, -2]')");
    cluster.assertAllCopiesReturn(
        "SELECT TO_BASE64(CAST(embedding AS BINARY)) FROM shop.items", "AACAPwAAAMA=");
    assertThat(
            cluster
                .runCommand("tail", "--from", "earliest", "--table", "shop.items", "--limit", 5)
                .assertSuccess()
                .stdout())
        .contains("\"embedding\":\"AACAPwAAAMA=\"");
  }

  @Test
  void keepsOlderServersFromNewerDataAcrossFailovers() throws Exception {
    String oldPrimaryId = cluster.waitForPrimary(0).id();
    String firstId = cluster.getReplicas(0).get(0).id();
    String secondId = cluster.getReplicas(0).get(1).id();
    try (ReadBackLoad load = new ReadBackLoad(cluster, "counters")) {
      cluster.stopNode(firstId);
      startUpgraded(firstId);
      assertThat(cluster.runCommand("switchover", "--shard", 0, "--to", firstId).stderr())
          .contains("newer MySQL series");

      // Only the upgraded node has the last entries, so it wins the election.
      cluster.signalNode(secondId, "STOP");
      load.waitForProgress();
      cluster.killNode(secondId);
      cluster.killNode(oldPrimaryId);
      cluster.startNode(secondId);
      assertThat(cluster.waitForPrimary(0).id()).isEqualTo(secondId);
      startUpgraded(oldPrimaryId);

      cluster.switchOver(firstId);
      cluster.executeSql(0, "CREATE TABLE shop.vectors (embedding VECTOR(2))");
      waitForUpgradeRequest(secondId);
      cluster.stopNode(secondId);
      cluster.startNode(secondId);
      waitForUpgradeRequest(secondId);
      assertThat(readLog(secondId)).doesNotContain("cloning", "applier stopped");
      load.waitForProgress();

      cluster.stopNode(secondId);
      deleteData(secondId);
      cluster.start();
      load.waitForProgress();
    }
    cluster.assertAllCopiesReturn(SERIES_QUERY, NEW_SERIES);
  }

  @Test
  void refusedUpgradeKeepsTheData() throws Exception {
    // The parameter's name is a reserved word of the new series.
    cluster.executeSql(0, "CREATE FUNCTION shop.echo(library INT) RETURNS INT RETURN library");
    cluster.assertAllCopiesReturn("SELECT shop.echo(7)", "7");
    String nodeId = cluster.getReplicas(0).get(0).id();
    cluster.stopNode(nodeId);
    configureSeries(NEW_SERIES);

    cluster.startNode(nodeId);

    cluster.waitUntil(
        "more starts have failed than bad data needs for a clone",
        () -> readLog(nodeId).lines().filter(line -> line.contains("start failed")).count() > 3);
    assertThat(readLog(nodeId)).doesNotContainIgnoringCase("cloning");
    cluster.stopNode(nodeId);
    clearConfiguredSeries();
    cluster.start();
    cluster.assertAllCopiesReturn("SELECT shop.echo(7)", "7");
  }

  @Test
  void clonesDamagedDataOfTheOlderSeries() throws Exception {
    String nodeId = cluster.getReplicas(0).get(0).id();
    cluster.stopNode(nodeId);
    Path dataDirectory = cluster.getConfig().getNode(nodeId).dataDirectory();
    Files.write(dataDirectory.resolve("mysql/ibdata1"), new byte[0]);

    startUpgraded(nodeId);

    assertThat(readLog(nodeId)).contains("cloning");
    cluster.assertAllCopiesReturn("SHOW DATABASES LIKE 'shop'", "shop");
  }

  private void assertAppliesStatementThatCannotCopy() throws Exception {
    List<String> nodes = cluster.describeNodes();
    cluster.executeSql(
        0,
        "USE shop",
        "CREATE TABLE parent (id INT PRIMARY KEY)",
        "CREATE TABLE child (id INT, FOREIGN KEY (id) REFERENCES parent (id) ON DELETE CASCADE)",
        "SET old_alter_table = OFF",
        "ALTER TABLE child MODIFY id INT NOT NULL",
        "ALTER TABLE parent RENAME COLUMN id TO number",
        "INSERT INTO parent VALUES (7)");
    cluster.assertAllCopiesReturn("SELECT number FROM shop.parent", "7");
    assertThat(cluster.describeNodes()).isEqualTo(nodes);
  }

  private void assertRepairsValuesThatOnlyACopyComputes(String upgradedId) throws Exception {
    cluster.executeSql(
        0,
        "CREATE TABLE shop.payments (id INT PRIMARY KEY, time TIMESTAMP,"
            + " day DATE AS (DATE(time)) STORED)",
        "SET time_zone = '+05:00'",
        "INSERT INTO shop.payments (id, time) VALUES (1, '2027-01-02 02:00:00')");
    String query = "SELECT day FROM shop.payments";
    for (String sql : List.of("DO 0", "ALTER TABLE shop.payments ADD note INT")) {
      cluster.executeSql(0, "SET time_zone = '+00:00'", sql);
      cluster.assertAllCopiesReturn("SELECT 1", "1");
      cluster.waitUntil(
          "no table is quarantined",
          () -> cluster.getStatus(upgradedId).quarantinedTables().isEmpty());
      assertThat(cluster.queryRows(cluster.getStatus(upgradedId), query))
          .isEqualTo(cluster.queryRows(cluster.waitForPrimary(0), query));
    }
  }

  private void waitForUpgradeRequest(String nodeId) throws Exception {
    cluster.waitUntil(
        nodeId + " asks for an upgrade",
        () -> String.valueOf(cluster.getStatus(nodeId).detail()).contains("needs an upgrade"));
  }

  private void startUpgraded(String nodeId) throws Exception {
    configureSeries(NEW_SERIES);
    cluster.start();
    clearConfiguredSeries();
    assertThat(cluster.queryRows(cluster.getStatus(nodeId), SERIES_QUERY))
        .containsExactly(NEW_SERIES);
    Path mysqlDirectory = cluster.getConfig().getNode(nodeId).dataDirectory().resolve("mysql");
    cluster.waitUntil(
        "the data has the new series",
        () ->
            MysqlVersion.readDataVersion(mysqlDirectory)
                .orElseThrow()
                .getSeries()
                .equals(NEW_SERIES));
  }

  private void configureSeries(String series) throws Exception {
    Path home =
        MysqlLocator.SYSTEM.locateSeries(MysqlVersion.parse(series + ".0")).getHomeDirectory();
    cluster.getLocalCluster().setNodeEnvironment(Map.of(HOME_VARIABLE, home.toString()));
  }

  private void clearConfiguredSeries() {
    cluster.getLocalCluster().setNodeEnvironment(Map.of(HOME_VARIABLE, ""));
  }

  private void deleteData(String nodeId) throws Exception {
    DurableFiles.deleteRecursively(cluster.getConfig().getNode(nodeId).dataDirectory());
  }

  private String readLog(String nodeId) throws IOException {
    return Files.readString(cluster.getLogFile(nodeId));
  }
}
