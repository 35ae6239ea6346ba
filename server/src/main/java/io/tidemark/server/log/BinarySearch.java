package io.tidemark.server.log;

import java.util.function.LongPredicate;

/** Binary search by a predicate that is true for a prefix of a range. */
final class BinarySearch {
  private BinarySearch() {}

  /** Returns the last match from {@code first} to {@code last}, or {@code first - 1} if none. */
  static long findLastMatch(long first, long last, LongPredicate predicate) {
    long low = first;
    long high = last;
    while (low <= high) {
      long middle = (low + high) >>> 1;
      if (predicate.test(middle)) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return low - 1;
  }
}
