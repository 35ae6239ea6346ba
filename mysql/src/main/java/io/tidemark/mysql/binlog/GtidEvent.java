package io.tidemark.mysql.binlog;

import io.tidemark.mysql.gtid.Gtid;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.UUID;

/**
 * The event that starts a transaction. Immutable.
 *
 * @param gtid the transaction's GTID
 * @param lastCommitted the sequence number of the last transaction that this one depends on
 * @param sequenceNumber the transaction's number in its binlog file, starting at 1
 * @param commitTimeMicros the commit time in microseconds since the epoch
 */
public record GtidEvent(Gtid gtid, long lastCommitted, long sequenceNumber, long commitTimeMicros) {
  private static final int UUID_OFFSET = 1;
  private static final int NUMBER_OFFSET = 17;
  private static final int LAST_COMMITTED_OFFSET = 26;
  private static final int SEQUENCE_NUMBER_OFFSET = 34;
  private static final int COMMIT_TIME_OFFSET = 42;
  private static final int COMMIT_TIME_BYTES = 7;
  private static final long COMMIT_TIME_MASK = (1L << 55) - 1;

  /**
   * Parses a tagged or untagged GTID event.
   *
   * @throws BinlogFormatException if {@code event} is malformed or of another type
   */
  public static GtidEvent parse(BinlogEvent event) {
    return switch (event.getType()) {
      case EventType.GTID -> event.parseBody(GtidEvent::parseUntagged);
      case EventType.GTID_TAGGED -> event.parseBody(body -> new TaggedGtidBody(body).toEvent());
      default -> throw new BinlogFormatException("Expected a GTID event, found " + event);
    };
  }

  /** Returns the version of the server that logged the GTID {@code event}, such as 80402. */
  public static int readServerVersionId(BinlogEvent event) {
    return event.parseBody(
        body ->
            event.getType() == EventType.GTID_TAGGED
                ? new TaggedGtidBody(body).readServerVersionId()
                : readUntaggedVersionId(body));
  }

  /** The highest bit of the commit time and of the version says that an original value follows. */
  private static int readUntaggedVersionId(ByteBuffer body) {
    boolean hasOriginalTime = body.get(COMMIT_TIME_OFFSET + COMMIT_TIME_BYTES - 1) < 0;
    body.position(COMMIT_TIME_OFFSET + (hasOriginalTime ? 2 : 1) * COMMIT_TIME_BYTES);
    PackedInteger.read(body); // The transaction's length.
    return body.getInt() & Integer.MAX_VALUE;
  }

  /** Returns the body of the GTID {@code event} with its two dependency fields replaced. */
  public static byte[] rewriteBody(BinlogEvent event, long lastCommitted, long sequenceNumber) {
    if (event.getType() == EventType.GTID_TAGGED) {
      return event.parseBody(TaggedGtidBody::new).encode(lastCommitted, sequenceNumber);
    }
    return ByteBuffer.allocate(event.getBodyLength())
        .order(ByteOrder.LITTLE_ENDIAN)
        .put(event.getBody())
        .putLong(LAST_COMMITTED_OFFSET, lastCommitted)
        .putLong(SEQUENCE_NUMBER_OFFSET, sequenceNumber)
        .array();
  }

  private static GtidEvent parseUntagged(ByteBuffer body) {
    UUID uuid =
        new UUID(
            Long.reverseBytes(body.getLong(UUID_OFFSET)),
            Long.reverseBytes(body.getLong(UUID_OFFSET + Long.BYTES)));
    return new GtidEvent(
        new Gtid(uuid, body.getLong(NUMBER_OFFSET)),
        body.getLong(LAST_COMMITTED_OFFSET),
        body.getLong(SEQUENCE_NUMBER_OFFSET),
        body.getLong(COMMIT_TIME_OFFSET) & COMMIT_TIME_MASK);
  }
}
