package io.tidemark.protocol;

import io.tidemark.protocol.row.Projection;
import java.util.function.IntFunction;

/** A {@link TableSelection} for one definition of its table. Immutable and thread-safe. */
public record BoundSelection(RowPredicate predicate, Projection projection) {
  /** Returns the row event {@code event} with only the selected columns. */
  public ChangeEvent projectEvent(ChangeEvent event) {
    return projectEvent(event, byte[]::new);
  }

  /** Like {@link #projectEvent(ChangeEvent)}, with the rows' arrays from {@code allocator}. */
  public ChangeEvent projectEvent(ChangeEvent event, IntFunction<byte[]> allocator) {
    return new ChangeEvent(
        event.token(),
        event.operation(),
        event.table(),
        projection.getSchema(),
        event.key(),
        projection.projectRow(event.before(), allocator),
        projection.projectRow(event.after(), allocator),
        null,
        event.transaction());
  }
}
