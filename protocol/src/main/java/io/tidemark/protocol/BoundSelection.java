package io.tidemark.protocol;

import io.tidemark.protocol.row.Projection;

/** A {@link TableSelection} for one definition of its table. Immutable and thread-safe. */
public record BoundSelection(RowPredicate predicate, Projection projection) {
  /** Returns the row event {@code event} with only the selected columns. */
  public ChangeEvent projectEvent(ChangeEvent event) {
    return new ChangeEvent(
        event.token(),
        event.operation(),
        event.table(),
        projection.getSchema(),
        event.key(),
        projection.projectRow(event.before()),
        projection.projectRow(event.after()),
        null,
        event.transaction());
  }
}
