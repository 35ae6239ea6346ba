package io.tidemark.mysql.protocol;

import io.tidemark.mysql.gtid.GtidSet;
import java.nio.ByteBuffer;

/**
 * The content of {@code COM_BINLOG_DUMP_GTID}. Immutable.
 *
 * @param gtidSet the transactions that the reader already has
 * @param isBlocking whether the reader waits for further transactions at the end of the log
 */
public record DumpRequest(GtidSet gtidSet, boolean isBlocking) {
  private static final int NON_BLOCKING_FLAG = 1;

  /** Parses {@code command}, whose first byte is the command code. */
  public static DumpRequest parse(ByteBuffer command) {
    int flags = command.position(1).getShort();
    int serverId = command.getInt();
    int fileNameBytes = command.getInt();
    // The file offset and the length of the GTID set follow the file name.
    command.position(command.position() + fileNameBytes + Long.BYTES + Integer.BYTES);
    return new DumpRequest(
        GtidSet.decode(command), (flags & NON_BLOCKING_FLAG) == 0 && serverId != 0);
  }
}
