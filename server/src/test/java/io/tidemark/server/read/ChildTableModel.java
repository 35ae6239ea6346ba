package io.tidemark.server.read;

import static java.util.Objects.requireNonNull;

import io.tidemark.mysql.catalog.CachePolicy;
import io.tidemark.mysql.charset.Collation;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.server.change.CacheEffect;
import io.tidemark.server.change.CacheEffect.Cascade;
import io.tidemark.server.change.CacheEffect.InvalidateAll;
import io.tidemark.server.change.CacheEffect.InvalidateTable;
import io.tidemark.server.change.CacheEffect.PutRow;
import io.tidemark.server.change.DecodedTransaction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The states and logged effects of a table with two foreign keys, under random transactions. */
final class ChildTableModel {
  static final TableName TABLE = new TableName("shop", "items");
  private static final TableName OTHER_TABLE = new TableName("shop", "notes");

  /** The collation ignores case and accents. The accented spelling has no collation key. */
  private static final String SPELLINGS = "aAbBcdeEfé";

  /** What a schedule contains beyond integer keys and exact {@code ON DELETE CASCADE}. */
  enum Feature {
    TEXT,
    ACCENTS,
    SET_NULL,
    UNCERTAIN_CASCADES,
    INEXACT_IMAGES,
    INVALIDATIONS
  }

  final TableSchema schema;
  final CachePolicy policy;
  final Map<Long, DecodedTransaction> transactions = new HashMap<>();
  private final Random random;
  private final Set<Feature> features;
  private final List<SortedMap<String, Row>> states = new ArrayList<>(List.of(new TreeMap<>()));

  ChildTableModel(Random random, Set<Feature> features) {
    this.random = random;
    this.features = features;
    ColumnType type = features.contains(Feature.TEXT) ? ColumnType.VARCHAR : ColumnType.BIGINT;
    schema =
        new TableSchema(
            TABLE,
            List.of(
                Column.of("id", type),
                Column.of("parent", type),
                Column.of("owner", type),
                Column.of("is_orphan", ColumnType.BIGINT), // Virtual: 1 where owner is NULL.
                Column.of("version", ColumnType.BIGINT)),
            List.of(0));
    policy =
        new CachePolicy(
            CachePolicy.of(schema, index -> Collation.UNICODE_CI_NO_PAD).collations(),
            !features.contains(Feature.INEXACT_IMAGES),
            Set.of(List.of("parent"), List.of("owner")));
  }

  int getLastPosition() {
    return states.size() - 1;
  }

  void commitTransaction() {
    SortedMap<String, Row> state = new TreeMap<>(states.get(getLastPosition()));
    List<CacheEffect> effects = new ArrayList<>();
    for (int count = random.nextInt(100) == 0 ? 50 : 1 + random.nextInt(3); count > 0; count--) {
      int kind = random.nextInt(60);
      if (kind == 0 && features.contains(Feature.INVALIDATIONS)) {
        changeRow(state, new ArrayList<>());
        InvalidateTable.Cause cause = InvalidateTable.Cause.values()[random.nextInt(3)];
        effects.add(
            random.nextInt(4) == 0 ? new InvalidateAll() : new InvalidateTable(TABLE, cause));
      } else if (kind < 10) {
        effects.add(new InvalidateTable(OTHER_TABLE, InvalidateTable.Cause.DDL));
      } else if (kind < 22) {
        effects.add(runCascade(state));
      } else {
        changeRow(state, effects);
      }
    }
    transactions.put((long) states.size(), new DecodedTransaction(states.size(), effects));
    states.add(state);
  }

  ReadRequest drawRequest() {
    return switch (random.nextInt(6)) {
      case 0 -> ReadRequest.ofWhere(TABLE.toString(), "parent", drawValue());
      case 1 -> ReadRequest.ofWhere(TABLE.toString(), "OWNER", drawValue());
      case 2 -> ReadRequest.ofWhere(TABLE.toString(), "is_orphan", random.nextInt(2));
      case 3 ->
          ReadRequest.ofWhere(
              TABLE, Key.of(drawValue(), drawValue()).withColumnNames(List.of("owner", "parent")));
      default ->
          ReadRequest.of(
              TABLE,
              List.of(Key.of(drawValue()), Key.of(drawValue())).subList(0, 1 + random.nextInt(2)));
    };
  }

  /** Returns what MySQL would select at {@code position}. */
  @Nullable Row[] selectRows(ReadRequest request, long position) {
    SortedMap<String, Row> state = states.get((int) position);
    return request.isWhere()
        ? selectRows(state, request.keys().get(0)).toArray(new Row[0])
        : request.keys().stream()
            .map(key -> state.get(foldValue(key.getValues().get(0))))
            .toArray(Row[]::new);
  }

  private static List<Row> selectRows(Map<String, Row> state, Key values) {
    return state.values().stream()
        .filter(
            row ->
                foldValue(row.selectColumns(values.getColumnNames()).getValues())
                    .equals(foldValue(values.getValues())))
        .toList();
  }

  private void changeRow(Map<String, Row> state, List<CacheEffect> effects) {
    Object id = drawValue();
    Row before = state.remove(foldValue(id));
    boolean isDelete = before != null && random.nextInt(3) == 0;
    if (before != null && (isDelete || !id.equals(before.getObject(0)))) {
      effects.add(new PutRow(schema, policy, requireNonNull(before.getKey()), before, null));
      before = null;
    }
    if (!isDelete) {
      Row after = Row.of(schema, id, drawValue(), drawValue(), 0, random.nextInt());
      state.put(foldValue(id), after);
      Row logged =
          policy.hasExactImages()
              ? after
              : Row.of(schema, id, after.getObject(1), after.getObject(2), 0, 0);
      effects.add(new PutRow(schema, policy, requireNonNull(after.getKey()), before, logged));
    }
  }

  private Cascade runCascade(Map<String, Row> state) {
    boolean isOwner = random.nextBoolean();
    boolean setsNull = isOwner && features.contains(Feature.SET_NULL);
    boolean isUncertain = features.contains(Feature.UNCERTAIN_CASCADES) && random.nextBoolean();
    Key values = Key.of(drawValue()).withColumnNames(List.of(isOwner ? "owner" : "parent"));
    for (Row row :
        isUncertain && random.nextBoolean() ? List.<Row>of() : selectRows(state, values)) {
      state.values().remove(row);
      if (setsNull) {
        state.put(
            foldValue(row.getObject(0)),
            Row.of(schema, row.getObject(0), row.getObject(1), null, 1, row.getObject(4)));
      }
    }
    Cascade.Action exactAction = setsNull ? Cascade.Action.SET_NULL : Cascade.Action.DELETE;
    return new Cascade(
        TABLE,
        values,
        isUncertain || features.contains(Feature.TEXT) ? Cascade.Action.UNCERTAIN : exactAction);
  }

  private Object drawValue() {
    int spellingCount = SPELLINGS.length() - (features.contains(Feature.ACCENTS) ? 0 : 1);
    return features.contains(Feature.TEXT)
        ? String.valueOf(SPELLINGS.charAt(random.nextInt(spellingCount)))
        : random.nextInt(6);
  }

  private static String foldValue(@Nullable Object value) {
    return String.valueOf(value).toLowerCase(Locale.ROOT).replace('é', 'e');
  }
}
