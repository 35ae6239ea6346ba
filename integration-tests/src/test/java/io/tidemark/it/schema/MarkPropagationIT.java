package io.tidemark.it.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.NodeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A mark must cover each row and each copy that a difference reaches. */
@Timeout(400)
class MarkPropagationIT {
  private TestCluster cluster;
  private RepairCluster copies;
  private String replicaId;

  @BeforeEach
  void startCluster() throws Exception {
    cluster =
        TestCluster.builder()
            .setting("repair.background_percent", 0)
            .setting("storage.clone_bytes_per_second", "16MiB")
            .start();
    copies = new RepairCluster(cluster);
    cluster.executeSql(
        0,
        "CREATE DATABASE shop",
        "CREATE TABLE shop.orders (id INT PRIMARY KEY)",
        "INSERT INTO shop.orders VALUES (1), (2), (3)");
    replicaId = cluster.getReplicas(0).get(0).id();
  }

  @AfterEach
  void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void cascadeThroughAnUndecidedKeyQuarantinesTheRowsThatItReaches() throws Exception {
    String columns = " (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES %s (id) ON UPDATE CASCADE)";
    cluster.executeSql(
        0,
        "CREATE TABLE shop.invoices" + columns.formatted("orders"),
        "CREATE TABLE shop.payments" + columns.formatted("invoices"),
        "INSERT INTO shop.invoices VALUES (1), (2)",
        "INSERT INTO shop.payments VALUES (1), (2)");
    copies.damagePrimary("DELETE FROM shop.invoices WHERE id = 1");
    assertThat(copies.runCommand("check").exitStatus()).isOne();
    copies.waitUntilUndecided("shop.invoices");

    cluster.executeSql(0, "UPDATE shop.orders SET id = 7 WHERE id = 1");

    String body = "{\"token\": \"%s\", \"table\": \"%s\", \"keys\": [{\"id\": 7}]}";
    for (String table : List.of("shop.invoices", "shop.payments")) {
      assertThat(
              cluster
                  .postJson(replicaId, "/v1/read", body.formatted(copies.getToken(), table))
                  .body())
          .as(table)
          .contains("\"rows\":[null]");
    }
    copies.waitUntilUndecided("shop.invoices", "shop.payments");
    copies.repairTable("shop.invoices", copies.getPrimaryId());
    copies.repairTable("shop.payments", copies.getPrimaryId());
    copies.waitUntilEqual();
  }

  @Test
  void cloneOfThePrimaryDecidesNoUndecidedKey() throws Exception {
    NodeStatus other = cluster.getReplicas(0).get(1);
    copies.damagePrimary("DELETE FROM shop.orders WHERE id = 1");
    assertThat(copies.runCommand("check").exitStatus()).isOne();
    copies.waitUntilUndecided("shop.orders");

    startClone();
    cluster.waitUntilHealthy();
    // Only a round that includes the clone repairs this row on it.
    copies.damageCopy(replicaId, "DELETE FROM shop.orders WHERE id = 3");
    cluster.waitUntilHealthy();
    assertThat(copies.runCommand("check").exitStatus()).isOne();
    cluster.waitUntil(
        "the clone is repaired", () -> cluster.getStatus(replicaId).quarantinedTables().isEmpty());

    assertThat(cluster.queryRows(other, "SELECT id FROM shop.orders"))
        .containsExactly("1", "2", "3");
    copies.repairTable("shop.orders", other.id());
    cluster.assertAllCopiesReturn("SELECT id FROM shop.orders", "1", "2", "3");
  }

  @Test
  void cloneReceivesAQuarantineThatBeganAndEndedDuringIt() throws Exception {
    NodeStatus donor = cluster.getReplicas(0).get(1);
    startClone();

    cluster.executeSql(
        0,
        "SET div_precision_increment = 20",
        "ALTER TABLE shop.orders ADD share DECIMAL(30, 20) DEFAULT (id / 3)");
    cluster.waitUntil("the donor's quarantine ends", () -> hasLiftedQuarantine(donor.id()));

    copies.waitUntilEqual();
    assertThat(hasLiftedQuarantine(replicaId)).isTrue();
  }

  @Test
  void copiesThatNeedACloneAreNotTakenForExact() throws Exception {
    String primaryId = copies.getPrimaryId();
    List<NodeStatus> replicas = cluster.getReplicas(0);
    for (NodeStatus replica : replicas) {
      copies.damageCopy(replica.id(), "CREATE DATABASE archive");
    }
    cluster.waitUntilHealthy();
    // The locks delay the appliers' failure until there is no primary to clone.
    try (Connection first = copies.openNodeConnection(replicas.get(0).id());
        Connection second = copies.openNodeConnection(replicas.get(1).id())) {
      first.createStatement().execute("LOCK INSTANCE FOR BACKUP");
      second.createStatement().execute("LOCK INSTANCE FOR BACKUP");
      cluster.executeSql(0, "CREATE DATABASE archive");
      cluster.killNode(primaryId);
    }
    cluster.waitUntil(
        "both replicas need a clone",
        () ->
            cluster.getReplicas(0).stream()
                    .filter(node -> node.detail().contains("needs a clone"))
                    .count()
                == 2);

    assertThat(cluster.getStatus(replicaId).quarantinedTables()).isEmpty();
    assertThat(copies.runCommand("replace-node", "--node-id=" + primaryId).stderr())
        .contains("may have the only right copy");
    assertThat(
            Launcher.runCommand(
                    "backup",
                    "--config=" + cluster.getLocalCluster().getDirectory().getConfigFile(),
                    "--node-id=" + replicaId,
                    "--output-dir=" + cluster.getDirectory().resolve("backup"))
                .stderr())
        .contains("needs a clone");
  }

  private boolean hasLiftedQuarantine(String nodeId) throws IOException {
    return Files.readString(cluster.getLogFile(nodeId))
        .contains("Lifted the quarantine of [shop.orders]");
  }

  /** Gives the replica a GTID outside the log, and returns once it copies its donor's files. */
  private void startClone() throws Exception {
    try (Connection connection = copies.openNodeConnection(replicaId)) {
      connection.createStatement().execute("SET GLOBAL gtid_purged = '+" + new UUID(1, 1) + ":1'");
    }
    Path copy =
        cluster.getConfig().getNode(replicaId).dataDirectory().resolve("mysql-staging/clone");
    cluster.waitUntil("the clone starts", () -> Files.exists(copy));
  }
}
