package io.tidemark.server.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class RowMultisetTest {
  private static final TableSchema SCHEMA =
      new TableSchema(
          new TableName("shop", "audit"), List.of(Column.of("v", ColumnType.INT)), List.of());

  private record Update(int value, int delta) {}

  @Property(seed = "1", tries = 200)
  void deliversEachRowOnceWhenEveryPassIsInterrupted(
      @ForAll @Size(max = 80) List<@IntRange(max = 30) Integer> values,
      @ForAll @Size(max = 20) List<@IntRange(max = 40) Integer> undoneInserts,
      @ForAll Random random) {
    List<Update> updates = new ArrayList<>();
    values.forEach(value -> updates.add(new Update(value, 1)));
    undoneInserts.forEach(
        value -> updates.addAll(List.of(new Update(value, 1), new Update(value, -1))));

    List<Integer> delivered = new ArrayList<>();
    long startHash = 0;
    int deliveredCount = 0;
    while (startHash < RowMultiset.HASH_LIMIT) {
      var rows = new RowMultiset(startHash, random.nextInt(1, 2000), row -> row);
      Collections.shuffle(updates, random);
      updates.forEach(update -> rows.addRow(Row.of(SCHEMA, update.value()), update.delta()));
      int unskippedCount = (int) rows.skipRows(deliveredCount);
      List<Row> chunk = rows.removeChunk();
      if (chunk.isEmpty()) {
        startHash = rows.getEndHash();
        deliveredCount = unskippedCount;
      } else {
        delivered.add(chunk.get(0).getInt(0));
        deliveredCount++;
      }
    }
    assertThat(delivered).containsExactlyInAnyOrderElementsOf(values);
  }
}
