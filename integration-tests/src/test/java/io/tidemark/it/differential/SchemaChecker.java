package io.tidemark.it.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.CopyReader;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.RetryableException;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.protocol.wire.ReadRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * Compares every view of one schema with the primary's rows, while nothing writes to it. Not
 * thread-safe.
 */
final class SchemaChecker implements AutoCloseable {
  private final TestCluster cluster;
  private final int shard;
  private final TidemarkClient client;
  private final SchemaLoad load;
  private final Counters counters;
  private final String database;
  private final Subscription subscription;
  private final Map<TableName, EventMirror> mirrors;
  private final Map<TableName, List<Row>> expectedRows = new TreeMap<>();
  private final Map<TableName, TableSchema> schemas = new TreeMap<>();
  private final Map<TableName, Set<String>> indexedColumns = new TreeMap<>();

  SchemaChecker(
      TestCluster cluster, int shard, TidemarkClient client, SchemaLoad load, Counters counters)
      throws Exception {
    this.cluster = cluster;
    this.shard = shard;
    this.client = client;
    this.load = load;
    this.counters = counters;
    database = load.getSchema().getDatabase();
    mirrors = createMirrors();
    subscription = subscribeFrom(StartPosition.latest());
    subscription.whenStarted().get();
  }

  SchemaLoad getLoad() {
    return load;
  }

  /** Takes the expected rows from {@code primary}, which must have all confirmed transactions. */
  void readExpectedRows(NodeStatus primary) throws Exception {
    try (CopyReader copy = new CopyReader(cluster, primary)) {
      for (TableName table : mirrors.keySet()) {
        schemas.put(table, copy.readSchema(table));
        expectedRows.put(table, copy.selectRows(table));
        indexedColumns.put(
            table, schemas.get(table).hasPrimaryKey() ? copy.listLeadingColumns(table) : Set.of());
      }
      for (SqlSession session : load.getSessions()) {
        assertThat(copy.selectRows(new TableName(database, session.getName())))
            .map(row -> row.getObject(0).toString())
            .as("the receipts of %s on %s", session.getName(), primary.id())
            .containsAll(session.getConfirmedReceipts());
      }
    }
  }

  /** Reads every key that a table ever had from {@code node}. */
  void checkTokenReads(NodeStatus node, Token token, boolean allowsRefusal) throws Exception {
    for (TableName table : mirrors.keySet()) {
      Set<Key> keys = new HashSet<>(mirrors.get(table).getSeenKeys());
      expectedRows.get(table).stream().map(Row::getKey).filter(Objects::nonNull).forEach(keys::add);
      if (keys.isEmpty()) {
        continue;
      }
      try {
        List<Row> rows =
            CopyReader.readRows(cluster, node, token, schemas.get(table), List.copyOf(keys));
        assertEqualRows("a token read on " + node.id(), table, toValues(rows));
        counters.add("keys read", keys.size());
      } catch (RetryableException e) {
        assertThat(allowsRefusal).as("%s may refuse with %s", node.id(), e).isTrue();
        counters.increment("reads refused retryably");
      }
    }
  }

  /** Reads every likely value of every indexed column from {@code node}, in one request. */
  void checkRelatedReads(NodeStatus node, Token token, boolean allowsRefusal) throws Exception {
    List<ReadRequest> requests = new ArrayList<>();
    indexedColumns.forEach(
        (table, columns) -> {
          for (int value = 0; value <= 2 * RandomSchema.MAX_ID; value++) {
            for (String column : columns) {
              requests.add(ReadRequest.ofWhere(table.toString(), column, String.valueOf(value)));
            }
          }
        });
    try {
      Iterator<List<Row>> results =
          CopyReader.readWhere(cluster, node, token, schemas, requests).iterator();
      for (ReadRequest request : requests) {
        List<Row> expected = selectExpectedRows(request);
        assertThat(toValues(results.next()))
            .as("%s on %s", request, node.id())
            .isEqualTo(toValues(expected));
        counters.add("rows read by where", expected.size());
      }
    } catch (RetryableException e) {
      assertThat(allowsRefusal).as("%s may refuse with %s", node.id(), e).isTrue();
      counters.increment("reads refused retryably");
    }
  }

  /** Every primary key is {@code (id)} or {@code (id, v)}, and an id is a number or its digits. */
  private List<Row> selectExpectedRows(ReadRequest where) {
    Object value = where.keys().get(0).getValues().get(0);
    return expectedRows.get(where.table()).stream()
        .filter(row -> value.equals(String.valueOf(row.getObject(where.keyColumns().get(0)))))
        .sorted(
            Comparator.comparing(
                    (Row row) ->
                        row.getObject("id") instanceof String text
                            ? text
                            : "%20s".formatted(row.getObject("id")))
                .thenComparing(row -> row.getLong("v")))
        .toList();
  }

  /** Compares the rows of {@code node}'s MySQL server, which must have applied the log. */
  void checkCopy(NodeStatus node) throws Exception {
    try (CopyReader copy = new CopyReader(cluster, node)) {
      for (TableName table : mirrors.keySet()) {
        assertEqualRows("the copy on " + node.id(), table, toValues(copy.selectRows(table)));
        counters.increment("table copies compared");
      }
    }
  }

  void checkSnapshotAndEvents(Token token) throws InterruptedException {
    Map<TableName, EventMirror> snapshots = createMirrors();
    try (Subscription snapshot = subscribeFrom(StartPosition.snapshot())) {
      consumeEvents(snapshot, token, snapshots);
    }
    consumeEvents(subscription, token, mirrors);
    for (TableName table : mirrors.keySet()) {
      assertEqualRows("a snapshot", table, snapshots.get(table).getRows());
      EventMirror mirror = mirrors.get(table);
      counters.increment(
          mirror.resolveUnknownValues(snapshots.get(table).getRows())
              ? "tables compared with events that leave values unknown"
              : "tables compared with events alone");
      assertEqualRows("the sum of the events", table, mirror.getRows());
    }
    load.markTranscriptChecked();
  }

  private void consumeEvents(Subscription source, Token end, Map<TableName, EventMirror> targets)
      throws InterruptedException {
    EventBatch batch;
    long deadlineNs = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
    do {
      batch = source.pollBatch(TestCluster.TIMEOUT);
      assertThat(batch != null && System.nanoTime() < deadlineNs)
          .as("the events of %s reach %s", database, end)
          .isTrue();
      for (ChangeEvent event : batch.events()) {
        counters.increment("events of kind " + event.operation().getJsonName());
        if (targets.containsKey(event.table())) {
          load.getTranscript().add(describeEvent(event));
          targets.get(event.table()).applyEvent(event);
          if (targets.get(event.table()).hasNullVirtualValue(event)) {
            counters.increment("exception: an event has a virtual value of an adjusted NULL");
          }
        }
      }
    } while (batch.snapshot() != null || end.isAfter(batch.resumeToken()));
  }

  private static String describeEvent(ChangeEvent event) {
    return "-- event %d %s %s %s -> %s"
        .formatted(
            event.token().position(),
            event.operation(),
            event.table(),
            event.before(),
            event.after());
  }

  private void assertEqualRows(String view, TableName table, List<Map<String, Object>> actualRows) {
    Map<Map<String, Object>, Integer> excessCounts = new HashMap<>();
    actualRows.forEach(row -> excessCounts.merge(row, 1, Integer::sum));
    toValues(expectedRows.get(table)).forEach(row -> excessCounts.merge(row, -1, Integer::sum));
    excessCounts.values().removeIf(count -> count == 0);
    if (view.startsWith("the copy") && isKnownDefect(table, excessCounts)) {
      throw new KnownDefect(table + ": " + excessCounts);
    }
    assertThat(excessCounts)
        .as("rows of %s that %s has in excess of the primary", table, view)
        .isEmpty();
  }

  /**
   * Returns whether keyless rows differ only in stored values that the applier recomputes, and none
   * has a unique value by which the applier could find it.
   */
  private boolean isKnownDefect(TableName table, Map<Map<String, Object>, Integer> excessCounts) {
    if (excessCounts.isEmpty() || schemas.get(table).hasPrimaryKey()) {
      return false;
    }
    Map<Map<String, Object>, Integer> baseCounts = new HashMap<>();
    excessCounts.forEach(
        (row, count) -> {
          Map<String, Object> base = new HashMap<>(row);
          mirrors.get(table).removeRecomputedValues(base);
          baseCounts.merge(base, count, Integer::sum);
        });
    boolean hasUniqueIndex = load.getSchema().hasUniqueIndex(table.table());
    return baseCounts.values().stream().allMatch(count -> count == 0)
        && baseCounts.keySet().stream().allMatch(row -> !hasUniqueIndex || row.get("id") == null);
  }

  private static List<Map<String, Object>> toValues(List<Row> rows) {
    return rows.stream().filter(Objects::nonNull).map(EventMirror::toValues).toList();
  }

  private Map<TableName, EventMirror> createMirrors() {
    Map<TableName, EventMirror> result = new TreeMap<>();
    for (RandomSchema.Table table : load.getSchema().getTables()) {
      result.put(new TableName(database, table.name()), new EventMirror(load, table.name()));
    }
    return result;
  }

  private Subscription subscribeFrom(StartPosition start) {
    return client.subscribe(
        SubscriptionRequest.builder().shard(shard).table(database + ".*").from(start).build());
  }

  @Override
  public void close() throws Exception {
    subscription.close();
    load.close();
  }
}
