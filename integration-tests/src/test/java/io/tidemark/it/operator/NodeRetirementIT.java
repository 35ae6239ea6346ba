package io.tidemark.it.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.support.Polling;
import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.NodeStatus;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Commands that stop or replace nodes keep the copies that their shard depends on. */
@Tag("procedures")
@Timeout(600)
class NodeRetirementIT {
  private static final Duration RESTART_TIMEOUT = Duration.ofMinutes(5);

  @Test
  void restartsNoPrimaryWithAnInexactXaTransaction() throws Exception {
    try (TestCluster cluster =
        TestCluster.builder().setting("role.handover_timeout", "1s").start()) {
      cluster.executeSql(
          0,
          "CREATE DATABASE shop",
          "CREATE TABLE shop.orders (id INT PRIMARY KEY)",
          "CREATE TABLE shop.items (id INT PRIMARY KEY, order_id INT,"
              + " FOREIGN KEY (order_id) REFERENCES shop.orders (id) ON DELETE CASCADE)",
          "INSERT INTO shop.orders VALUES (1), (2), (3)",
          "INSERT INTO shop.items VALUES (1, 1), (2, 2)",
          "XA START 'refund'",
          "DELETE FROM shop.orders WHERE id = 1",
          "XA END 'refund'",
          "XA PREPARE 'refund'");
      cluster.executeSql(0, "SET foreign_key_checks = 0", "INSERT INTO shop.items VALUES (3, 3)");
      NodeStatus primary = cluster.waitForPrimary(0);

      Path outputFile = cluster.getDirectory().resolve("restart.log");
      Process restart =
          Launcher.createProcessBuilder(
                  "rolling-restart", "--client-config", cluster.getClientConfigFile())
              .redirectErrorStream(true)
              .redirectOutput(outputFile.toFile())
              .start();
      try {
        Polling.waitUntil(
            RESTART_TIMEOUT,
            () ->
                !restart.isAlive()
                    || ProcessHandle.of(primary.pid()).isEmpty()
                    || Files.readString(outputFile).contains("XA RECOVER"));
        assertThat(outputFile).content().contains("XA RECOVER");
        assertThat(cluster.waitForPrimary(0).pid()).isEqualTo(primary.pid());

        cluster.executeSql(0, "XA COMMIT 'refund'");

        assertThat(restart.waitFor(RESTART_TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
        assertThat(restart.exitValue()).as(Files.readString(outputFile)).isZero();
      } finally {
        restart.destroyForcibly().waitFor();
      }
      assertThat(ProcessHandle.of(primary.pid())).isEmpty();
      cluster.assertAllCopiesReturn("SELECT GROUP_CONCAT(id ORDER BY id) FROM shop.items", "2,3");
    }
  }

  @Test
  void concurrentReplacementsKeepTheData() throws Exception {
    try (TestCluster cluster = TestCluster.builder().start()) {
      cluster.executeSql(
          0,
          "CREATE DATABASE shop",
          "CREATE TABLE shop.orders (id INT PRIMARY KEY)",
          "INSERT INTO shop.orders VALUES (7)");
      cluster.waitUntilHealthy();
      List<Process> commands = new ArrayList<>();
      Path outputFile = cluster.getDirectory().resolve("replacements.log");
      try {
        for (NodeStatus node : cluster.getStatuses()) {
          commands.add(
              Launcher.createProcessBuilder(
                      "replace-node",
                      "--node-id=" + node.id(),
                      "--client-config=" + cluster.getClientConfigFile())
                  .redirectErrorStream(true)
                  .redirectOutput(ProcessBuilder.Redirect.appendTo(outputFile.toFile()))
                  .start());
        }
        for (Process command : commands) {
          assertThat(command.waitFor(RESTART_TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
        }
      } finally {
        commands.forEach(Process::destroyForcibly);
      }

      // A command may refuse, because a peer does not serve yet.
      assertThat(commands)
          .as(Files.readString(outputFile))
          .anyMatch(command -> command.exitValue() == 0);
      cluster.start();
      cluster.assertAllCopiesReturn("SELECT id FROM shop.orders", "7");
    }
  }
}
