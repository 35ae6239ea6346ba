package io.tidemark.it.adoption;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.support.CommandResult;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.server.archive.ArchiveIndex;
import io.tidemark.server.archive.LogArchive;
import io.tidemark.server.archive.Unit;
import io.tidemark.server.archive.UnitMetadata;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.log.store.LogFiles;
import io.tidemark.server.log.store.SegmentStore;
import io.tidemark.server.log.store.StoredEntry;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code archive} against real nodes, and compares the result with their segment files. */
@Timeout(600)
class ArchiveIT {
  private static final String INSERT = "INSERT shop.orders (note) VALUES (REPEAT('x', %d))";
  private static final String ENTRIES_PATH = "/v1/admin/log/entries";

  private static TestCluster cluster;

  @TempDir private Path directory;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        TestCluster.builder()
            .clientTls()
            .setting("consensus.segment_bytes", "1MiB")
            .setting("consensus.retention_bytes", "16MiB")
            .start();
    cluster.executeSql(
        0,
        "CREATE DATABASE shop",
        "CREATE TABLE shop.orders (id SERIAL PRIMARY KEY, note LONGTEXT)");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void equalsEachNodesLogThroughFailoversUnderLoad() throws Exception {
    var isStopped = new AtomicBoolean();
    var writer = new FutureTask<>(() -> writeOrders(isStopped));
    new Thread(writer).start();
    try {
      for (int round = 0; round < 2; round++) {
        runArchive("--once").assertSuccess();
        String primaryId = cluster.waitForPrimary(0).id();
        var archiver = new FutureTask<>(() -> runArchive("--once"));
        new Thread(archiver).start();
        cluster.killNode(primaryId);
        archiver.get().assertSuccess();
        cluster.start();
      }
    } finally {
      isStopped.set(true);
    }
    assertThat(writer.get()).isPositive();
    cluster.executeSql(0, INSERT.formatted(3_000_000));
    long position = cluster.waitForPrimary(0).durablePosition();

    assertThat(runArchive("--once").assertSuccess().stdout())
        .contains("through position " + position)
        .doesNotContain("Gap", "Fork");
    assertThat(runArchive("--once").assertSuccess().stdout()).contains("Wrote 0 units");
    assertThat(
            openArchive().loadIndex().getUnits().stream()
                .map(unit -> unit.lastId().term())
                .distinct())
        .hasSizeGreaterThan(2);
    assertEqualsNodeLogs();
  }

  @Test
  void recordsAForkThatDiscardedArchivedEntries() throws Exception {
    cluster.waitUntilHealthy();
    cluster.stopNode("s0-c");
    cluster.executeSql(0, INSERT.formatted(10), INSERT.formatted(20));
    runArchive("--once").assertSuccess();
    for (String nodeId : List.of("s0-a", "s0-b")) {
      cluster.killNode(nodeId);
      DurableFiles.deleteRecursively(cluster.getConfig().getNode(nodeId).dataDirectory());
    }
    cluster.start();
    cluster.executeSql(0, INSERT.formatted(30));

    assertThat(runArchive("--once").assertSuccess().stdout()).contains("Fork: ", "History ");
    assertThat(runArchive("--check").assertSuccess().stdout()).contains("Fork: ");
    assertEqualsNodeLogs();
  }

  @Test
  void recordsAGapWithAPreparedTransaction() throws Exception {
    runArchive("--once").assertSuccess();
    cluster.executeSql(0, "XA START 'x'", INSERT.formatted(10), "XA END 'x'", "XA PREPARE 'x'");
    long preparePosition = cluster.waitForPrimary(0).durablePosition();
    for (NodeSpec node : cluster.getConfig().getNodes()) {
      cluster.waitUntil(
          node.id() + " has deleted the prepare's segment",
          () ->
              cluster.readMetric(node.id(), "tidemark_log_first_position") > preparePosition
                  || writeLargeOrder());
    }

    assertThat(runArchive("--once").assertSuccess().stdout()).contains("Gap: ");

    cluster.executeSql(0, "XA COMMIT 'x'");

    Unit gap =
        openArchive().loadIndex().getUnits().stream()
            .filter(Unit::isGap)
            .reduce((older, newer) -> newer)
            .orElseThrow();
    assertThat(openArchive().readMetadata(gap).checkpoint().files())
        .extracting(UnitMetadata.FileEntry::name)
        .contains(LogFiles.formatFileName(preparePosition, ".prepared"));
    runArchive("--check").assertSuccess();
    assertEqualsNodeLogs();
  }

  @Test
  void requiresTheAdminKeyAndValidRequests() throws Exception {
    String body = "{\"shard\": 0, \"previous_id\": {\"term\": 0, \"index\": %d}}";
    assertThat(cluster.postJson("s0-a", ENTRIES_PATH, body.formatted(0)).statusCode())
        .isEqualTo(403);
    assertThat(cluster.postJson("s0-a", "/v1/admin/log/file", "{}").statusCode()).isEqualTo(403);
    for (String invalidBody : List.of(body.formatted(-1), "{}", "null", "[")) {
      var request =
          cluster
              .newHttpRequest("s0-a", ENTRIES_PATH)
              .setHeader("Authorization", "Bearer " + cluster.getClientConfig().adminKey())
              .POST(HttpRequest.BodyPublishers.ofString(invalidBody));
      assertThat(cluster.sendHttpRequest(request).statusCode()).as(invalidBody).isEqualTo(400);
    }
  }

  private static boolean writeLargeOrder() throws IOException, InterruptedException {
    try {
      cluster.executeSql(0, INSERT.formatted(500_000));
      return false;
    } catch (SQLException e) {
      throw new IOException(e);
    }
  }

  private static int writeOrders(AtomicBoolean isStopped) throws Exception {
    int orderCount = 0;
    while (!isStopped.get()) {
      try {
        cluster.executeSql(0, INSERT.formatted(100));
        orderCount++;
      } catch (SQLException e) {
        Thread.sleep(50); // The primary was killed.
      }
    }
    return orderCount;
  }

  /** Reads each node's segments through a copy, because opening a store modifies it. */
  private void assertEqualsNodeLogs() throws Exception {
    ArchiveIndex index = openArchive().loadIndex();
    NavigableMap<Long, StoredEntry> archived = new TreeMap<>();
    for (ArchiveIndex.Span span : index.getSpans()) {
      if (span.unit().isGap()) {
        archived.clear();
      }
      openArchive().readEntries(span.unit()).forEach(entry -> archived.put(entry.index(), entry));
      archived.tailMap(span.lastIndex(), false).clear();
    }
    cluster.executeSql(0, INSERT.formatted(1));
    cluster.assertAllCopiesReturn("SELECT 1", "1");
    for (NodeSpec node : cluster.getConfig().getNodes()) {
      Path copy = copySegments(node);
      try (SegmentStore store = SegmentStore.open(copy, 1 << 20, 0)) {
        assertThat(store.getFirstIndex()).isLessThan(archived.lastKey());
        for (StoredEntry entry : archived.tailMap(store.getFirstIndex()).values()) {
          StoredEntry stored = store.readEntries(entry.index()).get(0);
          assertThat(entry.getId()).isEqualTo(stored.getId());
          assertThat(Arrays.mismatch(entry.payload(), stored.payload())).isEqualTo(-1);
        }
      }
    }
  }

  /** Copies the newest first, and stops at one that retention has deleted meanwhile. */
  private Path copySegments(NodeSpec node) throws IOException {
    Path source = node.dataDirectory().resolve("log");
    Path copy = Files.createDirectory(directory.resolve(node.id()));
    List<Long> firstIndexes = new ArrayList<>(LogFiles.listFileNumbers(source, ".segment"));
    Collections.reverse(firstIndexes);
    for (long firstIndex : firstIndexes) {
      String name = LogFiles.formatFileName(firstIndex, ".segment");
      try {
        Files.copy(source.resolve(name), copy.resolve(name));
      } catch (NoSuchFileException e) {
        break;
      }
    }
    return copy;
  }

  private CommandResult runArchive(String mode) throws IOException, InterruptedException {
    return cluster.runCommand("archive", "--shard=0", "--output-dir", getArchive(), mode);
  }

  private LogArchive openArchive() {
    return LogArchive.ofDirectory(getArchive(), 0, directory);
  }

  private Path getArchive() {
    return directory.resolve("archive");
  }
}
