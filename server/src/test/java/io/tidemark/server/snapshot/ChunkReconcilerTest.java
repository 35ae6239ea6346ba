package io.tidemark.server.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.mysql.catalog.CachePolicy;
import io.tidemark.mysql.decode.Change;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ChunkReconcilerTest {
  private static final TableName TABLE = new TableName("shop", "items");
  private static final Column PARENT_ID = Column.of("parent_id", ColumnType.INT);
  private static final TableSchema SCHEMA =
      new TableSchema(TABLE, List.of(Column.of("id", ColumnType.INT), PARENT_ID), List.of(0));
  private static final TableSchema FOREIGN_KEY =
      new TableSchema(TABLE, List.of(PARENT_ID), List.of());

  @Property(seed = "1", tries = 3000, maxDiscardRatio = 1)
  void rowsFromAnyPositionOfAWindowAndItsChangesGiveTheFinalState(@ForAll Random random) {
    Map<Integer, Integer> table = new TreeMap<>();
    for (int id = 0; id < 10; id++) {
      table.put(id, random.nextInt(5));
    }
    List<Change> window = new ArrayList<>();
    List<Row> scannedRows = selectRows(table);
    for (int remainingCount = random.nextInt(8); remainingCount > 0; remainingCount--) {
      Change change = createChange(random);
      window.add(change);
      applyChange(change, table);
      if (random.nextBoolean()) {
        scannedRows = selectRows(table);
      }
    }

    var reconciler = new ChunkReconciler(scannedRows);
    window.forEach(reconciler::applyChange);
    Assume.that(reconciler.getRows() != null);

    Map<Integer, Integer> copy = new TreeMap<>();
    for (Row row : reconciler.getRows()) {
      assertThat(window).noneMatch(change -> row.getKey().equals(change.key()));
      copy.put(row.getInt(0), row.getInt(1));
    }
    window.forEach(change -> applyChange(change, copy));
    assertThat(copy).isEqualTo(table);
  }

  private static List<Row> selectRows(Map<Integer, Integer> table) {
    return table.keySet().stream().map(id -> Row.of(SCHEMA, id, table.get(id))).toList();
  }

  private static Change createChange(Random random) {
    int id = random.nextInt(10);
    int parentId = random.nextInt(5);
    boolean isDelete = random.nextInt(3) == 0;
    if (random.nextBoolean()) {
      Row before = Row.of(FOREIGN_KEY, random.nextInt(5));
      Row after = isDelete ? null : Row.of(FOREIGN_KEY, parentId);
      return new Change(
          Operation.CASCADE, FOREIGN_KEY, null, before, after, null, CachePolicy.NONE);
    }
    Operation operation = isDelete ? Operation.DELETE : Operation.UPDATE;
    Row after = isDelete ? null : Row.of(SCHEMA, id, parentId);
    return new Change(operation, SCHEMA, Key.of(id), null, after, null, CachePolicy.NONE);
  }

  private static void applyChange(Change change, Map<Integer, Integer> table) {
    if (change.operation() == Operation.CASCADE) {
      int oldParentId = change.before().getInt(0);
      if (change.after() == null) {
        table.values().removeIf(parentId -> parentId == oldParentId);
      } else {
        table.replaceAll(
            (id, parentId) -> parentId == oldParentId ? change.after().getInt(0) : parentId);
      }
    } else if (change.after() == null) {
      table.remove((int) change.key().getLong(0));
    } else {
      table.put(change.after().getInt(0), change.after().getInt(1));
    }
  }
}
