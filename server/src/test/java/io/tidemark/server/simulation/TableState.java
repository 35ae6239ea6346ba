package io.tidemark.server.simulation;

import io.tidemark.mysql.catalog.CachePolicy;
import io.tidemark.mysql.charset.Collation;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.RowWriter;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The only table after a sequence of transactions, of which {@code lastId} is the last. */
record TableState(long lastId, GtidSet gtidSet, long[] versions) {
  static final long ABSENT = 0;

  static final List<Key> KEYS = LongStream.range(0, 8).mapToObj(id -> Key.of(id)).toList();
  static final TableState EMPTY = new TableState(0, GtidSet.EMPTY, new long[KEYS.size()]);
  static final TableSchema SCHEMA =
      new TableSchema(
          new TableName("shop", "orders"),
          List.of(Column.of("id", ColumnType.BIGINT), Column.of("version", ColumnType.BIGINT)),
          List.of(0));
  static final CachePolicy CACHE_POLICY = CachePolicy.of(SCHEMA, index -> Collation.UNKNOWN);

  static @Nullable Row createRow(int keyIndex, long version) {
    if (version == ABSENT) {
      return null;
    }
    RowWriter writer = new RowWriter();
    writer.writeLong(keyIndex);
    writer.writeLong(version);
    return writer.toRow(SCHEMA);
  }

  TableState applyTransaction(Transaction transaction) {
    long[] newVersions = versions.clone();
    transaction.keys().forEach(keyIndex -> newVersions[keyIndex] = transaction.getVersion());
    return new TableState(transaction.id(), gtidSet.with(transaction.gtid()), newVersions);
  }

  boolean hasContentOf(TableState other) {
    return gtidSet.equals(other.gtidSet) && Arrays.equals(versions, other.versions);
  }

  @Nullable Row[] selectRows(List<Key> keys) {
    @Nullable Row[] rows = new Row[keys.size()];
    for (int index = 0; index < rows.length; index++) {
      int keyIndex = KEYS.indexOf(keys.get(index));
      rows[index] = createRow(keyIndex, versions[keyIndex]);
    }
    return rows;
  }
}
