package io.tidemark.server.read;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidemark.mysql.catalog.CachePolicy;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.server.stream.RowImage;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The bounded contents of a {@link RowCache} between two schema changes. One thread at a time may
 * write while any number read; the cache's lock makes a group of writes atomic.
 */
final class RowStore {
  /** The heap used by one entry besides its key and row bytes, with compressed pointers. */
  private static final int ENTRY_OVERHEAD_BYTES = 240;

  /** One row may use at most this fraction of the capacity. */
  private static final int MAX_ROW_FRACTION = 64;

  private static final CachedRow ABSENT = new CachedRow(null);

  /** A table's schema. Compared by identity, so replacing it makes the table's rows unreachable. */
  private static final class CachedTable {
    final TableSchema schema;
    final CachePolicy policy;

    CachedTable(TableSchema schema, CachePolicy policy) {
      this.schema = schema;
      this.policy = policy;
    }

    boolean hasDefinition(TableSchema otherSchema, CachePolicy otherPolicy) {
      return schema.getFingerprint() == otherSchema.getFingerprint() && policy == otherPolicy;
    }
  }

  private record RowId(CachedTable table, Key key) {}

  private record CachedRow(@Nullable Row row) {}

  private final Map<TableName, CachedTable> tables = new ConcurrentHashMap<>();
  private final Cache<RowId, CachedRow> rows;
  private final long maxRowBytes;

  RowStore(long capacityBytes) {
    maxRowBytes = Math.min(capacityBytes / MAX_ROW_FRACTION, 1 << 30);
    rows =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(capacityBytes)
            .weigher(RowStore::weighEntry)
            .build();
  }

  /** Returns the rows of {@code keys}, or null unless all of them are cached. */
  @Nullable RowSet findRows(TableName name, List<Key> keys, long position) {
    CachedTable table = tables.get(name);
    if (table == null) {
      return null;
    }
    @Nullable Row[] result = new Row[keys.size()];
    for (int index = 0; index < result.length; index++) {
      CachedRow cached = rows.getIfPresent(new RowId(table, keys.get(index)));
      if (cached == null) {
        return null;
      }
      result[index] = cached.row();
    }
    return new RowSet(table.schema, table.policy, result, position);
  }

  /** Records the table unless it is known, and returns whether it now has this definition. */
  boolean defineTable(TableSchema schema, CachePolicy policy) {
    return tables
        .computeIfAbsent(schema.getTable(), name -> new CachedTable(schema, policy))
        .hasDefinition(schema, policy);
  }

  /** Makes {@code image} the state of its key, or removes the key if it cannot be cached. */
  void putImage(RowImage image) {
    TableSchema schema = image.schema();
    CachedTable table = tables.get(schema.getTable());
    if (table == null || !table.hasDefinition(schema, image.cachePolicy())) {
      table = new CachedTable(schema, image.cachePolicy());
      tables.put(schema.getTable(), table);
    }
    // Keys and rows are copied because they can be slices of much larger arrays.
    RowId id = new RowId(table, Key.wrap(image.key().toByteArray()));
    Row row = image.row();
    if (row == null && table.policy == CachePolicy.ROWS_AND_ABSENCE) {
      rows.put(id, ABSENT);
    } else if (row != null && table.policy != CachePolicy.NONE && row.getLength() <= maxRowBytes) {
      rows.put(id, new CachedRow(Row.wrap(table.schema, row.toByteArray())));
    } else {
      rows.invalidate(id);
    }
  }

  long getSizeBytes() {
    return rows.policy().eviction().orElseThrow().weightedSize().orElseThrow();
  }

  private static int weighEntry(RowId id, CachedRow cached) {
    Row row = cached.row();
    return ENTRY_OVERHEAD_BYTES + id.key().getLength() + (row == null ? 0 : row.getLength());
  }
}
