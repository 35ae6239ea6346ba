package io.tidemark.server.change;

import io.tidemark.mysql.catalog.CachePolicy;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.TableSchema;
import java.util.List;
import java.util.Objects;

/**
 * The columns by which the changes of one table definition are looked up. Immutable and
 * thread-safe.
 *
 * @param columns the columns of a {@code where}; empty for the primary key
 */
public record IndexDefinition(TableSchema schema, CachePolicy policy, List<String> columns) {
  /** The result of a comparison under the columns' collations. */
  public enum Equality {
    EQUAL,
    DIFFERENT,
    UNKNOWN
  }

  /** Compares {@code candidate} with {@code values} of the same columns, which contain no NULL. */
  public Equality compareValues(Key candidate, Key values) {
    if (!policy.hasExactImages() && policy.toCollationKey(schema, candidate) == null) {
      return Equality.UNKNOWN; // A logged virtual column can differ from what SELECT returns.
    }
    if (candidate.equals(values)) {
      return Equality.EQUAL;
    }
    Key first = policy.toCollationKey(schema, candidate);
    Key second = policy.toCollationKey(schema, values);
    if (first == null || second == null) {
      return candidate.getValues().stream().anyMatch(Objects::isNull)
          ? Equality.DIFFERENT
          : Equality.UNKNOWN;
    }
    return first.equals(second) ? Equality.EQUAL : Equality.DIFFERENT;
  }

  /** Returns whether {@code values} may equal values with another {@link #computeHash}. */
  public boolean isAmbiguous(Key values) {
    return policy.toCollationKey(schema, values) == null;
  }

  int computeHash(Key values) {
    return Objects.requireNonNullElse(policy.toCollationKey(schema, values), values).hashCode();
  }
}
