package io.tidemark.it.adoption;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.cluster.ProcessIdentity;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.operator.ReadBackLoad;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.Token;
import io.tidemark.server.archive.ArchivedBackup;
import io.tidemark.server.archive.BackupArchive;
import io.tidemark.server.archive.ShardArchive;
import io.tidemark.server.archive.store.StoreUrl;
import io.tidemark.server.config.NodeSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Scheduled backups under load, with each fault at each step. */
@Tag("long")
@Timeout(900)
class BackupFaultIT {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupFaultIT.class);

  @TempDir private static Path directory;
  private static TestCluster cluster;
  private static ReadBackLoad load;
  private static String url;

  private enum Step {
    COPYING,
    UPLOADING,
    /** The manifest is stored. The node deletes its copy, and the expired backups and log. */
    PRUNING
  }

  /** The subject is the node that takes the backup. */
  private enum Fault {
    KILL_PRIMARY,
    STOP_PRIMARY,
    KILL_SUBJECT,
    STOP_SUBJECT,
    KILL_SUBJECT_MYSQL
  }

  @BeforeAll
  static void startCluster() throws Exception {
    url = "file://" + Files.createDirectory(directory.resolve("archive"));
    cluster =
        TestCluster.builder()
            .setting("archive.url", url)
            .setting("archive.backup_interval", "5s")
            .setting("archive.retention", "15s")
            .setting("consensus.segment_bytes", "1MiB")
            .start();
    load = new ReadBackLoad(cluster, 0, "counters");
    cluster.waitUntil(
        "the archive has a backup",
        () -> cluster.readMetric("s0-a", "tidemark_archive_restorable") == 1);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    load.close();
    cluster.close();
  }

  @ParameterizedTest
  @EnumSource
  void archiveRestoresEveryAcknowledgedWrite(Step step) throws Exception {
    for (Fault fault : Fault.values()) {
      injectFault(fault, waitForStep(step));
      cluster.start();
      load.waitForProgress();
      long position = cluster.waitForPrimary(0).durablePosition();
      cluster.waitUntil(
          "a backup follows position " + position,
          () -> listBackups().stream().anyMatch(backup -> backup.minPosition() >= position));
      verifyBackups();
      LOGGER.info("Passed {}-{}", step, fault);
    }

    long version = load.getVerifiedVersion();
    Token token;
    try (TidemarkClient client = cluster.connectClient()) {
      token = cluster.getCommitToken(client, 0);
    }
    try (var target = new RestoredCluster()) {
      cluster.waitUntil(
          "the archive has " + token,
          () -> target.runRestore("--archive", url, "--until", token, "--check").exitStatus() == 0);
      target.runRestore("--archive", url, "--until", token).assertSuccess();
      target.cluster().start();
      target
          .cluster()
          .assertAllCopiesReturn("SELECT version >= " + version + " FROM shop.counters", "1");
    }
  }

  /** Returns the id of a node whose backup has just reached {@code step}. */
  private static String waitForStep(Step step) throws Exception {
    List<NodeSpec> nodes = cluster.getConfig().getNodes();
    cluster.waitUntil(
        "no backup runs", () -> nodes.stream().noneMatch(node -> Files.exists(getCopy(node))));
    Set<ArchivedBackup> previous = Set.copyOf(listBackups());
    BackupArchive backups = openBackups();
    String partPrefix = backups.prefix() + "backup-parts/";
    Set<String> previousParts = Set.copyOf(backups.store().listNames(partPrefix, ""));
    NodeSpec subject = null;
    while (true) {
      subject =
          nodes.stream().filter(node -> Files.exists(getCopy(node))).findAny().orElse(subject);
      boolean isAtStep =
          switch (step) {
            case COPYING -> true;
            case UPLOADING -> !previousParts.containsAll(backups.store().listNames(partPrefix, ""));
            case PRUNING -> !previous.containsAll(backups.listBackups());
          };
      if (subject != null && isAtStep) {
        return subject.id();
      }
      Thread.sleep(5);
    }
  }

  private static void injectFault(Fault fault, String subjectId) throws Exception {
    var local = cluster.getLocalCluster();
    List<ProcessIdentity> process =
        List.of(
            (switch (fault) {
                  case KILL_PRIMARY, STOP_PRIMARY ->
                      local.findProcess(cluster.waitForPrimary(0).id());
                  case KILL_SUBJECT, STOP_SUBJECT -> local.findProcess(subjectId);
                  case KILL_SUBJECT_MYSQL -> local.findMysqlProcess(subjectId);
                })
                .orElseThrow());
    ProcessIdentity.sendSignal(process, fault.name().substring(0, "KILL".length()));
    Thread.sleep(3000);
    cluster.waitForPrimary(0);
    ProcessIdentity.sendSignal(process, "CONT");
  }

  /** Asserts that each listed backup is complete, unless it has been pruned meanwhile. */
  private static void verifyBackups() throws IOException {
    BackupArchive backups = openBackups();
    for (ArchivedBackup backup : backups.listBackups()) {
      try {
        backups.verifyBackup(backup, backups.readManifest(backup));
      } catch (IOException e) {
        assertThat(backups.listBackups()).as(e.toString()).doesNotContain(backup);
      }
    }
  }

  private static Path getCopy(NodeSpec node) {
    return node.dataDirectory().resolve("archive-spool/backup");
  }

  private static List<ArchivedBackup> listBackups() throws IOException {
    return openBackups().listBackups();
  }

  private static BackupArchive openBackups() throws IOException {
    var store = StoreUrl.parse(url, Map.of()).openStore(cluster.getConfig().credentialsDirectory());
    var archive = new ShardArchive(store, 0, directory);
    return archive.getBackups(archive.listGenesisIds().get(0));
  }
}
