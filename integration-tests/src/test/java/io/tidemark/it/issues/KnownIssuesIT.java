package io.tidemark.it.issues;

import static io.tidemark.it.support.TestSetup.runSetup;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.HttpEventStream;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.json.Json;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Shows the known issues that need no fault. The background comparison is off, so that a difference
 * between the copies remains.
 */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KnownIssuesIT {
  private static final String ABSENT = "absent";
  private static TestCluster cluster;
  private static String replicaId;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.builder().setting("repair.background_percent", 0).start();
    cluster.executeSql(0, "CREATE DATABASE shop");
    replicaId = cluster.getReplicas(0).get(0).id();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  @ExpectedToFail(
      value = "The log does not show between which cascades of its statement MySQL read a row",
      withExceptions = AssertionError.class)
  void eventHasTheValuesAfterChainedCascadesOfItsStatement() throws Exception {
    JsonNode event =
        runSetup(
            () -> {
              cluster.executeSql(
                  0,
                  "CREATE TABLE shop.parts (id INT PRIMARY KEY)",
                  "CREATE TABLE shop.labels (id INT PRIMARY KEY, part_id INT, n INT,"
                      + " FOREIGN KEY (part_id) REFERENCES shop.parts (id) ON UPDATE CASCADE)",
                  "INSERT INTO shop.parts VALUES (1), (2)",
                  "INSERT INTO shop.labels VALUES (1, 1, 0)",
                  "CREATE TRIGGER shop.renumber BEFORE UPDATE ON shop.labels FOR EACH ROW"
                      + " UPDATE shop.parts SET id = id - 1");
              String start = waitForCommitToken();
              cluster.executeSql(0, "UPDATE shop.labels SET n = 1");
              assertThat(queryPrimary("SELECT part_id FROM shop.labels")).containsExactly("0");
              return readFirstUpdate("shop.labels", start);
            });

    assertThat(event.at("/after/part_id")).hasToString("0");
  }

  @Test
  @ExpectedToFail(
      value = "MySQL does not log the rows that it keeps after a trigger's ROLLBACK TO",
      withExceptions = AssertionError.class)
  void readsRowsThatAFailedInsertKept() throws Exception {
    assertReadAfterDefect("trigger_rollback_to_savepoint_failed_insert", "orders", "id", 1, "id");
  }

  @Test
  @ExpectedToFail(
      value = "MySQL logs rows that it rolled back after a trigger created a temporary table",
      withExceptions = AssertionError.class)
  void sendsNoEventOfARowThatAFailedInsertRolledBack() throws Exception {
    String script = "trigger_temporary_table_failed_insert";
    String table = script + ".orders";
    JsonNode secondEvent =
        runSetup(
            () -> {
              String start = waitForCommitToken();
              DefectScripts.runScript(cluster, script);
              cluster.executeSql(0, "INSERT INTO " + table + " VALUES (11)");
              JsonNode event = readFirstEvent(table, start);
              while (event.at("/key/id").asInt() != 9) {
                event = readFirstEvent(table, event.get("token").asText());
              }
              return readFirstEvent(table, event.get("token").asText());
            });

    assertThat(secondEvent.at("/key/id").asInt()).isEqualTo(11);
  }

  @Test
  @ExpectedToFail(
      value = "MySQL does not log a REPLACE whose cascade gives a warning",
      withExceptions = AssertionError.class)
  void readsAReplaceWhoseCascadeGaveAWarning() throws Exception {
    assertReadAfterDefect("replace_cascades_to_expression_warning", "orders", "id", 1, "status");
  }

  @Test
  @ExpectedToFail(
      value = "A rollback truncates a prefix key on the primary only",
      withExceptions = AssertionError.class)
  void copiesAgreeAfterARollbackOfAPrefixKey() throws Exception {
    assertReadAfterDefect(
        "prefix_key_rollback_after_instant_column", "pages", "path", "/docs/index.html", "path");
  }

  @Test
  @ExpectedToFail(
      value = "The primary keeps a partial JSON update that was rolled back",
      withExceptions = AssertionError.class)
  void rollbackUndoesAPartialJsonUpdate() throws Exception {
    List<String> states =
        runSetup(
            () -> {
              DefectScripts.runScript(cluster, "json_partial_update_rollback");
              return queryPrimary(
                  "SELECT document->>'$.state' FROM json_partial_update_rollback.invoices");
            });

    assertThat(states).containsExactly("open");
  }

  @Test
  @ExpectedToFail(
      value = "A writer uses the div_precision_increment of the session that opened the table",
      withExceptions = AssertionError.class)
  void readsAnIndexedColumnOfATableOpenedWithAnotherPrecision() throws Exception {
    assertReadOfGeneratedColumn("shop.indexed_shares", "STORED, INDEX (share)");
  }

  @Test
  @ExpectedToFail(
      value = "A read computes a virtual column without the writer's div_precision_increment",
      withExceptions = AssertionError.class)
  void readsTheEventsValueOfAVirtualColumn() throws Exception {
    assertReadOfGeneratedColumn("shop.virtual_shares", "VIRTUAL");
  }

  @Test
  @ExpectedToFail(
      value = "A read by key searches only the partition in which the row belongs",
      withExceptions = AssertionError.class)
  void readsARowThatWasExchangedIntoAnotherPartition() throws Exception {
    String script = "exchange_partition_misplaced_row";
    String total =
        runSetup(
            () -> {
              DefectScripts.runScript(cluster, script);
              assertThat(queryPrimary("SELECT id FROM " + script + ".orders")).contains("500");
              JsonNode key = Json.MAPPER.createObjectNode().put("id", 500);
              return readColumn(waitForCommitToken(), script + ".orders", key, "total");
            });

    assertThat(total).isEqualTo("30");
  }

  @Test
  @ExpectedToFail(
      value = "An index of a virtual column has the value of its writer's time zone",
      withExceptions = AssertionError.class)
  void indexOfAVirtualColumnAgreesWithItsRows() throws Exception {
    String query = "SELECT day FROM shop.visits %s INDEX (day)";
    List<String> indexedDays =
        runSetup(
            () -> {
              cluster.executeSql(
                  0,
                  "CREATE TABLE shop.visits (id INT PRIMARY KEY, time TIMESTAMP,"
                      + " day DATE AS (DATE(time)), INDEX (day))",
                  "SET time_zone = '+09:00'",
                  "INSERT INTO shop.visits (id, time) VALUES (1, '2027-01-02 02:00:00')");
              return queryPrimary(query.formatted("FORCE"));
            });

    assertThat(indexedDays).isEqualTo(runSetup(() -> queryPrimary(query.formatted("IGNORE"))));
  }

  @Test
  @ExpectedToFail(
      value = "At its commit, MySQL shows no hint of a transaction's earlier statements",
      withExceptions = AssertionError.class)
  void readsAnIndexedColumnThatAHintChangedBeforeTheLastStatement() throws Exception {
    String actual =
        runSetup(
            () -> {
              cluster.executeSql(
                  0,
                  "CREATE TABLE shop.hinted_shares (id INT PRIMARY KEY,"
                      + " share DECIMAL(20, 15) AS (id / 3) STORED, INDEX (share))",
                  "BEGIN",
                  "INSERT /*+ SET_VAR(div_precision_increment = 15) */ INTO shop.hinted_shares"
                      + " SET id = 1",
                  "COMMIT",
                  "ALTER TABLE shop.hinted_shares COMMENT 'uncached'");
              JsonNode key = Json.MAPPER.createObjectNode().put("id", 1);
              return readColumn(waitForCommitToken(), "shop.hinted_shares", key, "share");
            });

    assertThat(runSetup(() -> queryPrimary("SELECT share FROM shop.hinted_shares")))
        .containsExactly(actual);
  }

  @Test
  @ExpectedToFail(
      value = "No DDL shows that the statements which filled a shadow table changed the keys",
      withExceptions = AssertionError.class)
  void readsNoOtherRowAfterASwapWithARenumberedCopy() throws Exception {
    assertReadAfterSwap(
        "shop.bills",
        "CREATE TABLE shop.bills_new LIKE shop.bills",
        "INSERT INTO shop.bills_new SELECT id + 1, new_id, label FROM shop.bills");
  }

  /**
   * Reads an earlier key after {@code table} was swapped with the copy that the statements make.
   */
  private static void assertReadAfterSwap(String table, String... copyStatements) throws Exception {
    String label =
        runSetup(
            () -> {
              cluster.executeSql(
                  0,
                  "CREATE TABLE %s (id INT PRIMARY KEY, new_id INT NOT NULL, label TEXT)"
                      .formatted(table),
                  "INSERT INTO %s VALUES (1, 2, 'paid'), (2, 3, 'unpaid')".formatted(table));
              String token = waitForCommitToken();
              cluster.executeSql(0, copyStatements);
              cluster.executeSql(
                  0, "RENAME TABLE %1$s TO %1$s_old, %1$s_new TO %1$s".formatted(table));
              JsonNode key = Json.MAPPER.createObjectNode().put("id", 2);
              // This read waits until the replica has applied the rename.
              readColumn(waitForCommitToken(), table, key, "label");
              return readColumn(token, table, key, "label");
            });

    assertThat(label).isIn("unpaid", "KEY_MISMATCH");
  }

  @Test
  @ExpectedToFail(
      value = "A row above a seventh of the heap gives the non-retryable REQUEST_TOO_LARGE",
      withExceptions = AssertionError.class)
  void readsAnOversizedRow() throws Exception {
    JsonNode error =
        runSetup(
            () -> {
              // Each euro sign has 3 bytes in UTF-8, so the row has 75 MiB. The heap has 512 MiB.
              cluster.executeSql(
                  0,
                  "CREATE TABLE shop.scans (id INT PRIMARY KEY, body LONGTEXT CHARSET latin1)",
                  "INSERT INTO shop.scans VALUES (1, REPEAT(_latin1 x'80', 25 << 20))");
              JsonNode key = Json.MAPPER.createObjectNode().put("id", 1);
              JsonNode replyError = readRow(waitForCommitToken(), "shop.scans", key).path("error");
              assertThat(replyError.path("code").asText()).isIn("", "REQUEST_TOO_LARGE");
              return replyError;
            });

    assertThat(error).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "A later write corrects the replicas, so the repair sends no event",
      withExceptions = AssertionError.class)
  void changeThatMysqlOmittedUnderLockTablesHasARowEvent() throws Exception {
    JsonNode event =
        runSetup(
            () -> {
              cluster.executeSql(
                  0,
                  "CREATE TABLE shop.bins (id INT UNIQUE, n INT)",
                  "CREATE TABLE shop.lids (id INT, FOREIGN KEY (id) REFERENCES shop.bins (id))",
                  "CREATE PROCEDURE shop.insert_duplicate() BEGIN"
                      + " DECLARE CONTINUE HANDLER FOR 1062 BEGIN END;"
                      + " INSERT INTO shop.bins VALUES (1, 9); END",
                  "INSERT INTO shop.bins VALUES (1, 0)");
              String start = waitForCommitToken();
              cluster.executeSql(
                  0,
                  "SET autocommit = 0",
                  "LOCK TABLES shop.bins WRITE",
                  "UPDATE shop.bins SET n = 1",
                  "CALL shop.insert_duplicate()",
                  "UPDATE shop.bins SET n = 2",
                  "COMMIT");
              return readFirstUpdate("shop.bins", start);
            });

    assertThat(event.at("/before/n").asInt()).as("%s", event).isZero();
  }

  @Test
  @Tag("long")
  @ExpectedToFail(
      value = "The log does not show which rows the first level of a cascade has deleted",
      withExceptions = AssertionError.class)
  void secondLevelCascadeEventHasValues() throws Exception {
    JsonNode event =
        runSetup(
            () -> {
              String childSql =
                  "CREATE TABLE shop.%s (id INT PRIMARY KEY,"
                      + " FOREIGN KEY (id) REFERENCES shop.%s (id) ON DELETE CASCADE)";
              cluster.executeSql(
                  0,
                  "CREATE TABLE shop.pallets (id INT PRIMARY KEY)",
                  childSql.formatted("crates", "pallets"),
                  childSql.formatted("bottles", "crates"),
                  "INSERT INTO shop.pallets VALUES (1)",
                  "INSERT INTO shop.crates VALUES (1)",
                  "INSERT INTO shop.bottles VALUES (1)");
              String start = waitForCommitToken();
              cluster.executeSql(0, "DELETE FROM shop.pallets");
              JsonNode cascade = readFirstEvent("shop.bottles", start);
              assertThat(cascade.get("op").asText()).isEqualTo("cascade");
              return cascade;
            });

    assertThat(event.at("/before/id")).as("%s", event).hasToString("1");
  }

  private static JsonNode readFirstUpdate(String table, String from) throws Exception {
    JsonNode event = readFirstEvent(table, from);
    while (!event.get("op").asText().equals("u")) {
      event = readFirstEvent(table, event.get("token").asText());
    }
    return event;
  }

  /** Asserts that a token read of {@code column} on a replica equals the primary's value. */
  private static void assertReadAfterDefect(
      String script, String table, String keyColumn, Object keyValue, String column)
      throws Exception {
    String actual =
        runSetup(
            () -> {
              DefectScripts.runScript(cluster, script);
              JsonNode key = Json.MAPPER.createObjectNode().putPOJO(keyColumn, keyValue);
              return readColumn(waitForCommitToken(), script + "." + table, key, column);
            });
    String query =
        "SELECT %s FROM %s.%s WHERE %s = '%s'"
            .formatted(column, script, table, keyColumn, keyValue);
    String expected = runSetup(() -> queryPrimary(query).stream().findFirst().orElse(ABSENT));

    assertThat(actual).isEqualTo(expected);
  }

  /** Asserts that a token read on a replica gives the generated value that the event has. */
  private static void assertReadOfGeneratedColumn(String table, String definition)
      throws Exception {
    JsonNode event =
        runSetup(
            () -> {
              cluster.executeSql(
                  0,
                  "CREATE TABLE %s (id INT PRIMARY KEY, share DECIMAL(20, 15) AS (id / 3) %s)"
                      .formatted(table, definition));
              String start = waitForCommitToken();
              cluster.executeSql(
                  0,
                  "SET div_precision_increment = 15",
                  "SELECT * FROM " + table,
                  "SET div_precision_increment = DEFAULT",
                  "INSERT INTO %s (id) VALUES (1)".formatted(table),
                  // DDL evicts the event's row from the row cache.
                  "ALTER TABLE %s COMMENT 'uncached'".formatted(table));
              return readFirstEvent(table, start);
            });
    String actual =
        runSetup(() -> readColumn(waitForCommitToken(), table, event.get("key"), "share"));

    assertThat(actual).isEqualTo(event.at("/after/share").asText());
  }

  /** Returns a token that covers every commit so far, once the replica has applied them. */
  private static String waitForCommitToken() throws Exception {
    cluster.assertAllCopiesReturn("SELECT 1", "1");
    try (TidemarkClient client = cluster.connectClient()) {
      return cluster.getCommitToken(client, 0).toString();
    }
  }

  private static List<String> queryPrimary(String query) throws Exception {
    return cluster.queryRows(cluster.waitForPrimary(0), query);
  }

  private static JsonNode readFirstEvent(String table, String from) throws Exception {
    return Json.MAPPER.readTree(
        HttpEventStream.readFirstEventLine(cluster, replicaId, "table=" + table + "&from=" + from));
  }

  /** Returns the replica's first reply that is not a retryable error. */
  private static JsonNode readRow(String token, String table, JsonNode key) throws Exception {
    String body =
        "{\"token\": \"%s\", \"table\": \"%s\", \"keys\": [%s]}".formatted(token, table, key);
    JsonNode reply;
    do {
      reply = Json.MAPPER.readTree(cluster.postJson(replicaId, "/v1/read", body).body());
    } while (reply.at("/error/retryable").asBoolean());
    return reply;
  }

  /** Returns the replica's value of {@code column}, {@link #ABSENT} or "KEY_MISMATCH". */
  private static String readColumn(String token, String table, JsonNode key, String column)
      throws Exception {
    JsonNode reply = readRow(token, table, key);
    if (reply.has("error")) {
      assertThat(reply.at("/error/code").asText()).as("%s", reply).isEqualTo("KEY_MISMATCH");
      return "KEY_MISMATCH";
    }
    return reply.at("/rows/0").isNull() ? ABSENT : reply.at("/rows/0").get(column).asText();
  }
}
