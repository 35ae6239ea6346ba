package io.tidemark.testkit.workload;

import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;

/** The parts of {@link WorkloadKind#MIXED}, which docs/benchmarking.md describes. */
public enum Traffic {
  /** No further part: related tables without foreign keys. */
  PLAIN,
  CASCADES,
  TEXT_KEYS,
  VIRTUAL_COLUMN,
  JSON,
  LARGE_ROWS,
  OLD_READS,
  RELATED_READS,
  TABLE_CONSUMERS,
  PERIODIC_BATCHES,
  MIGRATION,
  REPLAY,
  WIDE_ROWS,
  CONTINUOUS_BATCHES,
  BULK_TRANSACTIONS,
  LONG_ALTER,
  FREQUENT_DDL,
  /** The jobs wait while their shard's throttle check says so. */
  THROTTLED_JOBS;

  /** The parts that run unless others are selected. */
  public static final Set<Traffic> DEFAULTS = Set.copyOf(EnumSet.range(CASCADES, REPLAY));

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
