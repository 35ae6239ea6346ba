package io.tidemark.server.role;

import java.util.function.LongSupplier;

/** A point in time on a monotonic clock. Immutable. */
record Deadline(LongSupplier clockNs, long timeNs) {
  boolean hasPassed() {
    return clockNs.getAsLong() - timeNs >= 0;
  }
}
