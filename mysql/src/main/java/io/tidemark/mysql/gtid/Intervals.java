package io.tidemark.mysql.gtid;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Set operations on interval lists. A list is a strictly increasing array of bounds: each even
 * index holds an inclusive start and the next index its exclusive end. Arguments are never
 * modified. Stateless.
 */
final class Intervals {
  private Intervals() {}

  /** Builds a list from {@code {start, end}} pairs that may overlap and be in any order. */
  static long[] normalize(List<long[]> pairs) {
    long[] bounds = new long[pairs.size() * 2];
    int length = 0;
    for (long[] pair : pairs.stream().sorted(Comparator.comparingLong(p -> p[0])).toList()) {
      if (length > 0 && pair[0] <= bounds[length - 1]) {
        bounds[length - 1] = Math.max(bounds[length - 1], pair[1]);
      } else {
        bounds[length++] = pair[0];
        bounds[length++] = pair[1];
      }
    }
    return Arrays.copyOf(bounds, length);
  }

  static boolean contains(long[] bounds, long number) {
    int index = Arrays.binarySearch(bounds, number);
    return index >= 0 ? index % 2 == 0 : (-index - 1) % 2 != 0;
  }

  static long[] union(long[] left, long[] right) {
    return combine(left, right, true);
  }

  static long[] subtract(long[] left, long[] right) {
    return combine(left, right, false);
  }

  static long countNumbers(long[] bounds) {
    long count = 0;
    for (int index = 0; index < bounds.length; index += 2) {
      count += bounds[index + 1] - bounds[index];
    }
    return count;
  }

  /** Visits all bounds in order and keeps those at which membership in the result changes. */
  private static long[] combine(long[] left, long[] right, boolean isUnion) {
    long[] result = new long[left.length + right.length];
    int length = 0;
    int leftIndex = 0;
    int rightIndex = 0;
    while (leftIndex < left.length || rightIndex < right.length) {
      long bound =
          Math.min(
              leftIndex < left.length ? left[leftIndex] : Long.MAX_VALUE,
              rightIndex < right.length ? right[rightIndex] : Long.MAX_VALUE);
      if (leftIndex < left.length && left[leftIndex] == bound) {
        leftIndex++;
      }
      if (rightIndex < right.length && right[rightIndex] == bound) {
        rightIndex++;
      }
      boolean isMember = rightIndex % 2 != 0 ? isUnion : leftIndex % 2 != 0;
      if (isMember != (length % 2 != 0)) {
        result[length++] = bound;
      }
    }
    return Arrays.copyOf(result, length);
  }
}
