package io.tidemark.server.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.server.change.CacheEffect.PutRow;
import io.tidemark.server.read.TestShard;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class RowStoreTest {
  @Property(tries = 100, seed = "20270108")
  void returnsTheLastImageOfAKeyOrAMiss(@ForAll long seed) {
    Random random = new Random(seed);
    CacheContents contents = new CacheContents(2_000 + random.nextInt(20_000));
    RowStore store = contents.store;
    Map<List<Object>, Row> expectedRows = new HashMap<>();
    List<TableSchema> schemas =
        List.of(
            TestShard.SCHEMA,
            new TableSchema(new TableName("a", "b"), TestShard.SCHEMA.getColumns(), List.of(0)));
    int hitCount = 0;
    for (int step = 0; step < 3_000; step++) {
      TableSchema schema = schemas.get(random.nextInt(2));
      long id = random.nextInt(100) * 1_000L;
      List<Object> rowId = List.of(schema, id);
      CacheLookup lookup = CacheLookup.of(List.of(Key.of(id + 1_000), Key.of(id)));
      store.lookUpKeys(schema.getTable(), lookup);
      if (lookup.trySelect(1, 1, 0)) {
        assertThat(expectedRows).containsEntry(rowId, lookup.toRowSet().rows()[0]);
        hitCount++;
      }
      String value = step + "x".repeat(random.nextInt(10) == 0 ? random.nextInt(1_000) : 0);
      Row row = random.nextInt(5) == 0 ? null : Row.of(schema, id, value);
      contents.applyEffect(new PutRow(schema, TestShard.POLICY, Key.of(id), null, row), step + 1L);
      expectedRows.put(rowId, row);
      if (random.nextInt(1_000) == 0) {
        store.clear();
        expectedRows.clear();
      }
    }
    assertThat(hitCount).isGreaterThan(100);
  }
}
