package io.tidemark.it.operator;

import static io.tidemark.it.support.TestSetup.runSetup;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.server.config.NodeConfig;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Restores a replica's disk together with its marker, beside a peer that lacks a saved write. */
@Timeout(value = 400, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RestoredMarkerIT {
  private TestCluster cluster;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = runSetup(() -> TestCluster.builder().start());
  }

  @AfterEach
  void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void oldDiskWithItsMarkerDiscardsNoWrite(@TempDir Path directory) throws Exception {
    assertThat(listDatabasesAfterRestore(directory, "-a")).contains("shop");
  }

  /** A hard link keeps the marker's inode, as a snapshot of the machine's memory does. */
  @Test
  @ExpectedToFail(
      value = "A machine that reverts to a memory snapshot elects a peer that lacks a write",
      withExceptions = AssertionError.class)
  void memorySnapshotDiscardsNoWrite(@TempDir Path directory) throws Exception {
    assertThat(runSetup(() -> listDatabasesAfterRestore(directory, "-al"))).contains("shop");
  }

  private List<String> listDatabasesAfterRestore(Path directory, String markerCopyOptions)
      throws Exception {
    String primaryId = cluster.waitForPrimary(0).id();
    String restoredId = cluster.getReplicas(0).get(0).id();
    String laggingId = cluster.getReplicas(0).get(1).id();
    NodeConfig node =
        NodeConfig.load(cluster.getLocalCluster().getDirectory().getConfigFile(), restoredId);
    Path dataCopy = directory.resolve("data");
    Path markerCopy = node.getMarkerDirectory().resolveSibling("copy");
    cluster.stopNode(restoredId);
    copyDirectory("-a", node.self().dataDirectory(), dataCopy);
    copyDirectory(markerCopyOptions, node.getMarkerDirectory(), markerCopy);
    cluster.start();
    cluster.stopNode(laggingId);
    cluster.executeSql(0, "CREATE DATABASE shop");
    cluster.killNode(primaryId);
    cluster.killNode(restoredId);
    copyDirectory("-a", dataCopy, node.self().dataDirectory());
    copyDirectory(markerCopyOptions, markerCopy, node.getMarkerDirectory());
    DurableFiles.deleteRecursively(markerCopy);

    cluster.startNode(restoredId);
    cluster.startNode(laggingId);
    cluster.waitUntil(
        "the restored node waits for both peers, or the two nodes serve",
        () ->
            String.valueOf(cluster.getStatus(restoredId).detail()).contains("both peers")
                || cluster.getStatus(laggingId).role().isServing());
    cluster.start();
    return cluster.queryRows(cluster.waitForPrimary(0), "SHOW DATABASES");
  }

  private static void copyDirectory(String options, Path source, Path target) throws Exception {
    DurableFiles.deleteRecursively(target);
    Process copy = new ProcessBuilder("cp", options, source.toString(), target.toString()).start();
    assertThat(copy.waitFor()).as("exit status of cp").isZero();
  }
}
