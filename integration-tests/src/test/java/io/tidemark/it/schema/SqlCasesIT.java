package io.tidemark.it.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.MysqlPrograms;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs each {@link SqlCase}, which a stock applier or decoder gets wrong, and checks copies, events
 * and reads. {@code -Dsql.cases=REGEX} selects cases by name.
 */
@Timeout(300)
class SqlCasesIT {
  private static final TableName END_MARKERS = new TableName("finished", "markers");
  private static final int KEYS_PER_READ = 500;

  /** The cluster with default options, unless the previous case has failed. */
  private static TestCluster sharedCluster;

  private TestCluster cluster;

  static Stream<SqlCase> listCases() throws Exception {
    String pattern = System.getProperty("sql.cases", ".*");
    return SqlCase.loadAll("/sql-cases").stream()
        .filter(sqlCase -> sqlCase.getDatabase().matches(pattern));
  }

  @AfterEach
  void stopOwnCluster() throws IOException {
    if (cluster != null) {
      cluster.close();
    }
  }

  @AfterAll
  static void stopSharedCluster() throws IOException {
    if (sharedCluster != null) {
      sharedCluster.close();
    }
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listCases")
  void givesEqualCopiesAndRightEventsAndReads(SqlCase sqlCase) throws Exception {
    Optional<String[]> option = sqlCase.findValue("Option").map(text -> text.split("=", 2));
    if (option.isPresent()) {
      cluster = TestCluster.builder().mysqlOption(option.get()[0], option.get()[1]).start();
    } else {
      cluster = sharedCluster == null ? TestCluster.start(1) : sharedCluster;
      sharedCluster = null;
    }
    try (TidemarkClient client = cluster.connectClient()) {
      verifyCase(sqlCase, client);
    } catch (AssertionError | Exception e) {
      throw new AssertionError(sqlCase + ": " + e, e);
    }
    if (option.isEmpty()) {
      cluster.executeSql(0, "DROP DATABASE " + sqlCase.getDatabase(), "DROP DATABASE finished");
      sharedCluster = cluster;
      cluster = null;
    }
  }

  private void verifyCase(SqlCase sqlCase, TidemarkClient client) throws Exception {
    List<String> nodes = cluster.describeNodes();
    long quarantineCount = countQuarantineMessages();
    cluster.executeSql(0, "CREATE DATABASE finished", "CREATE TABLE finished.markers (id SERIAL)");
    StartPosition start = StartPosition.after(cluster.getCommitToken(client, 0));
    try (Subscription subscription =
        client.subscribe(SubscriptionRequest.builder().from(start).build())) {
      runScript(sqlCase);
      waitForRepairs();
      cluster.executeSql(0, "INSERT INTO finished.markers VALUES ()");
      ShardMirror mirror = new ShardMirror(client);
      List<String> events = new ArrayList<>();
      Token end = consumeEvents(subscription, mirror, events);
      sqlCase
          .findValue("Events")
          .ifPresent(expected -> assertThat(String.join(", ", events)).isEqualTo(expected));
      addAlteredColumns(mirror, client, end);
      for (NodeStatus node : cluster.getStatuses()) {
        new CopyVerifier(cluster, node, end).assertEqualTo(mirror);
        verifyCopy(sqlCase, node, mirror.getTableNames());
      }
    }
    new RepairCluster(cluster).runCommand("check").assertSuccess();
    assertThat(cluster.describeNodes()).as("no failover, restart or clone").isEqualTo(nodes);
    String quarantine = sqlCase.findValue("Quarantine").orElse("none");
    if (!quarantine.equals("allowed")) {
      assertThat(countQuarantineMessages() > quarantineCount)
          .as("a table was quarantined")
          .isEqualTo(quarantine.equals("required"));
    }
  }

  private void runScript(SqlCase sqlCase) throws Exception {
    if (sqlCase.findValue("Replica").isEmpty()) {
      ProcessBuilder builder =
          MysqlPrograms.createProcessBuilder(
                  cluster, "mysql", "--default-character-set=" + sqlCase.characterSet())
              .redirectInput(sqlCase.file().toFile());
      Launcher.runProcess(builder).assertSuccess();
      return;
    }
    List<String> statements = sqlCase.getSqlLines();
    cluster.executeSql(0, statements.get(0));
    waitForReplicas();
    try (Connection connection =
            cluster.openConnection(cluster.getReplicas(0).get(0).mysqlAddress());
        Statement statement = connection.createStatement()) {
      for (String sql : statements.subList(1, statements.size())) {
        statement.execute(sql);
      }
    }
  }

  private void waitForReplicas() throws Exception {
    cluster.assertAllCopiesReturn("SELECT 1", "1");
  }

  private void waitForRepairs() throws Exception {
    waitForReplicas();
    cluster.waitUntil(
        "no table is quarantined",
        () -> cluster.getStatuses().stream().allMatch(node -> node.quarantinedTables().isEmpty()));
  }

  /** Applies the events through the end marker, and returns the marker's token. */
  private static Token consumeEvents(
      Subscription subscription, ShardMirror mirror, List<String> descriptions)
      throws InterruptedException {
    while (true) {
      List<ChangeEvent> events = subscription.poll(TestCluster.TIMEOUT);
      assertThat(events).as("events before the timeout").isNotEmpty();
      for (ChangeEvent event : events) {
        if (event.operation() != Operation.DDL) {
          mirror.applyEvent(event);
        }
        if (event.table().equals(END_MARKERS)) {
          return event.token();
        }
        if (!event.table().table().isEmpty()) {
          descriptions.add(event.operation().getJsonName() + " " + event.table().table());
        }
      }
    }
  }

  /** Reads the values that ALTER TABLE has added to rows after their last event. */
  private static void addAlteredColumns(ShardMirror mirror, TidemarkClient client, Token token)
      throws InterruptedException {
    for (TableName name : mirror.getTableNames()) {
      TableMirror table = mirror.getTable(name);
      List<Key> keys = table.getKeys();
      List<Map<String, Object>> mirroredRows = table.getRows();
      List<Row> rows = new ArrayList<>();
      for (int start = 0; start < keys.size(); start += KEYS_PER_READ) {
        int end = Math.min(keys.size(), start + KEYS_PER_READ);
        rows.addAll(client.read(token, name, keys.subList(start, end)).rows());
      }
      for (int index = 0; index < keys.size(); index++) {
        assertThat(rows.get(index)).as("row %s of %s", keys.get(index), name).isNotNull();
        Map<String, Object> addedValues = TableMirror.toValueMap(rows.get(index));
        addedValues.keySet().removeAll(mirroredRows.get(index).keySet());
        mirroredRows.get(index).putAll(addedValues);
      }
    }
  }

  private void verifyCopy(SqlCase sqlCase, NodeStatus node, Set<TableName> tables)
      throws Exception {
    String database = sqlCase.getDatabase();
    for (Map.Entry<String, List<String>> query : sqlCase.getExpectedRowsByQuery().entrySet()) {
      assertThat(cluster.queryRows(node, database, query.getKey()))
          .as("%s on %s", query.getKey(), node.id())
          .containsExactlyInAnyOrderElementsOf(query.getValue());
    }
    for (String query :
        List.of(
            "SELECT * FROM information_schema.COLUMNS WHERE TABLE_SCHEMA = DATABASE()",
            "SELECT * FROM information_schema.VIEWS WHERE TABLE_SCHEMA = DATABASE()",
            "SELECT * FROM information_schema.CHECK_CONSTRAINTS WHERE CONSTRAINT_SCHEMA = DATABASE()",
            "SELECT TABLE_NAME, TABLE_COLLATION FROM information_schema.TABLES WHERE TABLE_SCHEMA = DATABASE()",
            "SELECT ROUTINE_NAME, ROUTINE_DEFINITION FROM information_schema.ROUTINES WHERE ROUTINE_SCHEMA = DATABASE()")) {
      assertThat(cluster.queryRows(node, database, query))
          .as("%s on %s", query, node.id())
          .containsExactlyInAnyOrderElementsOf(
              cluster.queryRows(cluster.waitForPrimary(0), database, query));
    }
    for (TableName table : tables) {
      assertThat(cluster.queryRows(node, "CHECK TABLE " + table.toSql()))
          .singleElement()
          .asString()
          .endsWith("status OK");
    }
  }

  private long countQuarantineMessages() throws Exception {
    long count = 0;
    for (NodeStatus node : cluster.getStatuses()) {
      count +=
          Files.readAllLines(cluster.getLogFile(node.id()), StandardCharsets.ISO_8859_1).stream()
              .filter(line -> line.toLowerCase(Locale.ROOT).contains("quarantin"))
              .count();
    }
    return count;
  }
}
