package io.tidemark.server.log;

import io.tidemark.mysql.binlog.TransactionMetadata;
import io.tidemark.mysql.gtid.GtidSet;

/** A log prefix's search keys, each of which grows with the position. Immutable. */
record PrefixSummary(long position, GtidSet gtidSet, CommitTimes commitTimes) {
  PrefixSummary extendBy(TransactionMetadata info) {
    return new PrefixSummary(
        position + 1,
        gtidSet.with(info.gtid()),
        commitTimes.extendBy(position + 1, info.commitTimeMicros()));
  }

  long getMaxCommitTimeMicros() {
    return commitTimes.getMaxMicrosFrom(0);
  }
}
