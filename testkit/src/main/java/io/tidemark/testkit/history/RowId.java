package io.tidemark.testkit.history;

import java.util.Objects;

/** Identifies a row within a shard. Every workload table has the key {@code id}. Immutable. */
public record RowId(String table, long id) {
  /** Rejects a missing {@code table}. */
  public RowId {
    Objects.requireNonNull(table, "table is missing");
  }

  @Override
  public String toString() {
    return table + "/" + id;
  }
}
