package io.tidemark.server.change;

import java.util.Arrays;

/**
 * Ascending log positions. An element keeps its index when earlier ones are removed. Not
 * thread-safe.
 */
final class PositionList {
  private long[] positions = {};
  private int size;
  private long firstIndex;

  void addPosition(long position) {
    if (size == positions.length) {
      positions = Arrays.copyOf(positions, size + size / 2 + 4);
    }
    positions[size++] = position;
  }

  /** Returns the index of the first element above {@code position}, or else the end index. */
  long findIndexAfter(long position) {
    int index = Arrays.binarySearch(positions, 0, size, position);
    return firstIndex + (index < 0 ? -index - 1 : index + 1);
  }

  /** Counts the elements in ({@code afterPosition}, {@code lastPosition}]. */
  int countBetween(long afterPosition, long lastPosition) {
    return size == 0 || positions[size - 1] <= afterPosition
        ? 0
        : (int) (findIndexAfter(lastPosition) - findIndexAfter(afterPosition));
  }

  long[] copyBetween(long afterPosition, long lastPosition) {
    return copyRange(findIndexAfter(afterPosition), findIndexAfter(lastPosition));
  }

  /** Returns those elements from {@code startIndex} up to {@code endIndex} that the list holds. */
  long[] copyRange(long startIndex, long endIndex) {
    return Arrays.copyOfRange(
        positions,
        (int) Math.max(0, startIndex - firstIndex),
        (int) Math.min(size, endIndex - firstIndex));
  }

  /** Removes the elements up to {@code position}, and returns how many remain. */
  int removeThrough(long position) {
    long startIndex = findIndexAfter(position);
    positions = copyRange(startIndex, firstIndex + size);
    firstIndex = startIndex;
    size = positions.length;
    return size;
  }
}
