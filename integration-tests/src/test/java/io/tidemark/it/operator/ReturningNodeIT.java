package io.tidemark.it.operator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.support.CommandResult;
import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.mysql.testing.TestPorts;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.server.config.NodeSpec;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A node returns with transactions that the shard's log lacks. */
@Timeout(600)
class ReturningNodeIT {
  private static final String QUERY = "SELECT note FROM shop.orders";
  private static final String DISCARDED_NOTE = "before-the-fork";
  private static final String NEW_NOTE = "after-the-fork";

  private TestCluster cluster;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = TestCluster.start(1);
  }

  @AfterEach
  void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void neitherServesNorDeletesDiscardedWritesWhoseGtidsWereReused() throws Exception {
    forkWithoutSecondNode();
    Path directory = getDataDirectory("s0-b");

    cluster.startNode("s0-b");
    waitForDetail("the shard has discarded committed entry");
    cluster.stopNode("s0-b");

    // Without its log, only the MySQL data tells that it is of the discarded history.
    DurableFiles.deleteRecursively(directory.resolve("log"));
    Path sparseFile = directory.resolve("mysql/larger-than-the-free-space");
    try (var file = new RandomAccessFile(sparseFile.toFile(), "rw")) {
      file.setLength(directory.toFile().getTotalSpace());
    }
    Path earlierFile = Files.createDirectory(directory.resolve("mysql-preserved")).resolve("kept");
    Files.createFile(earlierFile);
    cluster.startNode("s0-b");
    waitForDetail("waiting for disk space");
    assertHasDiscardedRow(directory.resolve("mysql"));

    Files.delete(sparseFile);
    cluster.assertAllCopiesReturn(QUERY, NEW_NOTE);
    assertHasDiscardedRow(directory.resolve("mysql-preserved-2"));
    assertThat(earlierFile).exists();

    // The data of all three nodes now follows the fork, so no restart preserves any more.
    for (String nodeId : new String[] {"s0-b", "s0-c"}) {
      cluster.killNode(nodeId);
      cluster.startNode(nodeId);
      cluster.assertAllCopiesReturn(QUERY, NEW_NOTE);
    }
    assertThat(directory.resolve("mysql-preserved-3")).doesNotExist();
    assertThat(getDataDirectory("s0-c").resolve("mysql-preserved")).doesNotExist();
  }

  @Test
  void needsNoCloneAfterMaintenanceStatementWithoutPrimary() throws Exception {
    cluster.executeSql(0, "CREATE DATABASE shop", "CREATE TABLE shop.orders (note INT KEY)");
    cluster.assertAllCopiesReturn(QUERY);
    String primaryId = cluster.waitForPrimary(0).id();
    List<NodeStatus> replicas = cluster.getReplicas(0);
    NodeStatus replica = replicas.get(0);
    int logOffset = Files.readString(cluster.getLogFile(replica.id())).length();
    cluster.killNode(replicas.get(1).id());
    cluster.killNode(primaryId);
    cluster.queryRows(replica, "REPAIR TABLE shop.orders");
    cluster.killNode(replica.id());

    cluster.start();

    cluster.assertAllCopiesReturn(QUERY);
    assertThat(Files.readString(cluster.getLogFile(replica.id())).substring(logOffset))
        .doesNotContain("outside the log");
  }

  @Test
  void backupRefusesANodeThatMissedARestore() throws Exception {
    Path configFile = cluster.getLocalCluster().getDirectory().getConfigFile();
    String configOption = "--config=" + configFile;
    Path backup = cluster.getDirectory().resolve("backup");
    cluster.executeSql(0, "CREATE DATABASE shop", "CREATE TABLE shop.orders (note INT KEY)");
    Launcher.runCommand("backup", configOption, "--node-id=s0-b", "--output-dir", backup)
        .assertSuccess();
    for (int note = 1; note <= 20; note++) {
      cluster.executeSql(0, "DELETE FROM shop.orders", "INSERT shop.orders VALUES (" + note + ")");
    }
    cluster.assertAllCopiesReturn(QUERY, "20");
    // s0-b keeps running with the old Raft ports, which partitions it from the restored nodes.
    String content = Files.readString(configFile);
    for (NodeSpec node : cluster.getConfig().getNodes()) {
      content = content.replace("raft: " + node.ports().raft(), "raft: " + TestPorts.reservePort());
      if (!node.id().equals("s0-b")) {
        cluster.killNode(node.id());
        DurableFiles.deleteRecursively(node.dataDirectory());
      }
    }
    Files.writeString(configFile, content);
    Launcher.runCommand("restore", configOption, "--shard=0", "--backup-dir", backup)
        .assertSuccess();
    cluster.startNode("s0-a");
    cluster.startNode("s0-c");
    waitForRoles(NodeRole.RECOVERING, 2);
    cluster.signalNode("s0-b", "STOP");
    cluster.runCommand("force-recover", "--shard=0", "--accept-data-loss").assertSuccess();
    cluster.signalNode("s0-b", "CONT");
    waitForRoles(NodeRole.REPLICA, 1);
    cluster.executeSql(0, "INSERT shop.orders VALUES (100)");

    CommandResult result =
        Launcher.runCommand(
            "backup",
            configOption,
            "--node-id=s0-b",
            "--timeout=2s",
            "--output-dir",
            backup + "-2");

    assertThat(result.stderr()).as(result.stdout()).contains("missed a restore");
    assertThat(result.exitStatus()).isOne();
  }

  @Test
  void copyOfThePrimarysDiskSkipsNoWriteAfterAMaintenanceStatement() throws Exception {
    cluster.executeSql(0, "CREATE DATABASE shop", "CREATE TABLE shop.orders (note INT KEY)");
    cluster.assertAllCopiesReturn(QUERY);
    String uuidQuery = "SELECT @@server_uuid";
    List<String> firstUuid = cluster.queryRows(cluster.getStatus("s0-a"), uuidQuery);
    cluster.stopNode("s0-b");
    cluster.stopNode("s0-a");
    DurableFiles.deleteRecursively(getDataDirectory("s0-b"));
    copyDirectory(getDataDirectory("s0-a"), getDataDirectory("s0-b"));
    cluster.start();
    cluster.switchOver("s0-a");

    cluster.queryRows(cluster.getStatus("s0-b"), "REPAIR TABLE shop.orders");
    cluster.executeSql(0, "INSERT shop.orders VALUES (1)");

    cluster.assertAllCopiesReturn(QUERY, "1");
    // The primary can log the statement's GTID before the write, which would hide an equal UUID.
    assertThat(firstUuid)
        .isEqualTo(cluster.queryRows(cluster.getStatus("s0-a"), uuidQuery))
        .isNotEqualTo(cluster.queryRows(cluster.getStatus("s0-b"), uuidQuery));
  }

  private static void copyDirectory(Path source, Path target) throws Exception {
    Process copy = new ProcessBuilder("cp", "-a", source.toString(), target.toString()).start();
    assertThat(copy.waitFor()).isZero();
  }

  /** Leaves s0-b stopped with a discarded row, whose GTID s0-a has given to a new row. */
  private void forkWithoutSecondNode() throws Exception {
    cluster.executeSql(
        0, "CREATE DATABASE shop", "CREATE TABLE shop.orders (note VARCHAR(20) PRIMARY KEY)");
    cluster.assertAllCopiesReturn(QUERY);
    Path firstDirectory = getDataDirectory("s0-a");
    Path oldDisk = cluster.getDirectory().resolve("old-disk");
    cluster.stopNode("s0-a");
    copyDirectory(firstDirectory, oldDisk);
    cluster.startNode("s0-a");
    cluster.switchOver("s0-a");
    cluster.stopNode("s0-c");

    cluster.executeSql(0, "INSERT shop.orders VALUES ('" + DISCARDED_NOTE + "')");
    cluster.waitUntil(
        "s0-b has the row", () -> !cluster.queryRows(cluster.getStatus("s0-b"), QUERY).isEmpty());
    cluster.killNode("s0-a");
    cluster.stopNode("s0-b");

    DurableFiles.deleteRecursively(firstDirectory);
    Files.move(oldDisk, firstDirectory);
    cluster.startNode("s0-a");
    cluster.startNode("s0-c");
    waitForRoles(NodeRole.RECOVERING, 2);
    cluster.runCommand("force-recover", "--shard=0", "--accept-data-loss").assertSuccess();
    waitForRoles(NodeRole.REPLICA, 1);
    cluster.runCommand("switchover", "--shard=0", "--to=s0-a").assertSuccess();
    cluster.executeSql(0, "INSERT shop.orders VALUES ('" + NEW_NOTE + "')");
  }

  private void waitForRoles(NodeRole role, int nodeCount) throws Exception {
    cluster.waitUntil(
        nodeCount + " nodes have the role " + role,
        () ->
            Stream.of("s0-a", "s0-c").filter(id -> cluster.getStatus(id).role() == role).count()
                == nodeCount);
  }

  private void waitForDetail(String detail) throws Exception {
    cluster.waitUntil(
        "s0-b serves or reports: " + detail,
        () -> cluster.getStatus("s0-b").role().isServing() || getDetail().contains(detail));
    assertThat(cluster.getStatus("s0-b").role()).isEqualTo(NodeRole.RECOVERING);
  }

  private String getDetail() {
    return Objects.requireNonNullElse(cluster.getStatus("s0-b").detail(), "");
  }

  private Path getDataDirectory(String nodeId) {
    return cluster.getConfig().getNode(nodeId).dataDirectory();
  }

  private static void assertHasDiscardedRow(Path mysqlDirectory) throws Exception {
    String table = Files.readString(mysqlDirectory.resolve("shop/orders.ibd"), ISO_8859_1);
    assertThat(table.indexOf(DISCARDED_NOTE)).as("offset of the discarded row").isNotNegative();
  }
}
