package io.tidemark.server.log;

import io.tidemark.mysql.binlog.TransactionInfo;
import io.tidemark.mysql.gtid.GtidSet;
import org.jspecify.annotations.Nullable;

/**
 * A log prefix's search keys, which grow with the position, and its last transaction. Immutable.
 */
record PrefixSummary(
    long position, GtidSet gtidSet, long maxCommitTimeMicros, @Nullable TransactionInfo lastInfo) {
  PrefixSummary extendBy(TransactionInfo info) {
    return new PrefixSummary(
        position + 1,
        gtidSet.with(info.gtid()),
        Math.max(maxCommitTimeMicros, info.commitTimeMicros()),
        info);
  }
}
