package io.tidemark.it.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.mysql.testing.TestPorts;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.json.Json;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.admin.TopologyClient;
import io.tidemark.server.config.PrivateFiles;
import io.tidemark.server.topology.TopologyNode;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;

/** One observer through its life: the tests share a cluster, and run in order. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Timeout(600)
class ObserverIT {
  private static final String OBSERVER_ID = "s0-d";
  private static final String TABLE = "shop.orders";
  private static final List<String> VOTER_IDS = List.of("s0-a", "s0-b", "s0-c");

  private static TestCluster cluster;
  private static RepairCluster repairs;

  /** Has the client.json from before the observer. */
  private static TidemarkClient client;

  private static AdminClient admin;

  @BeforeAll
  static void addObserver() throws Exception {
    cluster =
        TestCluster.builder()
            .clientTls()
            .setting("repair.table_interval", "2s")
            .setting("consensus.segment_bytes", "256KiB")
            .setting("consensus.retention_bytes", "2MiB")
            .start();
    repairs = new RepairCluster(cluster);
    cluster.executeSql(
        0,
        "CREATE DATABASE shop",
        "CREATE TABLE shop.orders (id INT PRIMARY KEY, status VARCHAR(20))",
        "CREATE TABLE shop.padding (id INT PRIMARY KEY, body MEDIUMTEXT)",
        "INSERT INTO shop.padding VALUES (1, '')",
        "INSERT INTO shop.orders VALUES (1, 'new'), (2, 'new')");
    client = cluster.connectClient();
    exceedRetention();
    // The second command resumes the first, and adds no further observer.
    assertThat(
            cluster
                .runCommand("nodes", "add", "--shard=0", "--zone=remote", "--timeout=1ms")
                .stderr())
        .contains("node s0-d does not serve after");
    cluster.runCommand("nodes", "add", "--shard=0", "--zone=remote").assertSuccess();
    admin = new AdminClient(ClientConfig.load(cluster.getClientConfigFile()));
  }

  @AfterAll
  static void stopCluster() throws Exception {
    try (TestCluster stopped = cluster) {
      client.close();
    }
  }

  @Test
  @Order(1)
  void isSeededByCloneAndDiscovered() throws Exception {
    assertThat(Files.readString(cluster.getLogFile(OBSERVER_ID))).contains("cloning s0-");
    assertThat(readStatus(1)).isEqualTo("new");

    String json =
        Launcher.runProcess(
                Launcher.createProcessBuilder(
                    "cluster", "status", "--json", "--data-dir=" + cluster.getDirectory()))
            .assertSuccess()
            .stdout();
    assertThat(Json.MAPPER.readTree(json).at("/shards/0/nodes").findValuesAsText("is_voter"))
        .containsExactly("true", "true", "true", "false");
    assertThat(
            cluster
                .sendHttpRequest(cluster.newHttpRequest("s0-a", "/v1/topology/prometheus"))
                .body())
        .contains(OBSERVER_ID);

    // The client has the original seeds, and the primary serves only what no replica can.
    Token token = repairs.getToken();
    List<NodeStatus> replicas = cluster.getReplicas(0);
    for (NodeStatus replica : replicas) {
      cluster.signalNode(replica.id(), "STOP");
    }
    try {
      cluster.waitUntil(
          "the observer answers a read",
          () ->
              client
                  .read(token, TableName.parse(TABLE), List.of(Key.of(1)))
                  .nodeId()
                  .equals(OBSERVER_ID));
    } finally {
      for (NodeStatus replica : replicas) {
        cluster.signalNode(replica.id(), "CONT");
      }
    }
    cluster.waitUntilHealthy();
  }

  @Test
  @Order(2)
  void refusesInvalidChanges() throws Exception {
    String config = Files.readString(cluster.getLocalCluster().getDirectory().getConfigFile());

    assertThat(repairs.runCommand("nodes", "add", "--shard=1").stderr())
        .contains("--shard=1 is not in the range");
    assertThat(repairs.runCommand("nodes", "add", "--shard=0", "--zone=a b").stderr())
        .contains("a b");
    assertThat(repairs.runCommand("nodes", "remove", "s0-a").stderr()).contains("is a voter");
    assertThat(repairs.runCommand("nodes", "remove", "s0-x").stderr()).contains("no node 's0-x'");
    assertThat(repairs.runCommand("replace-node", "--node-id=" + OBSERVER_ID).stderr())
        .contains("is an observer");
    assertThat(repairs.runCommand("nodes", "promote", OBSERVER_ID, "--accept-data-loss").stderr())
        .contains("a voter still runs");
    assertThat(repairs.runCommand("switchover", "--shard=0", "--to=" + OBSERVER_ID).stderr())
        .contains(OBSERVER_ID);

    assertThat(cluster.getLocalCluster().getDirectory().getConfigFile()).hasContent(config);
    assertThat(getObserverStatus().role()).isEqualTo(NodeRole.REPLICA);
  }

  @Test
  @Order(2)
  void acceptsAServiceKeyUntilItIsRevoked() throws Exception {
    String apiKey =
        repairs
            .runCommand("keys", "create", "reader", "--table=" + TABLE)
            .assertSuccess()
            .stdout()
            .strip();
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(admin.getNode(OBSERVER_ID).httpUrl() + "/v1/status"))
            .header("Authorization", "Bearer " + apiKey);
    cluster.waitUntil(
        "the observer accepts the key", () -> cluster.sendHttpRequest(request).statusCode() == 200);

    repairs.runCommand("keys", "revoke", "reader").assertSuccess();

    cluster.waitUntil(
        "the observer refuses the key", () -> cluster.sendHttpRequest(request).statusCode() == 401);
  }

  @Test
  @Order(2)
  void liftsAQuarantineWithALoggedCauseWithoutAClone() throws Exception {
    long mysqlPid = getObserverStatus().mysqlPid();
    cluster.executeSql(
        0,
        "CREATE TABLE shop.carts (id INT PRIMARY KEY)",
        "CREATE TABLE shop.entries (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES carts (id) ON DELETE CASCADE)",
        "INSERT INTO shop.carts VALUES (1)",
        "SET transaction_isolation = 'READ-COMMITTED'",
        "XA START 'x'",
        "DELETE FROM shop.carts WHERE id = 1",
        "XA END 'x'",
        "XA PREPARE 'x'",
        "SET foreign_key_checks = 0",
        "INSERT INTO shop.entries VALUES (1)",
        "XA COMMIT 'x'");
    waitUntilObserverIsCurrent();

    waitUntilObserverIsEqual();

    assertThat(Files.readString(cluster.getLogFile(OBSERVER_ID)))
        .contains("INEXACT_TRANSACTION", "Lifted the quarantine");
    assertThat(cluster.queryRows(getObserverStatus(), "SELECT id FROM shop.entries"))
        .containsExactly("1");
    assertThat(getObserverStatus().mysqlPid()).isEqualTo(mysqlPid);
  }

  @Test
  @Order(3)
  void isNoWitnessForAWrongPrimary() throws Exception {
    // The primary and the observer lack a saved row, which both replicas have.
    repairs.damagePrimary("DELETE FROM shop.orders WHERE id = 2");
    damageObserver("DELETE FROM shop.orders WHERE id = 2");
    assertThat(repairs.runCommand("check").stdout()).contains(TABLE);
    repairs.waitUntilUndecided(TABLE);

    cluster.waitUntil(
        "the observer has quarantined the table",
        () -> getObserverStatus().quarantinedTables().contains(TABLE));
    assertThat(repairs.runCommand("check").stdout()).contains(TABLE);
    assertThat(getObserverStatus().quarantinedTables()).containsExactly(TABLE);
    Token token = repairs.getToken();

    try (TidemarkClient reader = connectToObserver(Duration.ofSeconds(3))) {
      assertThatThrownBy(() -> reader.readRow(token, TABLE, Key.of(2)))
          .isInstanceOfSatisfying(
              TidemarkException.class, error -> assertThat(error.isRetryable()).isTrue());
    }

    long mysqlPid = getObserverStatus().mysqlPid();
    repairs.repairTable(TABLE, cluster.getReplicas(0).get(0).id());
    waitUntilObserverIsEqual();
    assertThat(readStatus(2)).isEqualTo("new");
    assertThat(getObserverStatus().mysqlPid())
        .as("the voters' repair needs no clone of the observer")
        .isEqualTo(mysqlPid);
  }

  @Test
  @Order(4)
  void clonesAfterItsOwnDifference() throws Exception {
    cluster.waitUntilHealthy();
    Token token = repairs.getToken();
    damageObserver("UPDATE shop.orders SET status = 'wrong' WHERE id = 1");

    cluster.waitUntil(
        "the background comparison has requested a clone",
        () ->
            Files.readString(cluster.getLogFile(OBSERVER_ID))
                .contains("needs a clone of the primary"));

    waitUntilObserverIsEqual();
    assertThat(readStatus(1)).isEqualTo("new");
    assertThat(repairs.getToken())
        .as("the voters commit nothing for an observer's difference")
        .isEqualTo(token);
    assertThat(getDataDirectory(OBSERVER_ID).resolve("mysql-preserved"))
        .as("the observer can have been the only right copy")
        .isNotEmptyDirectory();
  }

  @Test
  @Order(5)
  void recoversFromBehindTheRetainedLog() throws Exception {
    cluster.signalNode(OBSERVER_ID, "STOP");
    try {
      exceedRetention();
      cluster.executeSql(0, "UPDATE shop.orders SET status = 'paid' WHERE id = 1");
      assertThat(repairs.runCommand("check").stdout()).contains("node s0-d was not compared");
    } finally {
      cluster.signalNode(OBSERVER_ID, "CONT");
    }

    assertThat(readStatus(1)).isEqualTo("paid");
    waitUntilObserverIsEqual();
  }

  @Test
  @Order(5)
  void pausedCloneDoesNotBlockTheCloneOfAVoter() throws Exception {
    cluster.waitUntilHealthy();
    String donorId = cluster.getReplicas(0).get(0).id();
    String voterId = cluster.getReplicas(0).get(1).id();
    for (String nodeId : List.of(voterId, OBSERVER_ID)) {
      cluster.killNode(nodeId);
      DurableFiles.deleteRecursively(getDataDirectory(nodeId).resolve("mysql"));
    }
    try (Connection donor = repairs.openNodeConnection(donorId);
        Statement statement = donor.createStatement()) {
      // MySQL would otherwise end the paused clone after a minute.
      statement.execute("SET GLOBAL net_write_timeout = 3600");
      startObserverWithSlowClone();
      String sql =
          "SELECT 1 FROM performance_schema.processlist WHERE USER = 'tidemark_clone' AND TIME > 1";
      while (!statement.executeQuery(sql).next()) {
        Thread.sleep(100);
      }
    }
    cluster.signalNode(OBSERVER_ID, "STOP");
    cluster.signalMysql(OBSERVER_ID, "STOP");

    try {
      cluster.startNode(voterId);
      cluster.waitUntil("the voter serves", () -> cluster.getStatus(voterId).role().isServing());
      assertThat(Files.readString(cluster.getLogFile(voterId))).contains("cloning " + donorId);
    } finally {
      cluster.killNode(OBSERVER_ID);
      cluster.startNode(OBSERVER_ID);
    }
    waitUntilObserverIsEqual();
  }

  @Test
  @Order(6)
  void continuesTheShardAsAFork() throws Exception {
    int port = TestPorts.reserveRange(5);
    cluster.runCommand("nodes", "add", "--shard=0", "--base-port=" + port).assertSuccess();
    admin = new AdminClient(ClientConfig.load(cluster.getClientConfigFile()));
    Token kept = repairs.getToken();
    assertThat(readStatus(1)).isEqualTo("paid");
    cluster.killNode(OBSERVER_ID);
    cluster.executeSql(0, "INSERT INTO shop.orders VALUES (3, 'lost')");
    Token lost = repairs.getToken();
    cluster.waitUntil(
        "s0-e has the write", () -> admin.fetchStatus("s0-e").durablePosition() == lost.position());
    for (String voterId : VOTER_IDS) {
      cluster.signalNode(voterId, "STOP");
    }
    assertThat(repairs.runCommand("nodes", "promote", "s0-e").stderr())
        .contains("a voter still runs");
    for (String voterId : VOTER_IDS) {
      cluster.killNode(voterId);
    }
    cluster.startNode(OBSERVER_ID);
    cluster.waitUntil("the observer runs", () -> getObserverStatus().role() != NodeRole.DOWN);

    assertThat(repairs.runCommand("nodes", "promote", OBSERVER_ID, "--accept-data-loss").stderr())
        .contains("observer s0-e has later writes");
    assertRefusesLogWithoutData("s0-e");
    assertThat(repairs.runCommand("nodes", "promote", OBSERVER_ID).stderr())
        .contains("--accept-data-loss");
    assertThat(
            cluster
                .runCommand("nodes", "promote", OBSERVER_ID, "--accept-data-loss", "--timeout=1ms")
                .stderr())
        .contains("has no primary yet");
    cluster.runCommand("nodes", "promote", OBSERVER_ID, "--accept-data-loss").assertSuccess();

    admin = new AdminClient(ClientConfig.load(cluster.getClientConfigFile()));
    try (Connection connection = cluster.openConnection(admin.getPrimary(0).mysqlAddress())) {
      connection.createStatement().execute("INSERT INTO shop.orders VALUES (4, 'forked')");
    }
    try (Subscription subscription =
        client.subscribe(SubscriptionRequest.builder().table(TABLE).from(kept).build())) {
      ChangeEvent event = subscription.poll(TestCluster.TIMEOUT).get(0);
      assertThat(event.key()).isEqualTo(Key.of(4));
      assertThat(event.token().historyId()).isNotEqualTo(kept.historyId());
      assertThat(client.readRow(event.token(), TABLE, Key.of(1)).getString("status"))
          .isEqualTo("paid");
    }
    assertThatThrownBy(() -> client.readRow(lost, TABLE, Key.of(3)))
        .isInstanceOfSatisfying(
            TidemarkException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.INVALID_TOKEN));
    cluster.waitUntil(
        "the topology lists only s0-e as an observer",
        () -> listObserverIds().equals(List.of("s0-e")));
  }

  @Test
  @Order(7)
  void stopsWithDiscardedWritesAndKeepsThemAfterItsRemoval() throws Exception {
    cluster.startNode("s0-e");
    cluster.waitUntil(
        "s0-e has stopped",
        () ->
            admin.fetchStatus("s0-e").detail().contains("the shard has discarded committed entry"));
    assertThat(admin.fetchStatus("s0-e").role()).isEqualTo(NodeRole.RECOVERING);

    for (String voterId : VOTER_IDS) {
      cluster.killNode(voterId);
    }
    assertThat(repairs.runCommand("nodes", "promote", "s0-e").stderr())
        .contains("observer s0-e has diverged");
    for (String voterId : VOTER_IDS) {
      cluster.startNode(voterId);
    }
    cluster.waitUntil("the shard has a primary", () -> admin.findPrimary(0).isPresent());

    cluster.runCommand("nodes", "remove", "s0-e").assertSuccess();

    cluster.waitUntil("the topology has no observer", () -> listObserverIds().isEmpty());
    assertThat(cluster.getLocalCluster().findProcess("s0-e")).isEmpty();
    assertThat(cluster.getDirectory().resolve("data"))
        .isDirectoryContaining("glob:**/s0-e.removed-*");
  }

  private static void startObserverWithSlowClone() throws Exception {
    Path configFile = cluster.getLocalCluster().getDirectory().getConfigFile();
    String text = Files.readString(configFile);
    PrivateFiles.write(
        configFile,
        text.replace("\nsettings:\n", "\nsettings:\n  storage: {clone_bytes_per_second: 1MiB}\n"));
    cluster.startNode(OBSERVER_ID);
    cluster.waitUntil("the observer runs", () -> getObserverStatus().role() != NodeRole.DOWN);
    PrivateFiles.write(configFile, text);
  }

  /** An observer has that state until the end of its first clone. Leaves it stopped. */
  private static void assertRefusesLogWithoutData(String observerId) throws Exception {
    Path mysqlDirectory = getDataDirectory(observerId).resolve("mysql");
    cluster.killNode(observerId);
    Path savedDirectory = Files.move(mysqlDirectory, cluster.getDirectory().resolve("saved"));
    cluster.startNode(observerId);
    cluster.waitUntil(
        observerId + " runs", () -> admin.fetchStatus(observerId).role() != NodeRole.DOWN);

    assertThat(repairs.runCommand("nodes", "promote", observerId).stderr())
        .contains("observer " + observerId + " has no complete copy");
    assertThat(repairs.runCommand("nodes", "promote", OBSERVER_ID).stderr())
        .as("its later log does not prevent the promotion of a complete copy")
        .contains("--accept-data-loss");

    cluster.killNode(observerId);
    DurableFiles.deleteRecursively(mysqlDirectory);
    Files.move(savedDirectory, mysqlDirectory);
  }

  private static Path getDataDirectory(String nodeId) {
    return cluster.getDirectory().resolve("data").resolve(nodeId);
  }

  private static List<String> listObserverIds() throws InterruptedException {
    return new TopologyClient(admin)
        .fetchTopology().orElseThrow().shards().get(0).observers().stream()
            .map(TopologyNode::id)
            .toList();
  }

  private static NodeStatus getObserverStatus() {
    return admin.fetchStatus(OBSERVER_ID);
  }

  /** Writes until every voter has deleted the log up to the current position. */
  private static void exceedRetention() throws Exception {
    long position = repairs.getToken().position();
    for (String voterId : VOTER_IDS) {
      while (cluster.readMetric(voterId, "tidemark_log_first_position") <= position + 1) {
        cluster.executeSql(0, "UPDATE shop.padding SET body = CONCAT(UUID(), REPEAT('x', 100000))");
        Thread.sleep(50);
      }
    }
  }

  /** Returns the order's status from the observer, with a token that covers all commits. */
  private static String readStatus(int orderId) throws Exception {
    Token token = waitUntilObserverIsCurrent();
    try (TidemarkClient reader = connectToObserver(TestCluster.TIMEOUT)) {
      return reader.readRow(token, TABLE, Key.of(orderId)).getString("status");
    }
  }

  private static TidemarkClient connectToObserver(Duration requestTimeout) {
    var shard = new ClientConfig.Shard(0, List.of(admin.getNode(OBSERVER_ID)));
    return TidemarkClient.connect(
        new ClientConfig(
                admin.getConfig().apiKey(),
                null,
                null,
                admin.getConfig().caCertificate(),
                List.of(shard),
                List.of())
            .withFixedAddresses(),
        ClientOptions.DEFAULTS.withRequestTimeout(requestTimeout));
  }

  private static Token waitUntilObserverIsCurrent() throws Exception {
    Token token = repairs.getToken();
    cluster.waitUntil(
        "the observer has applied the log",
        () -> {
          NodeStatus status = getObserverStatus();
          return status.role().isServing()
              && Objects.requireNonNullElse(status.visiblePosition(), -1L) >= token.position();
        });
    return token;
  }

  private static void damageObserver(String sql) throws Exception {
    waitUntilObserverIsCurrent();
    repairs.damageCopy(getObserverStatus(), sql);
  }

  private static void waitUntilObserverIsEqual() throws Exception {
    cluster.waitUntil(
        "the observer serves without a quarantine",
        () -> {
          NodeStatus status = getObserverStatus();
          return status.role().isServing()
              && status.quarantinedTables().isEmpty()
              && !status.needsClone();
        });
    repairs.waitUntilEqual();
  }
}
