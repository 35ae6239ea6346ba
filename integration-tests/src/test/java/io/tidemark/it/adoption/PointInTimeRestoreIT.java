package io.tidemark.it.adoption;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.Token;
import io.tidemark.server.config.NodeSpec;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Restores a backup and the log of {@code archive --once} into a separate cluster. */
@Timeout(900)
class PointInTimeRestoreIT {
  @TempDir private static Path directory;
  private static TestCluster source;
  private static TidemarkClient client;

  @TempDir private Path testDirectory;
  private RestoredCluster target;

  @BeforeAll
  static void startSource() throws Exception {
    source = TestCluster.start(1);
    client = source.connectClient();
    source.executeSql(0, "CREATE DATABASE shop");
  }

  @AfterAll
  static void stopSource() throws Exception {
    client.close();
    source.close();
  }

  @BeforeEach
  void createTarget() throws Exception {
    target = new RestoredCluster();
  }

  @AfterEach
  void deleteTarget() throws Exception {
    target.close();
  }

  @Test
  void stopsExactlyBeforeAMistakeAfterXaDdlAFailoverAndNewPasswords() throws Exception {
    source.executeSql(0, "CREATE TABLE shop.orders (id INT PRIMARY KEY, note LONGTEXT)");
    prepareInsert(1);
    prepareInsert(2);
    takeBackup(source.waitForPrimary(0).id());
    source.executeSql(
        0,
        "XA COMMIT '1'",
        "XA ROLLBACK '2'",
        "INSERT shop.orders VALUES (3, REPEAT('x', 9000000))");
    source.runCommand("passwords", "rotate").assertSuccess();

    prepareInsert(4);
    source.killNode(source.waitForPrimary(0).id());
    source.start();

    source.executeSql(
        0,
        "XA COMMIT '4'",
        "CREATE TABLE shop.copies (PRIMARY KEY (id)) SELECT id FROM shop.orders");
    prepareInsert(5);
    Token lastGoodToken = source.getCommitToken(client, 0);
    Instant lastGoodTime = Instant.now();
    source.executeSql(0, "DELETE FROM shop.copies");
    Token mistakeToken = source.getCommitToken(client, 0);
    source.executeSql(0, "XA COMMIT '5'", "DROP TABLE shop.orders");
    archiveLog();

    for (String option : List.of("--until=" + lastGoodTime, "--before=" + mistakeToken)) {
      assertThat(target.runRestore(listOptions(option, "--check")).assertSuccess().stdout())
          .contains("token " + lastGoodToken);
    }
    target.runRestore(listOptions("--until=" + lastGoodToken)).assertSuccess();

    target.cluster().start();
    target.cluster().executeSql(0, "INSERT shop.orders VALUES (5, 'not locked by its prepare')");
    target
        .cluster()
        .assertAllCopiesReturn(
            "SELECT id, LENGTH(note) FROM shop.orders", "1 null", "3 9000000", "4 null", "5 25");
    target.cluster().assertAllCopiesReturn("SELECT id FROM shop.copies", "1", "3", "4");
  }

  @Test
  void refusesATargetInsideAQuarantineAndAppliesItsRepair() throws Exception {
    source.executeSql(
        0, "CREATE TABLE shop.shares (id INT PRIMARY KEY)", "INSERT shop.shares VALUES (1)");
    takeBackup(source.getReplicas(0).get(0).id());
    Token beforeToken = source.getCommitToken(client, 0);
    source.executeSql(
        0,
        "SET div_precision_increment = 20",
        "ALTER TABLE shop.shares ADD share DECIMAL(30, 20) DEFAULT (id / 3)");
    waitForQuarantineEnd();
    archiveLog();

    Token causeToken = Token.endOf(beforeToken.historyId(), 0, beforeToken.position() + 1);
    assertThat(
            target.assertRefused("quarantined [shop.shares]", listOptions("--until=" + causeToken)))
        .contains("The last token before it is " + beforeToken, "equal again only at");
    target.runRestore(listOptions()).assertSuccess();

    target.cluster().start();
    target
        .cluster()
        .assertAllCopiesReturn("SELECT share FROM shop.shares", "0.33333333333333333333");
  }

  @Test
  @ExpectedToFail(
      value = "The log has the position of a finding, and not that of its cause",
      withExceptions = MissingRefusalException.class)
  void refusesATargetBetweenAnUnloggedDifferenceAndItsFinding() throws Exception {
    source.executeSql(
        0,
        "CREATE TABLE shop.labels (n INT, label TEXT CHARSET latin1 NOT NULL DEFAULT (CONCAT('d', n)))");
    takeBackup(source.getReplicas(0).get(0).id());
    Token beforeToken = source.getCommitToken(client, 0);
    // MySQL logs another definition than it creates.
    source.executeSql(
        0, "CREATE TABLE shop.label_copies SELECT n, label, NOW(3) AS copied_at FROM shop.labels");
    Path logFile = source.getLogFile(source.waitForPrimary(0).id());
    source.waitUntil(
        "a comparison finds the difference",
        () -> Files.readString(logFile).contains("shop.label_copies on node"));
    waitForQuarantineEnd();
    source.waitUntilHealthy();
    archiveLog();

    target.assertRefused("earlier targets can have it too", listOptions());
    Token causeToken = Token.endOf(beforeToken.historyId(), 0, beforeToken.position() + 1);
    if (target.runRestore(listOptions("--until=" + causeToken)).exitStatus() == 0) {
      throw new MissingRefusalException();
    }
  }

  @Test
  void refusesADamagedArchiveAndOneOfAnotherLog() throws Exception {
    takeBackup(source.getReplicas(0).get(0).id());
    source.executeSql(0, "CREATE DATABASE damaged");
    archiveLog();
    Path lastUnit;
    try (Stream<Path> files = Files.list(getLogDirectory())) {
      lastUnit =
          files
              .filter(file -> file.toString().endsWith(".unit"))
              .max(Path::compareTo)
              .orElseThrow();
    }
    byte[] content = Files.readAllBytes(lastUnit);

    content[20] ^= 1;
    Files.write(lastUnit, content);
    target.assertRefused("is damaged", listOptions());
    content[20] ^= 1;
    Files.write(lastUnit, content);
    target.assertRefused("may lack transactions", listOptions("--until=2999-01-01T00:00:00Z"));
    target.assertRefused("precedes the backup", listOptions("--until=2001-01-01T00:00:00Z"));
    target.assertRefused(
        "does not continue the backup",
        "--backup-dir",
        testDirectory.resolve("backup"),
        "--log-dir",
        Launcher.PROJECT_DIRECTORY.resolve("server/src/test/resources/archive-v1"));
  }

  @Test
  void refusesADrillThatWouldJoinTheOriginalCluster() throws Exception {
    takeBackup(source.getReplicas(0).get(0).id());
    // Only the seed moves, so it would replicate with the original's other nodes.
    NodeSpec drillSeed = target.cluster().getConfig().getNode("s0-a");
    source
        .getConfig()
        .mapNodes(node -> node.id().equals("s0-a") ? drillSeed : node)
        .save(target.cluster().getLocalCluster().getDirectory().getConfigFile());
    Path credentialsDirectory = target.cluster().getConfig().credentialsDirectory();
    assertThat(credentialsDirectory.normalize())
        .isEqualTo(source.getConfig().credentialsDirectory().normalize());

    target.assertRefused(
        "has the secrets and other nodes of the original cluster",
        "--backup-dir",
        testDirectory.resolve("backup"));
  }

  /** Distinguishes the known failure from that of another assertion. */
  private static final class MissingRefusalException extends Exception {
    private static final long serialVersionUID = 1;
  }

  private static void prepareInsert(int id) throws Exception {
    String xid = "'" + id + "'";
    source.executeSql(
        0,
        "XA START " + xid,
        "INSERT shop.orders (id) VALUES (" + id + ")",
        "XA END " + xid,
        "XA PREPARE " + xid);
  }

  private static void waitForQuarantineEnd() throws Exception {
    source.assertAllCopiesReturn("SELECT 1", "1");
    source.waitUntil(
        "the repair ends",
        () -> source.getStatuses().stream().allMatch(node -> node.quarantinedTables().isEmpty()));
  }

  private void takeBackup(String nodeId) throws Exception {
    Launcher.runCommand(
            "backup",
            "--config",
            source.getLocalCluster().getDirectory().getConfigFile(),
            "--node-id",
            nodeId,
            "--output-dir",
            testDirectory.resolve("backup"))
        .assertSuccess();
  }

  private static void archiveLog() throws Exception {
    source
        .runCommand("archive", "--shard=0", "--output-dir", getLogDirectory(), "--once")
        .assertSuccess();
  }

  private Object[] listOptions(String... extraOptions) {
    return Stream.concat(
            Stream.of(
                "--backup-dir=" + testDirectory.resolve("backup"),
                "--log-dir=" + getLogDirectory()),
            Stream.of(extraOptions))
        .toArray();
  }

  private static Path getLogDirectory() {
    return directory.resolve("log");
  }
}
