package io.tidemark.testkit.workload;

import java.util.Locale;

/** The transaction mixes of {@link Workload}. */
public enum WorkloadKind {
  /** Inserts, updates and deletes of 1 to 4 related rows, with Poisson arrivals. */
  ORDERS,
  /** 80% updates and 20% inserts of one order, at fixed intervals. */
  SINGLE_ROW,

  /** Orders with items, payments and shipments, with Poisson arrivals and any {@link Traffic}. */
  MIXED;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
