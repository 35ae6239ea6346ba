package io.tidemark.it.adoption;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.cluster.ProcessIdentity;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.CommandResult;
import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.ChildProcesses;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.json.Json;
import io.tidemark.protocol.row.Key;
import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.config.ConfigValue;
import io.tidemark.server.config.NodeSpec;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Takes backups of a running shard, and restores intact and damaged ones into another cluster. */
@Tag("procedures")
@Timeout(600)
class BackupIT {
  private static final String TABLE_FILE = "shop/orders.ibd";
  private static final String MANIFEST_FILE = "tidemark-backup.json";

  @TempDir private static Path backupsDirectory;
  private static TestCluster source;

  @TempDir private Path backup;
  private TestCluster target;

  @BeforeAll
  static void takeBackup() throws Exception {
    source = TestCluster.start(1);
    source.executeSql(
        0,
        "CREATE DATABASE shop",
        "CREATE TABLE shop.orders (id INT PRIMARY KEY, note LONGTEXT)",
        "INSERT INTO shop.orders VALUES (1, 'short-note'), (2, REPEAT('long-note', 50000))");
    // A restart flushes the pages. Otherwise the backup's redo log would repair their damage.
    source.assertAllCopiesReturn("SELECT COUNT(*) FROM shop.orders", "2");
    String replicaId = source.getReplicas(0).get(0).id();
    source.stopNode(replicaId);
    source.start();
    runBackup(replicaId, "intact").assertSuccess();
  }

  @AfterAll
  static void stopSource() throws Exception {
    source.close();
  }

  @BeforeEach
  void copyBackup() throws Exception {
    Launcher.runProcess(
            new ProcessBuilder("cp", "-rT", backupsDirectory + "/intact", backup.toString()))
        .assertSuccess();
    target = TestCluster.builder().shardCount(2).create();
  }

  @AfterEach
  void deleteTarget() throws Exception {
    target.close();
  }

  @Test
  void restoresAnotherShardOnlyOnRequest() throws Exception {
    assertRefused(runRestore("--shard=1"), "is a backup of shard 0");

    runRestore("--shard=1", "--source-shard=0").assertSuccess();

    for (NodeSpec node : target.getConfig().shards().get(1).nodes()) {
      target.startNode(node.id());
    }
    assertThat(target.queryRows(target.waitForPrimary(1), "SELECT id FROM shop.orders"))
        .containsExactly("1", "2");
  }

  @Test
  void tokenOfABackupIsValidAfterAFork() throws Exception {
    try (TidemarkClient client = source.connectClient()) {
      long oldHistoryId = source.getCommitToken(client, 0).historyId();
      Launcher.runCommand("cluster", "stop", "--data-dir", source.getDirectory()).assertSuccess();
      source.start();
      source.executeSql(0, "CREATE DATABASE after_fork");
      assertThat(source.getCommitToken(client, 0).historyId()).isNotEqualTo(oldHistoryId);

      runBackup(source.getReplicas(0).get(0).id(), "forked").assertSuccess();

      Path manifestFile = backupsDirectory.resolve("forked").resolve(MANIFEST_FILE);
      String token = Json.MAPPER.readTree(manifestFile.toFile()).at("/source/token").asText();
      assertThat(client.readRow(Token.parse(token), "shop.orders", Key.of(1))).isNotNull();
    }
  }

  @Test
  void refusesALocalServerThatIsNotTheReportingNodes() throws Exception {
    source.start();
    // As on a replaced machine, the node's HTTP address and the local MySQL port have two owners.
    // The command reaches MySQL on its administrative interface, which has the feed port's number.
    int nodePort = source.getConfig().getNode("s0-b").ports().feed();
    int otherPort = source.getConfig().getNode("s0-c").ports().feed();
    Path configFile = source.getLocalCluster().getDirectory().getConfigFile();
    Path swappedConfigFile =
        Files.writeString(
            configFile.resolveSibling("swapped-ports.yaml"),
            Pattern.compile("\\b(?:(%d)|%d)\\b".formatted(nodePort, otherPort))
                .matcher(Files.readString(configFile))
                .replaceAll(
                    match -> Integer.toString(match.group(1) == null ? nodePort : otherPort)));
    Path directory = backupsDirectory.resolve("replaced");

    assertRefused(
        Launcher.runCommand(
            "backup", "--config", swappedConfigFile, "--node-id=s0-b", "--output-dir", directory),
        "does not belong to the node s0-b");
    assertThat(directory).doesNotExist();
  }

  @Test
  void refusesAnotherProcessWithTheReportedUuid() throws Exception {
    source.start();
    // As on a machine whose data directory was copied to its replacement.
    Path pidFile = source.getConfig().getNode("s0-b").dataDirectory().resolve("mysql/mysqld.pid");
    String pid = Files.readString(pidFile);
    Files.writeString(pidFile, "1" + pid);
    try {
      assertThat(runBackup("s0-b", "copied").stderr()).contains("does not belong to the node s0-b");
      assertThat(backupsDirectory.resolve("copied")).doesNotExist();
    } finally {
      Files.writeString(pidFile, pid);
    }
  }

  @Test
  void refusesEachKindOfDamage() throws Exception {
    runRestore("--shard=0", "--check").assertSuccess();
    replaceBytes(TABLE_FILE, "short-note", "short-nose");
    assertRefused(runRestore("--shard=0"), TABLE_FILE + " has a wrong checksum");
    assertRefused(runRestore("--shard=0", "--check"), TABLE_FILE + " has a wrong checksum");
    Files.write(backup.resolve(TABLE_FILE), new byte[0]);
    assertRefused(runRestore("--shard=0"), TABLE_FILE + " has 0 bytes");
    Files.delete(backup.resolve(TABLE_FILE));
    assertRefused(runRestore("--shard=0"), TABLE_FILE + " is missing");
    replaceBytes(MANIFEST_FILE, "s0-", "s1-");
    assertRefused(runRestore("--shard=0"), MANIFEST_FILE + " is damaged");
    Files.delete(backup.resolve(MANIFEST_FILE));
    assertRefused(runRestore("--shard=0"), "not a complete backup");
  }

  @Test
  void verifiesTheTablesOfABackupWithoutManifest() throws Exception {
    Files.delete(backup.resolve(MANIFEST_FILE));
    Files.delete(backup.resolve("tidemark-backup.sha256"));
    Files.writeString(backup.resolve("tidemark-backup.txt"), "Completed at 2026-01-01T00:00:00Z\n");
    for (String value : List.of("short-note", "long-note")) {
      String damagedValue = value.toUpperCase(Locale.ROOT);
      replaceBytes(TABLE_FILE, value, damagedValue);
      assertRefused(runRestore("--shard=0"), "cannot read `shop`.`orders`");
      replaceBytes(TABLE_FILE, damagedValue, value);
    }
    Path movedFile = Files.move(backup.resolve(TABLE_FILE), backupsDirectory.resolve("moved"));
    assertRefused(runRestore("--shard=0"), "cannot read `shop`.`orders`");
    Files.move(movedFile, backup.resolve(TABLE_FILE));

    assertThat(runRestore("--shard=0").assertSuccess().stderr()).contains("has no manifest");
  }

  @Test
  void backsUpANodeWithoutLeaderOnlyOnRequest() throws Exception {
    List<NodeStatus> replicas = source.getReplicas(0);
    String primaryId = source.waitForPrimary(0).id();
    source.killNode(replicas.get(1).id());
    source.killNode(primaryId);

    assertRefused(
        runBackup(replicas.get(0).id(), "stale", "--timeout=1s"), "may lack acknowledged writes");

    runBackup(replicas.get(0).id(), "stale", "--allow-stale").assertSuccess();
    backup = backupsDirectory.resolve("stale");
    assertThat(runRestore("--shard=0", "--check").assertSuccess().stderr())
        .contains("--allow-stale");
  }

  @Test
  void refusesACopyDuringWhichAQuarantineBeganAndEnded() throws Exception {
    source.start();
    String replicaId = source.getReplicas(0).get(0).id();
    Path configFile = source.getLocalCluster().getDirectory().getConfigFile();
    Path slowConfigFile = configFile.resolveSibling("slow-clone.yaml");
    ClusterConfig config = source.getConfig();
    new ClusterConfig(
            config.credentialsDirectory(),
            config.markerDirectory(),
            config.mysqlOptions(),
            ConfigValue.of(Map.of("storage", Map.of("clone_bytes_per_second", "4MiB"))),
            config.shards())
        .save(slowConfigFile);
    Path directory = backupsDirectory.resolve("quarantined");
    Path errorFile = backupsDirectory.resolve("quarantined.log");
    Process process =
        ChildProcesses.start(
            Launcher.createProcessBuilder(
                    "backup",
                    "--config=" + slowConfigFile,
                    "--node-id=" + replicaId,
                    "--output-dir=" + directory)
                .redirectError(errorFile.toFile()));
    source.waitUntil("the copy starts", () -> Files.exists(directory));
    var command = List.of(ProcessIdentity.find(process.pid()).orElseThrow());
    ProcessIdentity.sendSignal(command, "STOP");
    try {
      source.executeSql(
          0,
          "CREATE TABLE shop.shares (id INT PRIMARY KEY)",
          "INSERT INTO shop.shares VALUES (1)",
          "SET div_precision_increment = 20",
          "ALTER TABLE shop.shares ADD share DECIMAL(30, 20) DEFAULT (id / 3)");
      source.assertAllCopiesReturn("SELECT id FROM shop.shares", "1");
      source.waitUntil(
          "the repair ends", () -> source.getStatus(replicaId).quarantinedTables().isEmpty());
    } finally {
      ProcessIdentity.sendSignal(command, "CONT");
    }

    assertThat(process.waitFor()).isOne();
    assertThat(errorFile).content().contains("quarantined a table during the copy");
    assertThat(directory.resolve(MANIFEST_FILE)).doesNotExist();
  }

  private void assertRefused(CommandResult result, String expectedMessage) {
    assertThat(result.stderr()).contains(expectedMessage).doesNotContain("\tat ");
    assertThat(result.exitStatus()).isOne();
    for (NodeSpec node : target.getConfig().getNodes()) {
      assertThat(
              node.dataDirectory().toFile().list((parent, name) -> !name.equals("awaiting-import")))
          .isNullOrEmpty();
    }
  }

  private void replaceBytes(String path, String text, String replacement) throws IOException {
    String content = Files.readString(backup.resolve(path), StandardCharsets.ISO_8859_1);
    assertThat(content.contains(text)).as("%s contains %s", path, text).isTrue();
    Files.writeString(
        backup.resolve(path), content.replace(text, replacement), StandardCharsets.ISO_8859_1);
  }

  private static CommandResult runBackup(String nodeId, String name, String... options)
      throws Exception {
    return runCommand(
        source,
        options,
        "backup",
        "--node-id",
        nodeId,
        "--output-dir",
        backupsDirectory.resolve(name));
  }

  private CommandResult runRestore(String... options) throws Exception {
    return runCommand(target, options, "restore", "--backup-dir", backup);
  }

  private static CommandResult runCommand(
      TestCluster cluster, String[] options, Object... arguments) throws Exception {
    ProcessBuilder builder = Launcher.createProcessBuilder(arguments);
    builder.command().addAll(List.of(options));
    builder.command().add("--config=" + cluster.getLocalCluster().getDirectory().getConfigFile());
    return Launcher.runProcess(builder);
  }
}
