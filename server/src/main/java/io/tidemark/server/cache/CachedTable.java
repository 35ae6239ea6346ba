package io.tidemark.server.cache;

import io.tidemark.mysql.catalog.CachePolicy;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.TableSchema;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A table's definition in a {@link RowStore}. Its id is never reused, so replacing it makes its
 * records unreachable. One thread may write while any number read under the cache's lock.
 */
final class CachedTable {
  final long id;
  final TableSchema schema;
  final CachePolicy policy;
  final boolean comparesKeysByBytes;

  /** Effects on the table up to this {@link Sequence} number may not have been recorded. */
  final long startSequence;

  /** The id of the {@link WhereIndex} entries of each list of columns. */
  final Map<List<String>, Long> whereIds = new ConcurrentHashMap<>();

  /** Records of absent rows are invalid up to this number. */
  long absenceSequence;

  /** The number of the last cascade, which can have changed any row whose values are unknown. */
  long cascadeSequence;

  CachedTable(long id, TableSchema schema, CachePolicy policy, long startSequence) {
    this.id = id;
    this.schema = schema;
    this.policy = policy;
    this.startSequence = startSequence;
    comparesKeysByBytes = policy.comparesByBytes(schema, List.of());
  }

  boolean hasDefinition(TableSchema otherSchema, CachePolicy otherPolicy) {
    return schema.getFingerprint() == otherSchema.getFingerprint() && policy.equals(otherPolicy);
  }

  @Nullable Key toCollationKey(Key values) {
    return policy.toCollationKey(schema, values);
  }
}
