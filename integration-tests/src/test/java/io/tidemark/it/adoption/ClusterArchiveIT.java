package io.tidemark.it.adoption;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.TidemarkClient;
import io.tidemark.it.injection.BandwidthLimit;
import io.tidemark.it.injection.TcpProxy;
import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.AdminSession;
import io.tidemark.mysql.testing.MinioServer;
import io.tidemark.mysql.testing.TestPorts;
import io.tidemark.protocol.Token;
import io.tidemark.server.archive.ArchivedBackup;
import io.tidemark.server.archive.BackupArchive;
import io.tidemark.server.archive.ShardArchive;
import io.tidemark.server.archive.store.StoreUrl;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.supervisor.MysqlConfigs;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A cluster archives itself to a real S3 server, whose responses a proxy delays. */
@Timeout(900)
class ClusterArchiveIT {
  private static final String INSERT = "INSERT shop.orders (note) VALUES (REPEAT('x', %d))";

  @TempDir private static Path directory;
  private static MinioServer server;
  private static TcpProxy proxy;
  private static TestCluster source;
  private static String url;

  @BeforeAll
  static void startSource() throws Exception {
    server = new MinioServer(directory);
    int proxyPort = TestPorts.reservePort();
    proxy =
        new TcpProxy(
            proxyPort,
            new InetSocketAddress("127.0.0.1", server.getPort()),
            new BandwidthLimit(Long.MAX_VALUE));
    url = MinioServer.formatUrl("production", server.getPort());
    source =
        TestCluster.builder()
            .setting("archive.url", MinioServer.formatUrl("production", proxyPort))
            .setting("consensus.segment_bytes", "1MiB")
            .setting("consensus.retention_bytes", "16MiB")
            .create();
    MinioServer.writeKey(source.getConfig().credentialsDirectory());
    source.start();
    source.executeSql(
        0,
        "CREATE DATABASE shop",
        "CREATE TABLE shop.orders (id SERIAL PRIMARY KEY, note LONGTEXT)");
    waitUntilArchived();
  }

  @AfterAll
  static void stopSource() throws Exception {
    source.close();
    proxy.close();
    server.close();
  }

  @Test
  void restoresThroughAnOutageSlowResponsesAndAFailoverIntoADrillThatCannotWrite()
      throws Exception {
    double gapCount = sumMetric("tidemark_archive_gaps_total");
    server.kill();
    // More than the retention, and less than twice that.
    writeMebibytes(22);
    String primaryId = source.waitForPrimary(0).id();
    source.waitUntil(
        "the upload fails",
        () -> source.readMetric(primaryId, "tidemark_archive_failures_total{task=\"log\"") > 0);
    source.killNode(primaryId);
    source.start();
    proxy.setDelays(Duration.ZERO, Duration.ofMillis(300));
    server.start();
    source.executeSql(0, INSERT.formatted(1));
    String query = "SELECT COUNT(*), SUM(id), SUM(LENGTH(note)) FROM shop.orders";
    String expectedRow = source.queryRows(source.waitForPrimary(0), query).get(0);
    Instant time = Instant.now();
    source.executeSql(0, "DELETE FROM shop.orders ORDER BY id DESC LIMIT 3");
    waitUntilArchived();
    proxy.setDelays(Duration.ZERO, Duration.ZERO);
    assertThat(sumMetric("tidemark_archive_gaps_total")).isLessThanOrEqualTo(gapCount);

    try (var drill =
        new RestoredCluster(TestCluster.builder().setting("archive.url", url).create())) {
      MinioServer.writeKey(drill.cluster().getConfig().credentialsDirectory());
      drill.runRestore("--archive", url, "--until", time).assertSuccess();
      drill.cluster().start();
      drill.cluster().assertAllCopiesReturn(query, expectedRow);
      Path logFile = drill.cluster().getLogFile(drill.cluster().waitForPrimary(0).id());
      drill
          .cluster()
          .waitUntil(
              "the drill is refused",
              () -> Files.readString(logFile).contains("belongs to another cluster"));
    }
    assertThat(openArchive().listGenesisIds()).hasSize(1);
  }

  @Test
  void takesABackupAfterAGapAndRefusesToCrossIt() throws Exception {
    Token token = readToken();
    server.kill();
    writeMebibytes(1);
    Token lostToken = readToken();
    for (NodeSpec node : source.getConfig().getNodes()) {
      while (source.readMetric(node.id(), "tidemark_log_first_position") <= lostToken.position()) {
        writeMebibytes(1);
      }
    }
    server.start();

    waitForBackupAfter(lostToken);

    assertThat(sumMetric("tidemark_archive_gaps_total")).isPositive();
    try (RestoredCluster target = createTarget()) {
      target.assertRefused("has a gap", "--archive", url, "--until", lostToken);
      target.runRestore("--archive", url, "--until", token, "--check").assertSuccess();
      target.runRestore("--archive", url, "--check").assertSuccess();
    }
  }

  @Test
  void takesABackupAfterARepairByCloneAndRefusesToCrossIt() throws Exception {
    source.executeSql(0, "CREATE TABLE shop.totals (id INT PRIMARY KEY)");
    source.assertAllCopiesReturn("SELECT id FROM shop.totals");
    // The log lacks this change, and only a clone can copy a definition.
    NodeConfig primary =
        NodeConfig.load(
            source.getLocalCluster().getDirectory().getConfigFile(), source.waitForPrimary(0).id());
    try (var session = new AdminSession(MysqlConfigs.createNodeEndpoint(primary))) {
      session.execute(TestCluster.TIMEOUT, "SET sql_log_bin = 0");
      session.execute(TestCluster.TIMEOUT, "ALTER TABLE shop.totals ADD total INT");
    }
    source.executeSql(0, "ALTER TABLE shop.totals DROP total");
    Token token = readToken();
    source.executeSql(0, "INSERT shop.totals VALUES (1)");

    waitForBackupAfter(token);

    try (RestoredCluster target = createTarget()) {
      target.assertRefused(
          "later positions need a later backup", "--archive", url, "--until", token);
      assertThat(
              target
                  .runRestore("--archive", url, "--until", token, "--allow-inexact")
                  .assertSuccess()
                  .stderr())
          .contains("Warning: the rows may differ");
    }
  }

  @Test
  void restoresFromThePreviousBackupIfTheNewestIsDamaged() throws Exception {
    waitUntilArchived();
    ShardArchive archive = openArchive();
    BackupArchive backups = archive.getBackups(archive.listGenesisIds().get(0));
    ArchivedBackup intact =
        backups.listBackups().stream().reduce((older, newer) -> newer).orElseThrow();
    var damaged =
        new ArchivedBackup(
            intact.timeMillis() + 1,
            intact.minPosition(),
            intact.maxPosition(),
            intact.historyId());
    String keyFormat = backups.prefix() + "backups/%s.manifest";
    String damagedKey = keyFormat.formatted(damaged.formatName());
    // A manifest whose parts are missing.
    archive
        .store()
        .writeObject(
            damagedKey, archive.store().readObject(keyFormat.formatted(intact.formatName())));
    try (RestoredCluster target = createTarget()) {
      assertThat(target.runRestore("--archive", url).assertSuccess().stderr())
          .contains("is missing. Trying the previous backup", intact.formatName());
    } finally {
      archive.store().deleteObject(damagedKey);
    }
  }

  @Test
  void exportsEveryAlertedMetricOfTheArchive() throws Exception {
    String rules =
        Files.readString(Launcher.PROJECT_DIRECTORY.resolve("deploy/prometheus/alerts.yaml"));
    List<String> names =
        Pattern.compile("tidemark_archive_\\w+")
            .matcher(rules)
            .results()
            .map(MatchResult::group)
            .toList();
    assertThat(names).isNotEmpty();
    for (String name : names) {
      assertThat(sumMetric(name)).as(name).isNotNegative();
    }
  }

  private static void waitForBackupAfter(Token token) throws Exception {
    ShardArchive archive = openArchive();
    source.waitUntil(
        "a backup follows position " + token.position(),
        () ->
            archive.getBackups(archive.listGenesisIds().get(0)).listBackups().stream()
                .anyMatch(backup -> backup.minPosition() > token.position()));
    source.waitUntilHealthy();
    waitUntilArchived();
  }

  /** Waits until every node reports a backup, and a lag that covers all earlier commits. */
  private static void waitUntilArchived() throws Exception {
    long startTimeNs = System.nanoTime();
    for (NodeSpec node : source.getConfig().getNodes()) {
      source.waitUntil(
          node.id() + " reports a current archive",
          () -> {
            double elapsedSeconds = (System.nanoTime() - startTimeNs) / 1e9;
            return source.readMetric(node.id(), "tidemark_archive_restorable") == 1
                && source.readMetric(node.id(), "tidemark_archive_lag_seconds") + 1
                    < elapsedSeconds;
          });
    }
  }

  private static double sumMetric(String name) throws Exception {
    double sum = 0;
    for (NodeSpec node : source.getConfig().getNodes()) {
      sum += source.readMetric(node.id(), name);
    }
    return sum;
  }

  private static void writeMebibytes(int count) throws Exception {
    source.executeSql(
        0, Collections.nCopies(4 * count, INSERT.formatted(1 << 18)).toArray(String[]::new));
  }

  private static Token readToken() throws Exception {
    try (TidemarkClient client = source.connectClient()) {
      return source.getCommitToken(client, 0);
    }
  }

  private static ShardArchive openArchive() {
    return new ShardArchive(
        StoreUrl.parse(url, Map.of()).openStore(source.getConfig().credentialsDirectory()),
        0,
        directory);
  }

  private static RestoredCluster createTarget() throws IOException {
    var target = new RestoredCluster();
    MinioServer.writeKey(target.cluster().getConfig().credentialsDirectory());
    return target;
  }
}
