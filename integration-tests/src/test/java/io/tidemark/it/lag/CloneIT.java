package io.tidemark.it.lag;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.protocol.NodeRole;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Tests when and how a node clones a peer, on a shard whose hosts are IPv6 literals. */
@Tag("procedures")
class CloneIT {
  private static final String CLONE_START = "recovering: cloning";

  private static TestCluster cluster;
  private List<NodeAccess> replicas;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        TestCluster.builder()
            .configure(config -> config.mapNodes(node -> node.withHosts("::1", "::1")))
            .setting("storage.clone_bytes_per_second", "16MiB")
            .setting("consensus.segment_bytes", "256KiB")
            .setting("consensus.retention_bytes", "1MiB")
            .start();
    cluster.executeSql(
        0, "CREATE DATABASE shop", "CREATE TABLE shop.notes (id SERIAL, note MEDIUMTEXT)");
    for (int rowCount = 1; rowCount <= 8; rowCount++) {
      cluster.executeSql(0, "INSERT INTO shop.notes (note) VALUES (REPEAT('x', 1 << 18))");
      cluster.assertAllCopiesReturn("SELECT COUNT(*) FROM shop.notes", Integer.toString(rowCount));
    }
    for (var status : cluster.getStatuses()) {
      NodeAccess node = new NodeAccess(cluster, status.id());
      cluster.waitUntil(
          "empty data needs a clone", () -> node.readMetric("log_first_position") > 1);
    }
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @BeforeEach
  void findReplicas() throws Exception {
    assertCopiesComplete();
    replicas =
        cluster.getReplicas(0).stream().map(node -> new NodeAccess(cluster, node.id())).toList();
  }

  @Test
  void keepsGoodDataThroughStartsThatFailForOtherReasons() throws Exception {
    NodeAccess replica = replicas.get(0);
    long expectedCloneCount = replica.countLogLines(CLONE_START);
    Set<Long> killedPids = new HashSet<>();
    cluster.waitUntil(
        "five servers were killed",
        () -> {
          killMysql(replica, killedPids);
          return killedPids.size() >= 5;
        });
    cluster.waitUntil("MySQL has ended", () -> cluster.getStatus(replica.id()).mysqlPid() == null);
    int port = cluster.getConfig().getNode(replica.id()).ports().mysql();
    long failureCount = replica.countLogLines("MySQL is stopped");
    try (ServerSocket occupant = new ServerSocket(port, 0, InetAddress.getByName("::1"))) {
      cluster.waitUntil(
          "three starts found port " + occupant.getLocalPort() + " in use",
          () -> replica.countLogLines("MySQL is stopped") > failureCount + 3);
    }
    assertCopiesComplete();
    assertThat(replica.countLogLines(CLONE_START)).isEqualTo(expectedCloneCount);
  }

  @Test
  void clonesDataOnWhichMysqlCannotStart() throws Exception {
    NodeAccess replica = replicas.get(0);
    cluster.killNode(replica.id());
    Files.write(replica.resolvePath("mysql/ibdata1"), new byte[100]);
    cluster.startNode(replica.id());
    assertCopiesComplete();
  }

  @Test
  void finishesACloneWhoseDonorStalls() throws Exception {
    NodeAccess recipient = replicas.get(0);
    NodeAccess donor = replicas.get(1);
    long expectedCloneCount = recipient.countLogLines(CLONE_START) + 1;
    restartWithoutData(List.of(recipient));
    cluster.waitUntil(
        "the copy has begun",
        () -> Files.exists(recipient.resolvePath("mysql-staging/clone/ibdata1")));
    ProcessHandle server = ProcessHandle.of(cluster.getStatus(donor.id()).mysqlPid()).orElseThrow();
    cluster.signalMysql(donor.id(), "STOP");
    try {
      cluster.waitUntil(
          "the donor stops serving",
          () -> cluster.getStatus(donor.id()).role() == NodeRole.RECOVERING);
      Thread.sleep(2000);
      assertThat(cluster.getStatus(recipient.id()).detail()).startsWith("cloning " + donor.id());
    } finally {
      cluster.signalMysql(donor.id(), "CONT");
    }
    assertCopiesComplete();
    assertThat(server.isAlive()).isTrue();
    assertThat(recipient.countLogLines(CLONE_START)).isEqualTo(expectedCloneCount);
  }

  @Test
  void clonesTwoReplicasInTurn() throws Exception {
    int firstOffset = replicas.get(0).readLog().length();
    int secondOffset = replicas.get(1).readLog().length();
    restartWithoutData(replicas);
    assertCopiesComplete();
    String logs =
        replicas.get(0).readLog().substring(firstOffset)
            + replicas.get(1).readLog().substring(secondOffset);
    assertThat(logs).contains("Waiting for the end of another clone");
    assertThat(logs.lines().filter(line -> line.contains(CLONE_START))).hasSize(2);
  }

  private static void restartWithoutData(List<NodeAccess> nodes) throws Exception {
    for (NodeAccess node : nodes) {
      cluster.killNode(node.id());
      DurableFiles.deleteRecursively(node.resolvePath("mysql"));
    }
    for (NodeAccess node : nodes) {
      cluster.startNode(node.id());
    }
  }

  private static void killMysql(NodeAccess node, Set<Long> killedPids) {
    Long pid = cluster.getStatus(node.id()).mysqlPid();
    if (pid != null && killedPids.add(pid)) {
      ProcessHandle.of(pid).ifPresent(ProcessHandle::destroyForcibly);
    }
  }

  private static void assertCopiesComplete() throws Exception {
    cluster.assertAllCopiesReturn("SELECT COUNT(*) FROM shop.notes", "8");
  }
}
