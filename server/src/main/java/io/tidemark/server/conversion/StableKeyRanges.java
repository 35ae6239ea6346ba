package io.tidemark.server.conversion;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidemark.protocol.row.TableName;
import java.util.List;

/**
 * The ranges of the log in which a node has found no conversion of a key's columns. A range
 * excludes {@code afterPosition} and includes {@code lastPosition}. Thread-safe.
 */
public final class StableKeyRanges {
  private static final int MAX_KEY_COUNT = 2_000;

  private record KeyId(TableName table, List<String> columns) {}

  private record Range(long afterPosition, long lastPosition) {
    /** Returns the union, or the later range if the two are disjoint. */
    Range mergeWith(Range other) {
      if (afterPosition > other.lastPosition || other.afterPosition > lastPosition) {
        return lastPosition > other.lastPosition ? this : other;
      }
      return new Range(
          Math.min(afterPosition, other.afterPosition), Math.max(lastPosition, other.lastPosition));
    }
  }

  private final Cache<KeyId, Range> ranges =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_KEY_COUNT).build();

  public boolean containsRange(
      TableName table, List<String> columns, long afterPosition, long lastPosition) {
    Range range = ranges.getIfPresent(new KeyId(table, columns));
    return range != null
        && range.afterPosition <= afterPosition
        && lastPosition <= range.lastPosition;
  }

  public void addRange(
      TableName table, List<String> columns, long afterPosition, long lastPosition) {
    ranges
        .asMap()
        .merge(new KeyId(table, columns), new Range(afterPosition, lastPosition), Range::mergeWith);
  }
}
