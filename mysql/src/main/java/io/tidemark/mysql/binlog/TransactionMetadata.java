package io.tidemark.mysql.binlog;

import io.tidemark.mysql.gtid.Gtid;
import org.jspecify.annotations.Nullable;

/**
 * The metadata of one complete binlog transaction. Immutable.
 *
 * @param gtid the transaction's GTID
 * @param kind what the transaction does
 * @param xid for the three XA kinds, the ASCII identifier {@code X'gtrid',X'bqual',formatId}
 * @param commitTimeMicros the primary's commit time, in microseconds since the epoch
 * @param sizeBytes the total length of the transaction's events
 * @param attributes what the capture added
 */
public record TransactionMetadata(
    Gtid gtid,
    TransactionKind kind,
    @Nullable String xid,
    long commitTimeMicros,
    long sizeBytes,
    TransactionAttributes attributes) {

  /** Creates the metadata that the events alone determine. */
  public TransactionMetadata(
      Gtid gtid,
      TransactionKind kind,
      @Nullable String xid,
      long commitTimeMicros,
      long sizeBytes) {
    this(gtid, kind, xid, commitTimeMicros, sizeBytes, TransactionAttributes.NONE);
  }

  /** Returns this metadata with {@code newAttributes}. */
  public TransactionMetadata withAttributes(TransactionAttributes newAttributes) {
    return new TransactionMetadata(gtid, kind, xid, commitTimeMicros, sizeBytes, newAttributes);
  }
}
