package io.tidemark.it.schema;

import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** A consumer that applies events, including the DDL of {@link SchemaWorkload}. Not thread-safe. */
final class ShardMirror {
  private static final Predicate<Map<String, Object>> ALL_ROWS = row -> true;
  private static final Predicate<Map<String, Object>> FIRST_PARTITION =
      row -> (long) row.get("id") % 2 == 0;

  private final TidemarkClient client;
  private final Map<TableName, TableMirror> tables = new HashMap<>();

  ShardMirror(TidemarkClient client) {
    this.client = client;
  }

  Set<TableName> getTableNames() {
    return Set.copyOf(tables.keySet());
  }

  TableMirror getTable(TableName name) {
    return tables.computeIfAbsent(name, key -> new TableMirror());
  }

  void applyEvent(ChangeEvent event) throws InterruptedException {
    TableMirror table = getTable(event.table());
    switch (event.operation()) {
      case CREATE, UPDATE, DELETE, READ -> table.applyRowChange(event);
      case TRUNCATE -> table.removeRows(ALL_ROWS);
      case CASCADE -> {
        if (event.before() == null) {
          removeAbsentRows(table, event);
        } else {
          table.applyCascade(event.before(), event.after());
        }
      }
      case DDL -> {
        // A statement has one event for each table that it affects.
        if (event.token().index() == 0) {
          applyDdl(table, event.ddl());
        }
      }
    }
  }

  private void removeAbsentRows(TableMirror table, ChangeEvent event) throws InterruptedException {
    List<Key> keys = table.getKeys();
    List<Row> rows = client.read(event.token(), event.table(), keys).rows();
    for (int index = 0; index < keys.size(); index++) {
      if (rows.get(index) == null) {
        table.removeKey(keys.get(index));
      }
    }
  }

  private void applyDdl(TableMirror table, String sql) {
    if (sql.contains(SchemaWorkload.ADD_COLUMN)) {
      table.getRows().forEach(row -> row.put("extra", 7L));
    } else if (sql.contains(SchemaWorkload.DROP_COLUMN)) {
      table.getRows().forEach(row -> row.remove("extra"));
    } else if (sql.equals(SchemaWorkload.SWAP_TABLES)) {
      swapRows(table, "ledger.prices_b", ALL_ROWS);
    } else if (sql.equals(SchemaWorkload.EXCHANGE_PARTITION)) {
      swapRows(table, "ledger.staging", FIRST_PARTITION);
    } else if (sql.equals(SchemaWorkload.TRUNCATE_PARTITION)) {
      table.removeRows(FIRST_PARTITION);
    } else if (sql.startsWith("DROP TABLE")) {
      table.removeRows(ALL_ROWS);
    } else if (sql.startsWith("RENAME TABLE ")) {
      for (String pair : sql.substring("RENAME TABLE ".length()).split(", ", -1)) {
        String[] names = pair.split(" TO ", -1);
        tables.put(TableName.parse(names[1]), tables.remove(TableName.parse(names[0])));
      }
    } else if (!sql.startsWith("CREATE ") && !sql.endsWith("ABLE KEYS */")) {
      throw new AssertionError("unexpected DDL: " + sql);
    }
  }

  private void swapRows(
      TableMirror table, String otherName, Predicate<Map<String, Object>> condition) {
    TableMirror other = getTable(TableName.parse(otherName));
    var movedRows = table.removeRows(condition);
    table.addRows(other.removeRows(ALL_ROWS));
    other.addRows(movedRows);
  }
}
