package io.tidemark.testkit.history;

import java.util.stream.Stream;

/** The size of a set of rows and the sum of their {@link RecordedRow#checksum}s. Immutable. */
public record RowDigest(long rowCount, long checksumSum) {
  /** The digest of no rows. */
  public static final RowDigest EMPTY = new RowDigest(0, 0);

  /** Returns the digest of {@code images}. */
  public static RowDigest of(Stream<RecordedRow> images) {
    return images.map(image -> new RowDigest(1, image.checksum())).reduce(EMPTY, RowDigest::plus);
  }

  /** Returns the digest without the subset {@code other}. */
  public RowDigest minus(RowDigest other) {
    return new RowDigest(rowCount - other.rowCount, checksumSum - other.checksumSum);
  }

  /** Returns the digest of the union with the disjoint set {@code other}. */
  public RowDigest plus(RowDigest other) {
    return new RowDigest(rowCount + other.rowCount, checksumSum + other.checksumSum);
  }
}
