package io.tidemark.it.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.JdbcClient;
import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.ReadResult;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.testkit.cluster.SingleServerClients;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Checks rows that MySQL derives through foreign key cascades and generated columns. Each
 * transaction increments a version, and every table's rows are a function of that version. Reads
 * from each server, and copies built from a snapshot and events, must equal that function's value.
 */
final class DerivedTables implements AutoCloseable {
  private static final String DATABASE = "derived";
  private static final long WRITE_INTERVAL_MS = 50;
  private static final long READ_INTERVAL_MS = 80;
  private static final long SNAPSHOT_INTERVAL_NS = TimeUnit.SECONDS.toNanos(3);
  private static final List<Key> KEYS = List.of(Key.of(0), Key.of(1));

  private enum Table {
    STORED_COLUMN("tripled BIGINT AS (3 * version) STORED"),
    VIRTUAL_COLUMN("tripled BIGINT AS (3 * version) VIRTUAL, KEY (tripled)"),
    UPDATE_CASCADE("FOREIGN KEY (version) REFERENCES updated_parent (version) ON UPDATE CASCADE"),
    DELETE_CASCADE("FOREIGN KEY (version) REFERENCES deleted_parent (version) ON DELETE CASCADE"),
    SET_NULL("FOREIGN KEY (version) REFERENCES deleted_parent (version) ON DELETE SET NULL");

    private final String definition;

    Table(String definition) {
      this.definition = definition;
    }

    TableName getTableName() {
      return TableName.parse(DATABASE + "." + name().toLowerCase(Locale.ROOT));
    }

    Map<Long, Values> computeRows(long version) {
      boolean isGenerated = this == STORED_COLUMN || this == VIRTUAL_COLUMN;
      Values values = new Values(version, isGenerated ? 3 * version : null);
      long id = version % 2;
      return this == DELETE_CASCADE
          ? Map.of(id, values)
          : Map.of(id, values, 1 - id, this == SET_NULL ? new Values(null, null) : values);
    }
  }

  /** A row without its id. A NULL or missing column is null. */
  private record Values(Long version, Long tripled) {
    static Values of(Row row) {
      return new Values(
          row.isNull("version") ? null : row.getLong("version"),
          row.getSchema().getColumns().size() > 2 ? row.getLong("tripled") : null);
    }
  }

  private final int shard;
  private final JdbcClient jdbc;
  private final List<TidemarkClient> clients = new ArrayList<>();
  private final Map<String, Long> counts = new ConcurrentHashMap<>();
  private final RequestLoops loops = new RequestLoops("derived-tables");
  private final LowerBound.Maximum newestBound;

  DerivedTables(FaultCluster faultCluster, int shard) throws Exception {
    this.shard = shard;
    faultCluster.getCluster().executeSql(shard, listSetupStatements().toArray(String[]::new));
    ClientConfig config = faultCluster.getClientConfig();
    jdbc = JdbcClient.connect(config);
    clients.add(TidemarkClient.connect(config));
    clients.add(TidemarkClient.connect(faultCluster.getGatewayConfig()));
    newestBound =
        new LowerBound.Maximum(faultCluster.getCluster().getCommitToken(clients.get(0), shard));
    clients.forEach(client -> loops.startLoop(client, 0, this::checkSnapshotAndEvents));
    for (TidemarkClient client :
        SingleServerClients.connectAll(faultCluster.getGatewayConfig(), shard)) {
      clients.add(client);
      loops.startLoop(client, READ_INTERVAL_MS, this::checkReads);
    }
    loops.startLoop(jdbc, WRITE_INTERVAL_MS, this::incrementVersion);
  }

  /** Stops the load, throws if a check has failed, and returns the counts for the report. */
  Map<String, Long> verifyAnswers() throws Exception {
    loops.awaitEnd();
    assertThat(counts).containsKeys("cascade_events", "derived_reads", "derived_snapshots");
    return counts;
  }

  @Override
  public void close() {
    loops.close();
    jdbc.close();
    clients.forEach(TidemarkClient::close);
  }

  private static List<String> listSetupStatements() {
    List<String> statements =
        new ArrayList<>(List.of("CREATE DATABASE " + DATABASE, "USE " + DATABASE));
    for (String parent : List.of("updated_parent", "deleted_parent")) {
      statements.add("CREATE TABLE " + parent + " (version BIGINT PRIMARY KEY)");
      statements.add("INSERT INTO " + parent + " VALUES (0)");
    }
    for (Table table : Table.values()) {
      statements.add(
          "CREATE TABLE %s (id INT PRIMARY KEY, version BIGINT, %s)"
              .formatted(table.getTableName(), table.definition));
      table
          .computeRows(0)
          .forEach(
              (id, values) ->
                  statements.add(
                      "INSERT INTO %s (id, version) VALUES (%d, %d)"
                          .formatted(table.getTableName(), id, values.version())));
    }
    return statements;
  }

  private void incrementVersion(JdbcClient writer) throws SQLException {
    try (Connection connection = writer.getPrimaryDataSource(shard).getConnection();
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      for (String sql :
          List.of(
              "USE " + DATABASE,
              "SELECT version + 1 INTO @next FROM stored_column WHERE id = 0 FOR UPDATE",
              "UPDATE stored_column SET version = @next",
              "UPDATE virtual_column SET version = @next",
              "UPDATE updated_parent SET version = @next",
              "INSERT INTO deleted_parent VALUES (@next)",
              "INSERT INTO delete_cascade VALUES (@next % 2, @next)",
              "UPDATE set_null SET version = @next WHERE id = @next % 2",
              "DELETE FROM deleted_parent WHERE version < @next")) {
        statement.execute(sql);
      }
      connection.commit();
    }
  }

  private void checkReads(TidemarkClient client) throws InterruptedException {
    for (Table table : Table.values()) {
      LowerBound bound = newestBound.getBound();
      ReadResult result = client.read(bound.token(), table.getTableName(), KEYS);
      Map<Long, Values> rows = new HashMap<>();
      result.rows().stream()
          .filter(Objects::nonNull)
          .forEach(row -> rows.put(row.getLong("id"), Values.of(row)));
      long version = findVersion(rows);
      String description = "%s from %s for %s".formatted(table, result.nodeId(), bound);
      assertThat(version).as(description).isGreaterThanOrEqualTo(bound.counter());
      assertThat(rows).as(description).isEqualTo(table.computeRows(version));
      newestBound.raiseBound(result.token(), version);
      counts.merge("derived_reads", 1L, Long::sum);
    }
  }

  /** Takes a snapshot, and checks the copy after each transaction until the next one is due. */
  private void checkSnapshotAndEvents(TidemarkClient client) throws InterruptedException {
    Map<Table, Map<Long, Values>> copy = new EnumMap<>(Table.class);
    var request =
        SubscriptionRequest.builder()
            .shard(shard)
            .from(StartPosition.snapshot())
            .requireTables(false);
    for (Table table : Table.values()) {
      copy.put(table, new HashMap<>());
      request.table(table.getTableName());
    }
    LowerBound bound = newestBound.getBound();
    long deadlineNs = System.nanoTime() + SNAPSHOT_INTERVAL_NS;
    try (Subscription subscription = client.subscribe(request.build())) {
      while (!loops.isStopped()) {
        EventBatch batch = subscription.pollBatch(Duration.ofMillis(200));
        if (batch == null) {
          continue;
        }
        batch.events().forEach(event -> applyEvent(event, copy));
        // A lagging replica can start its snapshot before the tables were filled.
        if (batch.snapshot() == null
            && batch.resumeToken().isEndOfPosition()
            && batch.resumeToken().position() >= bound.token().position()) {
          checkCopy(copy, batch, bound);
          if (System.nanoTime() - deadlineNs > 0) {
            counts.merge("derived_snapshots", 1L, Long::sum);
            return;
          }
        }
      }
    }
  }

  private void checkCopy(Map<Table, Map<Long, Values>> copy, EventBatch batch, LowerBound bound) {
    long version = findVersion(copy.get(Table.STORED_COLUMN));
    assertThat(version).as("the copy after %s", bound).isGreaterThanOrEqualTo(bound.counter());
    copy.forEach(
        (table, rows) ->
            assertThat(rows)
                .as("the copy of %s at %s", table, batch.resumeToken())
                .isEqualTo(table.computeRows(version)));
    newestBound.raiseBound(batch.resumeToken(), version);
  }

  private void applyEvent(ChangeEvent event, Map<Table, Map<Long, Values>> copy) {
    if (event.operation() == Operation.DDL) {
      return;
    }
    Map<Long, Values> rows =
        copy.get(Table.valueOf(event.table().table().toUpperCase(Locale.ROOT)));
    Values after = event.after() == null ? null : Values.of(event.after());
    if (event.operation() == Operation.CASCADE) {
      Values before = Values.of(event.before());
      for (long id : List.copyOf(rows.keySet())) {
        rows.compute(id, (key, values) -> before.equals(values) ? after : values);
      }
      counts.merge("cascade_events", 1L, Long::sum);
    } else {
      rows.compute(event.key().getLong(0), (key, values) -> after);
    }
  }

  private static long findVersion(Map<Long, Values> rows) {
    return rows.values().stream()
        .map(Values::version)
        .filter(Objects::nonNull)
        .reduce(-1L, Math::max);
  }
}
