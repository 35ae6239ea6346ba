package io.tidemark.testkit.history;

import java.util.List;

/**
 * The rows that one transaction changes, each at most once. Immutable.
 *
 * @param written the inserted or updated rows; at least one
 * @param deleted the rows that it deletes if they exist
 */
public record WriteSet(List<RowId> written, List<RowId> deleted) {
  /** Copies the lists. */
  public WriteSet {
    written = List.copyOf(written);
    deleted = List.copyOf(deleted);
  }
}
