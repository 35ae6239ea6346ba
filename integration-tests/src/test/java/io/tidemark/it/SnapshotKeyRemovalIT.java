package io.tidemark.it;

import static io.tidemark.it.support.TestSetup.runSetup;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.it.support.HttpEventStream;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.SnapshotCursor;
import io.tidemark.protocol.json.Json;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.snapshot.ScanState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Snapshots that resume after a table has been without its primary key for a time. */
class SnapshotKeyRemovalIT {
  private static final String NODE = "s0-a";
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        TestCluster.builder()
            .setting("consensus.segment_bytes", "64KiB")
            .setting("consensus.retention_bytes", "2MiB")
            .start();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"s.a", "s.b"})
  void refusesToOmitADeleteBetweenTwoKeys(String table) throws Exception {
    List<JsonNode> lines =
        resumeSnapshotAfter(
            "INSERT s.b VALUES (1)",
            "ALTER TABLE %s DROP PRIMARY KEY".formatted(table),
            "DELETE FROM %s WHERE id = 1".formatted(table),
            "ALTER TABLE %s ADD PRIMARY KEY (id)".formatted(table));
    assertThat(lines.get(lines.size() - 1).toString())
        .contains("INVALID_REQUEST", table + " changed while it had no primary key");
  }

  @Test
  void continuesAfterChangesWithoutAKeyThatTheScanCovers() throws Exception {
    List<JsonNode> lines =
        resumeSnapshotAfter(
            "ALTER TABLE s.a DROP PRIMARY KEY",
            "INSERT s.a VALUES (-1)",
            "ALTER TABLE s.a ADD PRIMARY KEY (id)",
            "DELETE FROM s.c WHERE id = 10",
            "ALTER TABLE s.c MODIFY id INT PRIMARY KEY",
            "INSERT s.c VALUES (12)",
            "ALTER TABLE s.c MODIFY id BIGINT");
    assertThat(lines)
        .filteredOn(line -> line.path("op").asText().equals("r"))
        .extracting(line -> line.at("/key/id").asInt())
        .containsExactly(-1, 1, 2, 3, 11, 12);
  }

  @Test
  void refusesToOmitADeleteAfterTheKeysRemovalHasExpired() throws Exception {
    String cursor = startSnapshot();
    commitAndWait("INSERT s.b VALUES (1)", "ALTER TABLE s.b DROP PRIMARY KEY");
    cursor = resumeUntilLogExpires(cursor);
    commitAndWait("DELETE FROM s.b", "ALTER TABLE s.b ADD PRIMARY KEY (id)", "DROP TABLE s.c");

    List<JsonNode> lines = readRemainingLines(cursor);

    assertThat(lines.get(lines.size() - 1).toString())
        .contains("POSITION_EXPIRED", "start position");
  }

  @Test
  void deliversAKeylessTableAfterTheStartHasExpired() throws Exception {
    String cursor = startSnapshot();
    commitAndWait("ALTER TABLE s.b MODIFY id BIGINT");
    cursor = resumeUntilLogExpires(cursor);
    commitAndWait("DELETE FROM s.c WHERE id = 10", "DROP TABLE s.filler");

    assertThat(readRemainingLines(cursor))
        .noneMatch(line -> line.has("error"))
        .filteredOn(line -> line.at("/source/table").asText().equals("c"))
        .extracting(line -> line.at("/after/id").asInt())
        .containsExactly(11);
  }

  @Test
  @ExpectedToFail(
      value = "The cursor does not record that an altered table has never had a key",
      withExceptions = AssertionError.class)
  void deliversAKeylessTableWhoseAlterationHasExpired() throws Exception {
    List<JsonNode> lines =
        runSetup(
            () -> {
              String cursor = startSnapshot();
              commitAndWait("ALTER TABLE s.c MODIFY id BIGINT");
              cursor = resumeUntilLogExpires(cursor);
              commitAndWait("DROP TABLE s.filler");
              return readRemainingLines(cursor);
            });

    assertThat(lines).noneMatch(line -> line.toString().contains("start position"));
  }

  @Test
  void keepsATablePendingInCursorsBeforeItsDrop() throws Exception {
    startSnapshot();
    commitAndWait("ALTER TABLE s.a DROP PRIMARY KEY", "CREATE TABLE s.d LIKE s.b");
    String cursor =
        readRemainingLines("snapshot").stream()
            .filter(line -> line.path("op").asText().equals("r"))
            .findFirst()
            .orElseThrow()
            .get("cursor")
            .asText();
    commitAndWait("INSERT s.d VALUES (1)", "DROP TABLE s.b");

    // A fork can lose the DROP TABLE and keep the insert, whose cursor then resumes.
    assertThat(readRemainingLines(cursor))
        .filteredOn(line -> line.path("op").asText().equals("c"))
        .map(line -> ScanState.fromCursor(SnapshotCursor.parse(line.get("cursor").asText())))
        .map(state -> state.isComplete(TableName.parse("s.b")))
        .containsExactly(false);
  }

  /** Returns a later cursor inside s.a, after the log so far has expired. */
  private static String resumeUntilLogExpires(String startCursor) throws Exception {
    String cursor = startCursor;
    commitAndWait("CREATE TABLE s.filler (id SERIAL PRIMARY KEY, body BLOB)");
    long ddlPosition = cluster.waitForPrimary(0).durablePosition();
    while (cluster.readMetric(NODE, "tidemark_log_first_position ") <= ddlPosition) {
      commitAndWait(
          Collections.nCopies(8, "INSERT s.filler (body) VALUES (REPEAT('x', 60000))")
              .toArray(String[]::new));
      // Each resume takes one row, so this one keeps the scan inside s.a.
      commitAndWait("INSERT s.a SELECT MAX(id) + 1 FROM s.a");
      try (var stream = HttpEventStream.open(cluster, NODE, "from=" + cursor)) {
        JsonNode event;
        do {
          event = stream.readEvent();
        } while (!event.get("op").asText().equals("r"));
        cursor = event.get("cursor").asText();
      }
    }
    return cursor;
  }

  /** Runs {@code statements} after a snapshot's first row, and returns its remaining lines. */
  private static List<JsonNode> resumeSnapshotAfter(String... statements) throws Exception {
    String cursor = startSnapshot();
    commitAndWait(statements);
    return readRemainingLines(cursor);
  }

  /** Creates the tables, and returns the cursor of a snapshot's first row. */
  private static String startSnapshot() throws Exception {
    commitAndWait(
        "DROP DATABASE IF EXISTS s",
        "CREATE DATABASE s",
        "CREATE TABLE s.a (id INT PRIMARY KEY)",
        "CREATE TABLE s.b LIKE s.a",
        "CREATE TABLE s.c (id INT)",
        "INSERT s.a VALUES (1), (2), (3)",
        "INSERT s.c VALUES (10), (11)");
    try (var stream = HttpEventStream.open(cluster, NODE, "from=snapshot")) {
      return stream.readEvent().get("cursor").asText();
    }
  }

  private static List<JsonNode> readRemainingLines(String cursor) throws Exception {
    List<JsonNode> lines = new ArrayList<>();
    try (var stream = HttpEventStream.open(cluster, NODE, "from=" + cursor)) {
      do {
        lines.add(Json.MAPPER.readTree(stream.readLine()));
      } while (lines.get(lines.size() - 1).has("cursor"));
    }
    return lines;
  }

  private static void commitAndWait(String... statements) throws Exception {
    cluster.executeSql(0, statements);
    long position = cluster.waitForPrimary(0).durablePosition();
    cluster.waitUntil(
        "all copies show the rows",
        () ->
            cluster.getStatuses().stream()
                .allMatch(
                    node ->
                        Math.min(node.visiblePosition(), node.primaryVisiblePosition())
                            >= position));
  }
}
