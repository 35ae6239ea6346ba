package io.tidemark.server.log;

import io.tidemark.mysql.binlog.TransactionMetadata;
import io.tidemark.mysql.gtid.GtidSet;

/** A log prefix's search keys, each of which grows with the position. Immutable. */
record PrefixSummary(long position, GtidSet gtidSet, long maxCommitTimeMicros) {
  PrefixSummary extendBy(TransactionMetadata info) {
    return new PrefixSummary(
        position + 1,
        gtidSet.with(info.gtid()),
        Math.max(maxCommitTimeMicros, info.commitTimeMicros()));
  }
}
