package io.tidemark.mysql.binlog;

import io.tidemark.mysql.gtid.Gtid;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.UUID;

/**
 * The body of a tagged GTID event. It uses MySQL's serialization library: a version, the total size
 * and the last mandatory field id, followed by pairs of field id and value. All integers have
 * variable length, and signed ones keep their sign in the lowest bit. Immutable.
 */
final class TaggedGtidBody {
  private static final int FLAGS_FIELD = 0;
  private static final int UUID_FIELD = 1;
  private static final int NUMBER_FIELD = 2;
  private static final int TAG_FIELD = 3;
  private static final int LAST_COMMITTED_FIELD = 4;
  private static final int SEQUENCE_NUMBER_FIELD = 5;
  private static final int COMMIT_TIME_FIELD = 6;
  private static final int SERVER_VERSION_FIELD = 9;
  private static final int MAX_TAG_BYTES = 32;

  private final long version;
  private final GtidEvent event;

  /** The bytes between the size and the last-committed field. */
  private final byte[] leadingFields;

  /** The bytes after the sequence number field. */
  private final byte[] trailingFields;

  TaggedGtidBody(ByteBuffer body) {
    version = readVarint(body);
    long size = readVarint(body);
    if (size != body.limit()) {
      throw new IllegalArgumentException("size field is " + size);
    }
    int leadingOffset = body.position();
    Gtid gtid = readGtid(body);
    leadingFields = new byte[body.position() - leadingOffset];
    body.get(leadingOffset, leadingFields);
    long lastCommitted = readField(body, LAST_COMMITTED_FIELD) >>> 1;
    long sequenceNumber = readField(body, SEQUENCE_NUMBER_FIELD) >>> 1;
    trailingFields = new byte[body.remaining()];
    body.get(body.position(), trailingFields);
    event = new GtidEvent(gtid, lastCommitted, sequenceNumber, readField(body, COMMIT_TIME_FIELD));
  }

  int readServerVersionId() {
    ByteBuffer fields = ByteBuffer.wrap(trailingFields).order(ByteOrder.LITTLE_ENDIAN);
    while (readVarint(fields) != SERVER_VERSION_FIELD) {
      readVarint(fields);
    }
    return (int) readVarint(fields);
  }

  GtidEvent toEvent() {
    return event;
  }

  /**
   * Returns the body with new dependency fields. The transaction length field may then be off by a
   * few bytes; a replica uses it only for statistics.
   */
  byte[] encode(long lastCommitted, long sequenceNumber) {
    ByteArrayOutputStream fields = new ByteArrayOutputStream();
    fields.writeBytes(leadingFields);
    writeVarint(fields, LAST_COMMITTED_FIELD);
    writeVarint(fields, lastCommitted << 1);
    writeVarint(fields, SEQUENCE_NUMBER_FIELD);
    writeVarint(fields, sequenceNumber << 1);
    fields.writeBytes(trailingFields);
    long sizeWithoutSizeField = (long) getVarintWidth(version) + fields.size();
    int sizeWidth = getVarintWidth(sizeWithoutSizeField + getVarintWidth(sizeWithoutSizeField));
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    writeVarint(body, version);
    writeVarint(body, sizeWithoutSizeField + sizeWidth);
    body.writeBytes(fields.toByteArray());
    return body.toByteArray();
  }

  private static Gtid readGtid(ByteBuffer body) {
    readVarint(body); // The last mandatory field id.
    readField(body, FLAGS_FIELD);
    ByteBuffer uuid = ByteBuffer.allocate(2 * Long.BYTES).put((byte) readField(body, UUID_FIELD));
    while (uuid.hasRemaining()) {
      uuid.put((byte) readVarint(body));
    }
    long number = readField(body, NUMBER_FIELD) >>> 1;
    long tagLength = readField(body, TAG_FIELD);
    if (tagLength < 0 || tagLength > MAX_TAG_BYTES) {
      throw new IllegalArgumentException("tag length is " + tagLength);
    }
    byte[] tag = new byte[(int) tagLength];
    body.get(tag);
    return new Gtid(
        new UUID(uuid.getLong(0), uuid.getLong(Long.BYTES)),
        new String(tag, StandardCharsets.US_ASCII),
        number);
  }

  private static long readField(ByteBuffer body, int expectedId) {
    long id = readVarint(body);
    if (id != expectedId) {
      throw new IllegalArgumentException("expected field " + expectedId + ", found field " + id);
    }
    return readVarint(body);
  }

  /** The number of trailing one bits in the first byte is the number of bytes that follow it. */
  private static long readVarint(ByteBuffer body) {
    int width = Integer.numberOfTrailingZeros(~Byte.toUnsignedInt(body.get(body.position()))) + 1;
    if (width > Long.BYTES) {
      return body.position(body.position() + 1).getLong();
    }
    return PackedInteger.readLittleEndian(body, width) >>> width;
  }

  private static void writeVarint(ByteArrayOutputStream output, long value) {
    int width = getVarintWidth(value);
    if (width > Long.BYTES) {
      throw new IllegalArgumentException("value " + value + " exceeds 56 bits");
    }
    long encoded = (value << width) | ((1L << (width - 1)) - 1);
    for (int index = 0; index < width; index++) {
      output.write((int) (encoded >>> (index * Byte.SIZE)));
    }
  }

  private static int getVarintWidth(long value) {
    return (Long.SIZE - Long.numberOfLeadingZeros(value | 1) + 6) / 7;
  }
}
