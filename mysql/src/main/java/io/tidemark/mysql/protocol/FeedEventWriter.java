package io.tidemark.mysql.protocol;

import static io.tidemark.mysql.binlog.BinlogEvent.CHECKSUM_BYTES;
import static io.tidemark.mysql.binlog.BinlogEvent.FIRST_EVENT_OFFSET;
import static io.tidemark.mysql.binlog.BinlogEvent.HEADER_BYTES;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tidemark.mysql.binlog.BinlogEvent;
import io.tidemark.mysql.binlog.EventType;
import io.tidemark.mysql.binlog.rewrite.BinlogEventSink;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Locale;
import java.util.zip.CRC32;

/**
 * Sends events as the contents of consecutive virtual binlog files. Each event gets the feed's
 * server id, its offset in the virtual file and a new checksum. Not thread-safe.
 */
@SuppressWarnings("ByteBufferBackingArray") // All buffers come from allocatePayload.
final class FeedEventWriter implements BinlogEventSink {
  static final String SERVER_VERSION = "8.4.0-tidemark";

  private static final long MAX_FILE_BYTES = 1L << 30;
  private static final short BINLOG_FORMAT_VERSION = 4;
  private static final int SERVER_VERSION_BYTES = 50;
  private static final byte CRC32_ALGORITHM = 1;
  private static final byte ARTIFICIAL_FLAG = 0x20;
  private static final byte[] EVENT_MARKER = {0};

  /** The post-header lengths of event types 1 to 42 in MySQL 8.4. */
  private static final byte[] POST_HEADER_LENGTHS = {
    0, 13, 0, 8, 0, 0, 0, 0, 4, 0, 4, 0, 0, 0, 99, 0, 4, 26, 8, 0, 0, 0, 0, 0, 0, 2, 0, 0, 0, 10,
    10, 10, 42, 42, 0, 18, 52, 0, 10, 40, 0, 0
  };

  private final PacketWriter writer;
  private final ByteBuffer header = PacketWriter.allocatePayload(HEADER_BYTES);
  private final ByteBuffer trailer = PacketWriter.allocatePayload(CHECKSUM_BYTES);
  private final CRC32 crc = new CRC32();
  private int fileNumber;
  private byte[] fileName = {};
  private long offsetBytes;
  private int serverId = SourceSession.SERVER_ID;
  private int checksumBytes = CHECKSUM_BYTES;

  FeedEventWriter(PacketWriter writer) {
    this.writer = writer;
  }

  /** Omits the checksum of the rotate event that precedes the first format description. */
  void omitFirstChecksum() {
    checksumBytes = 0;
  }

  /** Starts the first virtual file, or the next if the current is full. Between transactions. */
  void rotateIfNeeded() throws IOException {
    if (fileNumber > 0 && offsetBytes < MAX_FILE_BYTES) {
      return;
    }
    fileNumber++;
    fileName = formatFileName(fileNumber).getBytes(US_ASCII);
    offsetBytes = FIRST_EVENT_OFFSET;
    ByteBuffer rotate = PacketWriter.allocatePayload(Long.BYTES + fileName.length);
    writeArtificialEvent(EventType.ROTATE, rotate.putLong(offsetBytes).put(fileName).array(), 0);
    checksumBytes = CHECKSUM_BYTES;
    writeEvent(createHeader(EventType.FORMAT_DESCRIPTION), encodeFormatDescription());
  }

  /** Sets the server id of all later events. */
  void setServerId(int newServerId) {
    serverId = newServerId;
  }

  void writeHeartbeat() throws IOException {
    rotateIfNeeded();
    writeArtificialEvent(EventType.HEARTBEAT, fileName, offsetBytes);
  }

  @Override
  public void beginEvent(byte[] originalHeader, int bodyLength) throws IOException {
    offsetBytes += HEADER_BYTES + bodyLength + CHECKSUM_BYTES;
    beginPacket(originalHeader, bodyLength, offsetBytes);
  }

  @Override
  public void writeBody(byte[] bytes, int offset, int length) throws IOException {
    crc.update(bytes, offset, length);
    writer.writePayload(bytes, offset, length);
  }

  @Override
  public void endEvent() throws IOException {
    writer.writePayload(trailer.putInt(0, (int) crc.getValue()).array(), 0, checksumBytes);
  }

  /** Writes an event that occupies no space in the virtual file. */
  private void writeArtificialEvent(int type, byte[] body, long endOffset) throws IOException {
    byte[] artificialHeader = createHeader(type);
    artificialHeader[BinlogEvent.FLAGS_OFFSET] = ARTIFICIAL_FLAG;
    beginPacket(artificialHeader, body.length, endOffset);
    writeBody(body, 0, body.length);
    endEvent();
  }

  private void beginPacket(byte[] originalHeader, int bodyLength, long endOffset)
      throws IOException {
    int eventLength = HEADER_BYTES + bodyLength + checksumBytes;
    header
        .put(0, originalHeader)
        .putInt(BinlogEvent.SERVER_ID_OFFSET, serverId)
        .putInt(BinlogEvent.LENGTH_OFFSET, eventLength)
        .putInt(BinlogEvent.END_OFFSET_OFFSET, (int) endOffset);
    writer.beginPacket(EVENT_MARKER.length + eventLength);
    writer.writePayload(EVENT_MARKER, 0, EVENT_MARKER.length);
    crc.reset();
    writeBody(header.array(), 0, HEADER_BYTES);
  }

  static String formatFileName(int number) {
    return String.format(Locale.ROOT, "tidemark.%06d", number);
  }

  static byte[] createHeader(int type) {
    byte[] bytes = new byte[HEADER_BYTES];
    bytes[BinlogEvent.TYPE_OFFSET] = (byte) type;
    return bytes;
  }

  static byte[] encodeFormatDescription() {
    return PacketWriter.allocatePayload(POST_HEADER_LENGTHS[EventType.FORMAT_DESCRIPTION - 1] + 1)
        .putShort(BINLOG_FORMAT_VERSION)
        .put(Arrays.copyOf(SERVER_VERSION.getBytes(US_ASCII), SERVER_VERSION_BYTES))
        .putInt(0) // A non-zero creation time would tell the replica that its source restarted.
        .put((byte) HEADER_BYTES)
        .put(POST_HEADER_LENGTHS)
        .put(CRC32_ALGORITHM)
        .array();
  }
}
