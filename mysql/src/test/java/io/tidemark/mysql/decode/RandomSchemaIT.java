package io.tidemark.mysql.decode;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.mysql.query.TableDescription;
import io.tidemark.mysql.query.TableReader;
import io.tidemark.mysql.testing.RandomTable;
import io.tidemark.mysql.testing.RandomValues;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Checks on random schemas, rows and DDL that decoded changes, reads by key and scans all give what
 * SELECT gives. {@code -Dtidemark.firstSeed} and {@code -Dtidemark.seedCount} select other seeds.
 */
class RandomSchemaIT extends RecordingTest {

  private final List<Row> rows = new ArrayList<>();
  private final Map<Key, Row> rowsByKey = new LinkedHashMap<>();

  static LongStream getSeeds() {
    long firstSeed = Long.getLong("tidemark.firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("tidemark.seedCount", 40));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  @ValueSource(longs = {110, 361, 385, 1275, 1867}) // FLOAT(M,D), TIME and SET keys.
  void changesAndReadsEqualSelect(long seed) throws Exception {
    RandomValues random = new RandomValues(seed);
    RandomTable table =
        new RandomTable(new TableName(RecordingSession.DATABASE, "t"), random.nextInt(4), random);
    try {
      session.recordChanges(
          RandomTable.SESSION_SQL,
          "SET binlog_row_value_options = " + random.chooseFrom("''", "PARTIAL_JSON"),
          "SET binlog_transaction_compression = " + random.nextChance(4),
          table.getCreateSql());
      checkWrites(table);
      session.recordChanges(table.nextAlter());
      if (seed % 2 == 0) {
        session.recordChanges(RecordingSession.ADD_PADDING_SQL);
      }
      checkWrites(table);
    } catch (AssertionError | Exception e) {
      throw new AssertionError("seed " + seed + ": " + table.getCreateSql(), e);
    }
  }

  private void checkWrites(RandomTable table) throws Exception {
    TableDescription description = session.describeTable("t");
    rowsByKey.clear();
    rows.clear();
    rows.addAll(session.selectRows("t"));
    List<String> statements = new ArrayList<>(List.of("BEGIN", table.nextInsert(15)));
    for (int index = 0; index < 25; index++) {
      statements.add(table.nextWrite());
    }
    statements.add("COMMIT");
    for (Change change : session.recordChanges(statements.toArray(String[]::new))) {
      assertThat(change.schema()).isEqualTo(description.getSchema());
      assertThat(change.cachePolicy()).isEqualTo(description.getCachePolicy());
      applyChange(change);
    }
    assertThat(rows).containsExactlyInAnyOrderElementsOf(session.selectRows("t"));
    if (description.getSchema().hasPrimaryKey()) {
      checkReadsByKey(session.getReaderConnection(), description);
      assertThat(session.scanRows("t", 3)).containsExactlyInAnyOrderElementsOf(rows);
    }
  }

  private void applyChange(Change change) {
    if (change.before() != null) {
      assertThat(rows).contains(change.before());
      rows.remove(change.before());
    }
    if (change.after() != null) {
      rows.add(change.after());
    }
    rowsByKey.put(change.key(), change.after());
  }

  private void checkReadsByKey(Connection connection, TableDescription description)
      throws SQLException {
    List<Key> keys = List.copyOf(rowsByKey.keySet());
    List<Row> batch = TableReader.readRows(connection, description, keys, Long.MAX_VALUE);
    for (int index = 0; index < keys.size(); index++) {
      Key key = keys.get(index);
      assertThat(description.getSchema().normalizeKey(key)).isEqualTo(key);
      Row row = batch.get(index);
      if (row != null
          && rowsByKey.get(key) == null
          && !description.getCachePolicy().comparesByBytes(description.getSchema(), List.of())) {
        // To MySQL, a deleted key can equal the key of an existing row, such as 'a' and 'A'.
        assertThat(row).isIn(rows);
      } else {
        assertThat(row).as("key %s in a batch", key).isEqualTo(rowsByKey.get(key));
      }
      // MySQL plans a query with one key differently.
      assertThat(TableReader.readRows(connection, description, List.of(key), 1))
          .as("single key %s", key)
          .containsExactly(row);
    }
  }
}
