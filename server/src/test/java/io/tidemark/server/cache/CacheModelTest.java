package io.tidemark.server.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.mysql.catalog.CachePolicy;
import io.tidemark.mysql.charset.Collation;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.protocol.task.TaskGuard;
import io.tidemark.server.change.CacheEffect;
import io.tidemark.server.change.CacheEffect.Cascade;
import io.tidemark.server.change.CacheEffect.InvalidateTable;
import io.tidemark.server.change.CacheEffect.PutRow;
import io.tidemark.server.change.DecodedTransaction;
import io.tidemark.server.read.TestShard;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;

/** Compares the cache with a model of a child table whose rows change with and without images. */
class CacheModelTest {
  private static final TableName TABLE = new TableName("shop", "items");
  private static final List<String> PARENT = List.of("parent");

  /** A virtual column that is 1 where {@code parent} is NULL. */
  private static final List<String> IS_ORPHAN = List.of("is_orphan");

  /** The collation ignores case and accents. The accented spelling has no collation key. */
  private static final String SPELLINGS = "aAabBcddeEffghhé";

  private record Query(CacheFill fill, @Nullable Key where, List<Row> rows) {}

  private static final class Schedule {
    final Random random;
    final boolean isText;
    final TableSchema schema;
    final CachePolicy policy;
    final RowCache cache;
    final List<SortedMap<String, Row>> states = new ArrayList<>(List.of(new TreeMap<>()));
    final Map<Long, DecodedTransaction> transactions = new HashMap<>();
    final Queue<Runnable> ownerTasks = new ArrayDeque<>();
    final List<Query> queries = new ArrayList<>();
    int appliedPosition;
    int keyHitCount;
    int whereHitCount;
    int restoredCount;

    Schedule(long seed, boolean isText, boolean hasExactImages) {
      random = new Random(seed);
      this.isText = isText;
      ColumnType type = isText ? ColumnType.VARCHAR : ColumnType.BIGINT;
      schema =
          new TableSchema(
              TABLE,
              List.of(
                  Column.of("id", type),
                  new Column("parent", type, false, true, 0, 0),
                  Column.of("is_orphan", ColumnType.BIGINT),
                  Column.of("version", ColumnType.BIGINT)),
              List.of(0));
      policy =
          new CachePolicy(
              CachePolicy.of(schema, index -> Collation.UNICODE_CI_NO_PAD).collations(),
              hasExactImages,
              Set.of(PARENT));
      cache = new RowCache(random.nextBoolean() ? 6_000 : 1 << 18, transactions::get);
      cache.prepareVisible(0);
      cache.setOwner(ownerTasks::add);
    }

    void runStep() {
      switch (random.nextInt(14)) {
        case 0 -> commitTransaction();
        case 1 -> appliedPosition = random.nextInt(appliedPosition, states.size());
        case 2 -> cache.prepareVisible(appliedPosition);
        case 3 -> cache.prepareRelease(states.size() - 1);
        case 4, 5 -> Optional.ofNullable(ownerTasks.poll()).ifPresent(Runnable::run);
        case 6, 7 -> completeQueries();
        case 8, 9 -> readKey();
        case 10, 11 -> readEvictedKey();
        default -> readWhere();
      }
    }

    void commitTransaction() {
      SortedMap<String, Row> state = new TreeMap<>(states.get(states.size() - 1));
      List<CacheEffect> effects = new ArrayList<>();
      for (int count = 1 + random.nextInt(3); count > 0; count--) {
        int kind = random.nextInt(40);
        if (kind == 0) {
          state.remove(foldValue(drawValue()));
          effects.add(new InvalidateTable(TABLE, drawElement(InvalidateTable.Cause.values())));
        } else {
          effects.add(kind < 8 ? runCascade(state) : changeRow(state));
        }
      }
      if (random.nextInt(8) == 0) {
        // Evicts every row of the smaller cache.
        Row filler = Row.of(TestShard.SCHEMA, 1, "x".repeat(180));
        effects.addAll(
            Collections.nCopies(
                25, new PutRow(TestShard.SCHEMA, TestShard.POLICY, Key.of(1), null, filler)));
      }
      transactions.put((long) states.size(), new DecodedTransaction(states.size(), effects));
      states.add(state);
    }

    CacheEffect changeRow(Map<String, Row> state) {
      Object drawnId = drawValue();
      Row before = state.remove(foldValue(drawnId));
      Object id = before == null ? drawnId : before.getObject(0);
      Row logged = null;
      if (before == null || random.nextInt(3) > 0) {
        Row after = Row.of(schema, id, drawValue(), 0, random.nextInt());
        state.put(foldValue(id), after);
        logged = policy.hasExactImages() ? after : Row.of(schema, id, after.getObject(1), 0, 0);
      }
      boolean isRepair = random.nextInt(10) == 0;
      return new PutRow(
          schema,
          policy,
          Key.of(id),
          isRepair ? Row.of(schema, id, drawValue(), 0, 0) : before,
          logged);
    }

    CacheEffect runCascade(Map<String, Row> state) {
      Key values = Key.of(drawValue()).withColumnNames(PARENT);
      Cascade.Action action = drawElement(Cascade.Action.values());
      for (Row row : selectRows(state, values)) {
        if (action == Cascade.Action.DELETE) {
          state.values().remove(row);
        } else if (action == Cascade.Action.SET_NULL) {
          state.put(
              foldValue(row.getObject(0)),
              Row.of(schema, row.getObject(0), null, 1, row.getObject(3)));
        }
      }
      return new Cascade(TABLE, values, isText ? Cascade.Action.UNCERTAIN : action);
    }

    void readKey() {
      Object id = drawValue();
      List<Key> keys = List.of(Key.of(id));
      RowSet cached = cache.findRows(TABLE, keys, 0);
      if (cached == null) {
        queries.add(
            new Query(
                cache.beginFill(TABLE, keys, random.nextBoolean()),
                null,
                Collections.singletonList(states.get(appliedPosition).get(foldValue(id)))));
      } else {
        assertThat(cached.rows()[0])
            .isEqualTo(states.get((int) cached.position()).get(foldValue(id)));
        keyHitCount++;
      }
    }

    /** Reads from the log, and as a client that holds any one of the key's events. */
    void readEvictedKey() {
      Object id = drawValue();
      List<Key> keys = List.of(Key.of(id));
      Row expected = states.get((int) cache.getPosition()).get(foldValue(id));
      CacheLookup lookup = CacheLookup.of(keys);
      cache.lookUpKeys(TABLE, lookup);
      if (lookup.trySelect(0, 1, 0)) {
        return;
      }
      for (DecodedTransaction transaction : transactions.values()) {
        for (int index = 0; index < Math.min(3, transaction.effects().size()); index++) {
          int eventIndex = index;
          if (transaction.effects().get(index) instanceof PutRow put
              && put.table().equals(TABLE)
              && put.key().equals(keys.get(0))
              && put.after() != null
              && lookup.trySelect(
                  0,
                  1,
                  0,
                  (rows, rowIndex) ->
                      rows.isWrittenBy(
                          rowIndex, schema.getFingerprint(), transaction.position(), eventIndex))) {
            assertThat(put.after()).isEqualTo(expected);
          }
        }
      }
      CacheFill fill = cache.beginFill(TABLE, keys, /* isLive= */ false);
      RowSet restored = cache.restoreRows(TABLE, keys, 0, transactions::get);
      if (restored != null) {
        assertThat(restored.rows()[0]).isEqualTo(expected);
        restoredCount++;
        if (random.nextBoolean()) {
          cache.completeFill(fill, restored, restored.position());
        }
      }
    }

    void readWhere() {
      Key values =
          random.nextInt(4) == 0
              ? Key.of(random.nextInt(2)).withColumnNames(IS_ORPHAN)
              : Key.of(drawValue()).withColumnNames(PARENT);
      RowSet cached = cache.findWhere(TABLE, values, 0);
      if (cached == null) {
        queries.add(
            new Query(
                cache.beginFill(TABLE, List.of(), random.nextBoolean()),
                values,
                selectRows(states.get(appliedPosition), values)));
      } else {
        assertThat(cached.rows())
            .containsExactlyElementsOf(selectRows(states.get((int) cached.position()), values));
        whereHitCount++;
      }
    }

    void completeQueries() {
      while (!queries.isEmpty() && random.nextInt(4) > 0) {
        Query query = queries.remove(random.nextInt(queries.size()));
        RowSet rows =
            new RowSet(
                schema,
                policy,
                query.rows().toArray(new Row[0]),
                random.nextInt(appliedPosition, states.size()));
        if (query.where() == null) {
          cache.completeFill(query.fill(), rows);
        } else {
          cache.completeWhereFill(query.fill(), query.where(), rows, query.fill().startPosition);
        }
      }
    }

    Object drawValue() {
      return isText
          ? String.valueOf(SPELLINGS.charAt(random.nextInt(SPELLINGS.length())))
          : random.nextInt(6);
    }

    <T> T drawElement(T[] elements) {
      return elements[random.nextInt(elements.length)];
    }
  }

  @Property(tries = 400, seed = "20270108")
  void everyHitEqualsTheStateAtItsPosition(
      @ForAll long seed, @ForAll boolean isText, @ForAll boolean hasExactImages) {
    long failureCount = TaskGuard.getFailureCount();
    Schedule schedule = new Schedule(seed, isText, hasExactImages);
    for (int step = 0; step < 4_000; step++) {
      schedule.runStep();
    }
    assertThat(schedule.keyHitCount).isGreaterThan(20);
    assertThat(schedule.whereHitCount).isGreaterThan(10);
    if (hasExactImages && schedule.cache.getSizeBytes() <= 6_000) {
      assertThat(schedule.restoredCount).isPositive();
    }
    assertThat(TaskGuard.getFailureCount()).isEqualTo(failureCount);
  }

  private static List<Row> selectRows(Map<String, Row> state, Key values) {
    String column = values.getColumnNames().get(0);
    String value = foldValue(values.getValues().get(0));
    return state.values().stream()
        .filter(row -> foldValue(row.getObject(column)).equals(value))
        .toList();
  }

  private static String foldValue(@Nullable Object value) {
    return String.valueOf(value).toLowerCase(Locale.ROOT).replace('é', 'e');
  }
}
