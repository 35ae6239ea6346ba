package io.tidemark.protocol.row;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A subset of a schema's columns, in table order. Its result has another schema fingerprint unless
 * it keeps every column. Immutable and thread-safe.
 */
public final class Projection {
  /** The limit on the names in one column list. */
  public static final int MAX_COLUMN_COUNT = 256;

  /** MySQL's limit. */
  private static final int MAX_NAME_LENGTH = 64;

  /** Direct-mapped. Threads share it without a lock, because the fields of an entry are final. */
  private static final @Nullable Projection[] CACHE = new Projection[1024];

  private final TableSchema source;
  private final List<String> names;
  private final BitSet columnIndexes = new BitSet();
  private final TableSchema schema;

  private Projection(TableSchema source, List<String> names) {
    this.source = source;
    this.names = List.copyOf(names);
    names.forEach(name -> columnIndexes.set(source.getColumnIndex(name)));
    boolean keepsAll = names.isEmpty() || columnIndexes.cardinality() == source.getColumnCount();
    schema = keepsAll ? source : source.selectColumns(columnIndexes.stream().boxed().toList());
  }

  /**
   * Returns the projection of {@code source} on {@code names}, or on all columns if there are none.
   *
   * @throws IllegalArgumentException if {@code source} lacks one of {@code names}
   */
  public static Projection of(TableSchema source, List<String> names) {
    int slot = (31 * source.hashCode() + names.hashCode()) & (CACHE.length - 1);
    Projection cached = CACHE[slot];
    if (cached == null
        || cached.source.getFingerprintWithHints() != source.getFingerprintWithHints()
        || !cached.names.equals(names)) {
      cached = new Projection(source, names);
      CACHE[slot] = cached;
    }
    return cached;
  }

  /** Throws {@link IllegalArgumentException} if the list {@code field} exceeds a limit. */
  public static void checkNames(String field, List<String> names) {
    if (names.size() > MAX_COLUMN_COUNT) {
      throw new IllegalArgumentException(
          "'%s' has %d names; the limit is %d".formatted(field, names.size(), MAX_COLUMN_COUNT));
    }
    for (int index = 0; index < names.size(); index++) {
      int length = names.get(index).length();
      if (length == 0 || length > MAX_NAME_LENGTH) {
        throw new IllegalArgumentException(
            "'%s' has a column name of %d characters; expected 1 to %d"
                .formatted(field, length, MAX_NAME_LENGTH));
      }
    }
  }

  /** Returns the schema of the projected rows. */
  public TableSchema getSchema() {
    return schema;
  }

  /**
   * Returns the selected values of {@code row}, which has the source schema, or null for null.
   *
   * @param allocator returns the copy's array for its length, and can refuse it with an exception
   */
  public @Nullable Row projectRow(@Nullable Row row, IntFunction<byte[]> allocator) {
    if (row == null || schema.getFingerprint() == source.getFingerprint()) {
      return row;
    }
    byte[] array = allocator.apply(copyValues(row, null));
    copyValues(row, array);
    return Row.wrap(schema, array);
  }

  /** Returns {@link #projectRow} of each element. */
  public List<@Nullable Row> projectRows(List<@Nullable Row> rows, IntFunction<byte[]> allocator) {
    List<@Nullable Row> projected = new ArrayList<>(rows.size());
    rows.forEach(row -> projected.add(projectRow(row, allocator)));
    return projected;
  }

  /** Returns the length of the selected values, and copies them unless {@code target} is null. */
  private int copyValues(Row row, byte @Nullable [] target) {
    int length = 0;
    ValueReader reader = row.openReader();
    for (int index = 0; index < columnIndexes.length(); index++) {
      reader.next();
      if (columnIndexes.get(index)) {
        int valueLength = reader.getValueEndOffset() - reader.getValueOffset();
        if (target != null) {
          System.arraycopy(row.getArray(), reader.getValueOffset(), target, length, valueLength);
        }
        length += valueLength;
      }
    }
    return length;
  }
}
