package io.tidemark.server.read;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.cache.RowCache;
import io.tidemark.server.change.ChangeIndex;
import java.util.Collection;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The descriptions of the tables that queries read. One takes about ten statements, so it outlives
 * the DDL of other tables. The arguments {@code minPosition} and {@code schemaEpoch} are those of
 * {@link RowLoader#loadRows}, and the caller checks for DDL after {@code minPosition}. Thread-safe.
 *
 * @param <T> a description
 */
final class DescriptionCache<T> {
  private static final int MAX_TABLE_COUNT = 2_000;

  /** A description of a state at or after {@code minPosition}. */
  private record Entry<T>(T description, long minPosition, long schemaEpoch) {}

  private final Cache<TableName, Entry<T>> entries =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_TABLE_COUNT).build();
  private final ChangeIndex changes;
  private final Predicate<T> isBaseTable;

  /** Creates a cache; {@code isBaseTable} is false for a view, which other tables' DDL changes. */
  DescriptionCache(ChangeIndex changes, Predicate<T> isBaseTable) {
    this.changes = changes;
    this.isBaseTable = isBaseTable;
  }

  /** Returns null unless the description is valid through {@code minPosition}. It can block. */
  @Nullable T findDescription(TableName table, long minPosition, long schemaEpoch) {
    Entry<T> entry = entries.getIfPresent(table);
    if (entry == null) {
      return null;
    }
    if (entry.schemaEpoch != schemaEpoch
        && (!RowCache.hasSameClearEpoch(entry.schemaEpoch, schemaEpoch)
            || !isBaseTable.test(entry.description)
            || changes.mayHaveDdl(table, entry.minPosition, minPosition))) {
      return null;
    }
    if (minPosition > entry.minPosition) {
      // The index forgets old positions.
      entries
          .asMap()
          .replace(table, entry, new Entry<>(entry.description, minPosition, schemaEpoch));
    }
    return entry.description;
  }

  void putDescription(TableName table, T description, long minPosition, long schemaEpoch) {
    entries.put(table, new Entry<>(description, minPosition, schemaEpoch));
  }

  void removeDescriptions(Collection<TableName> tables) {
    entries.invalidateAll(tables);
  }
}
