package io.tidemark.it.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.config.ConfigValue;
import io.tidemark.server.config.ShardSpec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Restores each shard's archive after a campaign's faults, and compares it with the primary. The
 * backup is the shard's first, so the restore applies the log of all faults.
 */
final class ArchiveCheck {
  private static final String DIRECTORY_NAME = "archive";

  private ArchiveCheck() {}

  /** Makes the cluster of {@code builder} archive into its own directory. */
  static TestCluster.Builder enableArchive(TestCluster.Builder builder) {
    return builder.configure(
        config -> {
          try {
            Files.createDirectories(getDirectory(config));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          Map<String, Object> settings = new HashMap<>(config.settings().toPlainMap());
          settings.put("archive", Map.of("url", formatUrl(config)));
          return new ClusterConfig(
              config.credentialsDirectory(),
              config.markerDirectory(),
              config.mysqlOptions(),
              ConfigValue.of(settings),
              config.shards());
        });
  }

  /** Returns the number of compared tables of {@code database}, which must no longer change. */
  static long verifyRestores(TestCluster cluster, String database) throws Exception {
    long tableCount = 0;
    for (ShardSpec shard : cluster.getConfig().shards()) {
      NodeStatus primary = cluster.waitForPrimary(shard.shard());
      long startTimeNs = System.nanoTime();
      cluster.waitUntil(
          "shard " + shard.shard() + " is archived",
          () -> {
            double elapsedSeconds = (System.nanoTime() - startTimeNs) / 1e9;
            return cluster.readMetric(primary.id(), "tidemark_archive_restorable") == 1
                && cluster.readMetric(primary.id(), "tidemark_archive_lag_seconds")
                    < elapsedSeconds;
          });
      List<String> tables = cluster.queryRows(primary, database, "SHOW TABLES");
      String query = "CHECKSUM TABLE " + String.join(", ", tables);
      try (TestCluster restored = TestCluster.builder().create()) {
        Launcher.runCommand(
                "restore",
                "--config=" + restored.getLocalCluster().getDirectory().getConfigFile(),
                "--shard=0",
                "--source-shard=" + shard.shard(),
                "--archive=" + formatUrl(cluster.getConfig()))
            .assertSuccess();
        restored.start();
        assertThat(restored.queryRows(restored.waitForPrimary(0), database, query))
            .isEqualTo(cluster.queryRows(primary, database, query));
      }
      tableCount += tables.size();
    }
    return tableCount;
  }

  private static String formatUrl(ClusterConfig config) {
    return "file://" + getDirectory(config);
  }

  private static Path getDirectory(ClusterConfig config) {
    return config.credentialsDirectory().toAbsolutePath().resolveSibling(DIRECTORY_NAME);
  }
}
