package io.tidemark.mysql.binlog;

import io.tidemark.mysql.gtid.GtidSet;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Reads the transactions of one unencrypted binlog file. Not thread-safe. */
public final class BinlogFileReader implements Closeable {
  private static final int MAGIC_NUMBER = 0x6E6962FE;
  private static final int BUFFER_BYTES = 64 * 1024;

  private final EventStream events;
  private final boolean isInUse;
  private final GtidSet previousGtidSet;
  private long transactionOffsetBytes;
  private long offsetBytes = BinlogEvent.FIRST_EVENT_OFFSET;

  private BinlogFileReader(InputStream input) throws IOException {
    int flagsIndex = BinlogEvent.FIRST_EVENT_OFFSET + BinlogEvent.FLAGS_OFFSET;
    input.mark(flagsIndex + 1);
    byte[] start = input.readNBytes(flagsIndex + 1);
    if (start.length <= flagsIndex || BinlogEvent.readInt(start, 0) != MAGIC_NUMBER) {
      throw new BinlogFormatException("The file does not start with a binlog header");
    }
    isInUse = (start[flagsIndex] & EventStream.BINLOG_IN_USE_FLAG) != 0;
    input.reset();
    input.skipNBytes(BinlogEvent.FIRST_EVENT_OFFSET);
    events = new EventStream(input);
    readHeaderEvent(EventType.FORMAT_DESCRIPTION);
    previousGtidSet = readHeaderEvent(EventType.PREVIOUS_GTIDS).parseBody(GtidSet::decode);
  }

  /**
   * Opens {@code file} and reads its header.
   *
   * @throws BinlogFormatException if the header is corrupt
   */
  public static BinlogFileReader open(Path file) throws IOException {
    InputStream input = new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES);
    try {
      return new BinlogFileReader(input);
    } catch (IOException | RuntimeException e) {
      input.close();
      throw e;
    }
  }

  /** Returns whether MySQL has not closed the file, so that its next start runs crash recovery. */
  public boolean isInUse() {
    return isInUse;
  }

  /** Returns the GTIDs of all earlier binlog files. */
  public GtidSet getPreviousGtidSet() {
    return previousGtidSet;
  }

  /** Returns the offset at which the last {@link #readTransaction()} started to read. */
  public long getTransactionOffsetBytes() {
    return transactionOffsetBytes;
  }

  /** Returns the next transaction or null, and throws what {@link TransactionScanner#scan} does. */
  public @Nullable TransactionInfo readTransaction() throws IOException {
    transactionOffsetBytes = offsetBytes;
    if (!events.readHeader()
        || events.getType() == EventType.ROTATE
        || events.getType() == EventType.STOP) {
      return null;
    }
    TransactionInfo info = TransactionScanner.scan(events);
    offsetBytes += info.sizeBytes();
    return info;
  }

  @Override
  public void close() throws IOException {
    events.close();
  }

  private BinlogEvent readHeaderEvent(int type) throws IOException {
    if (!events.readHeader() || events.getType() != type) {
      throw new BinlogFormatException("The binlog header lacks the event of type " + type);
    }
    offsetBytes += BinlogEvent.HEADER_BYTES + events.getBodyLength() + BinlogEvent.CHECKSUM_BYTES;
    return events.readEvent();
  }
}
