package io.tidemark.mysql.binlog;

import io.tidemark.mysql.gtid.Gtid;
import java.io.IOException;

/**
 * Receives the table map and rows events of a transaction that has no DDL, while it is scanned.
 * Called only on the scanning thread.
 */
@FunctionalInterface
public interface RowEventListener {
  RowEventListener NONE = (gtid, begin, prefix, remainder) -> {};

  /**
   * Handles one event, whose checksum is not verified yet.
   *
   * @param begin the transaction's BEGIN or XA START, of which only the variables are still valid
   * @param prefix the start of the event, valid during the call
   * @param remainder has the rest of the body, of which the listener may read any part
   */
  void handleEvent(Gtid gtid, QueryEvent begin, BinlogEvent prefix, EventStream remainder)
      throws IOException;
}
