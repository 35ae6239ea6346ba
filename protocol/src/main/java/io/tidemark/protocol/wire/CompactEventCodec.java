package io.tidemark.protocol.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.TransactionInfo;
import io.tidemark.protocol.row.ByteReader;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.RowDelta;
import io.tidemark.protocol.row.TableSchema;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The short form of row events, for clients with {@link Capability#COMPACT_EVENTS}. Like the
 * general form of {@link EventCodec}, it depends on neither its neighbors nor the connection, and
 * one frame can mix both. An instance decodes the events of one frame, and is not thread-safe.
 */
public final class CompactEventCodec {
  // The first byte. In the general form it is an operation, without the highest bit.
  private static final int COMPACT_MARKER = 0x80;
  private static final int OPERATION_MASK = 0x03;
  private static final int HAS_AFTER = 0x04;
  private static final int HAS_BEFORE = 0x08;
  private static final int HAS_BEFORE_DELTA = 0x10;
  private static final int HAS_KEY = 0x20;
  private static final int HAS_KEY_IN_ROW = 0x40;

  private static final int UUID_TEXT_LENGTH = 36;

  /** Any number with this many digits fits in a long. */
  private static final int MAX_GTID_DIGITS = 18;

  private final ByteReader input = new ByteReader();
  private final long historyId;
  private final int shard;
  private final SchemaLookup schemas;

  // What the previous event had, which the next one usually repeats.
  private @Nullable TableSchema schema;
  private @Nullable TransactionInfo transaction;
  private int transactionOffset;
  private int transactionEndOffset;
  private String gtidPrefix = "";
  private long uuidHighBits;
  private long uuidLowBits;

  /** Creates a decoder, which asks {@code schemas} only when the fingerprint changes. */
  public CompactEventCodec(long historyId, int shard, SchemaLookup schemas) {
    this.historyId = historyId;
    this.shard = shard;
    this.schemas = schemas;
  }

  /** Appends one event; in the general form unless it concerns a single row. */
  public static void writeEvent(ByteBuf output, ChangeEvent event) {
    TableSchema schema = event.schema();
    int operationBits = event.operation().getWireId() - 1;
    if (schema == null || event.ddl() != null || operationBits > OPERATION_MASK) {
      EventCodec.writeEvent(output, event);
      return;
    }
    int flagsIndex = output.writerIndex();
    output.writeByte(0);
    Fields.writeVarint(output, event.token().position());
    Fields.writeVarint(output, event.token().index());
    writeTransaction(output, event.transaction());
    output.writeLong(schema.getFingerprint());
    int flags = writeRows(output, event.before(), event.after()) | writeKey(output, event);
    output.setByte(flagsIndex, COMPACT_MARKER | flags | operationBits);
  }

  /**
   * Decodes the next event of {@code frame}, an unpooled heap buffer whose array it shares. The
   * event can have either form.
   */
  public ChangeEvent readEvent(ByteBuf frame) {
    return (frame.getByte(frame.readerIndex()) & COMPACT_MARKER) != 0
        ? readCompactEvent(frame)
        : EventCodec.readEvent(frame, historyId, shard, schemas);
  }

  private ChangeEvent readCompactEvent(ByteBuf frame) {
    Fields.openReadableBytes(input, frame);
    int flags = input.readByte();
    Operation operation = Operation.fromWireId((flags & OPERATION_MASK) + 1);
    var token =
        new Token(historyId, shard, input.readVarint(), input.readBoundedVarint(Token.END_INDEX));
    TransactionInfo eventTransaction = readTransaction();
    long fingerprint = input.readLong();
    TableSchema eventSchema =
        schema != null && schema.getFingerprint() == fingerprint
            ? schema
            : schemas.getSchema(fingerprint);
    schema = eventSchema;
    Row after = (flags & HAS_AFTER) == 0 ? null : readRow(eventSchema);
    Row before = (flags & HAS_BEFORE) == 0 ? null : readRow(eventSchema);
    if ((flags & HAS_BEFORE_DELTA) != 0) {
      before = RowDelta.readRow(input, input.readLength(), checkPresent(after));
    }
    Key key = readKey(flags, eventSchema, after != null ? after : before);
    frame.readerIndex(frame.writerIndex() - input.getRemainingBytes());
    return new ChangeEvent(
        token,
        operation,
        eventSchema.getTable(),
        eventSchema,
        key,
        before,
        after,
        null,
        eventTransaction);
  }

  /** The GTID is a positive number and a UUID, or 0 and any text. */
  private static void writeTransaction(ByteBuf output, TransactionInfo transaction) {
    String gtid = transaction.gtid();
    long number = parseGtidNumber(gtid);
    Fields.writeVarint(output, number);
    if (number == 0) {
      byte[] text = gtid.getBytes(UTF_8);
      Fields.writeVarint(output, text.length).writeBytes(text);
    } else {
      for (int index = 0; index < UUID_TEXT_LENGTH; index += 2) {
        index += isDashIndex(index) ? 1 : 0;
        output.writeByte(HexFormat.fromHexDigits(gtid, index, index + 2));
      }
    }
    Fields.writeVarint(output, transaction.commitTimeMs());
    Fields.writeVarint(output, Integer.toUnsignedLong(transaction.eventCount()));
  }

  /** Returns the number of an untagged GTID in MySQL's spelling, and 0 for any other text. */
  private static long parseGtidNumber(String gtid) {
    int digitCount = gtid.length() - UUID_TEXT_LENGTH - 1;
    if (digitCount < 1 || digitCount > MAX_GTID_DIGITS || gtid.charAt(UUID_TEXT_LENGTH) != ':') {
      return 0;
    }
    for (int index = 0; index < UUID_TEXT_LENGTH; index++) {
      char digit = gtid.charAt(index);
      boolean isHexDigit = (digit >= '0' && digit <= '9') || (digit >= 'a' && digit <= 'f');
      if (isDashIndex(index) ? digit != '-' : !isHexDigit) {
        return 0;
      }
    }
    long number = 0;
    for (int index = UUID_TEXT_LENGTH + 1; index < gtid.length(); index++) {
      char digit = gtid.charAt(index);
      if (digit < (number == 0 ? '1' : '0') || digit > '9') {
        return 0;
      }
      number = number * 10 + (digit - '0');
    }
    return number;
  }

  private static boolean isDashIndex(int index) {
    return index == 8 || index == 13 || index == 18 || index == 23;
  }

  private static int writeRows(ByteBuf output, @Nullable Row before, @Nullable Row after) {
    int flags = after == null ? 0 : HAS_AFTER;
    if (after != null) {
      Fields.writeValues(output, after);
    }
    if (before == null) {
      return flags;
    }
    byte[] edits = after == null ? null : RowDelta.encodeEdits(after, before);
    if (edits == null || edits.length >= before.getLength()) {
      Fields.writeValues(output, before);
      return flags | HAS_BEFORE;
    }
    Fields.writeVarint(output, edits.length).writeBytes(edits);
    return flags | HAS_BEFORE_DELTA;
  }

  /** Writes only the key's range in the event's first row, if its columns are adjacent there. */
  private static int writeKey(ByteBuf output, ChangeEvent event) {
    Key key = event.key();
    if (key == null) {
      return 0;
    }
    Row row = event.after() != null ? event.after() : event.before();
    int keyOffset = row == null ? -1 : row.findKeyOffset(key);
    if (keyOffset < 0) {
      Fields.writeValues(output, key);
      return HAS_KEY;
    }
    Fields.writeVarint(output, keyOffset);
    Fields.writeVarint(output, key.getLength());
    return HAS_KEY_IN_ROW;
  }

  private TransactionInfo readTransaction() {
    byte[] array = input.getArray();
    int offset = input.getOffset();
    int previousBytes = transactionEndOffset - transactionOffset;
    if (transaction != null
        && previousBytes <= input.getRemainingBytes()
        && Arrays.equals(
            array,
            transactionOffset,
            transactionEndOffset,
            array,
            offset,
            offset + previousBytes)) {
      input.skipBytes(previousBytes);
      return transaction;
    }
    transaction = new TransactionInfo(readGtid(), input.readVarint(), (int) input.readVarint());
    transactionOffset = offset;
    transactionEndOffset = input.getOffset();
    return transaction;
  }

  private String readGtid() {
    long number = input.readVarint();
    if (number == 0) {
      int length = input.readLength();
      return new String(input.getArray(), input.skipBytes(length), length, UTF_8);
    }
    long highBits = input.readLong();
    long lowBits = input.readLong();
    if (gtidPrefix.isEmpty() || highBits != uuidHighBits || lowBits != uuidLowBits) {
      uuidHighBits = highBits;
      uuidLowBits = lowBits;
      gtidPrefix = new UUID(highBits, lowBits) + ":";
    }
    return gtidPrefix + number;
  }

  private Row readRow(TableSchema rowSchema) {
    int length = input.readLength();
    return Row.wrap(rowSchema, input.getArray(), input.skipBytes(length), length);
  }

  /** Copies the key, because consumers keep keys in maps and a slice would retain its frame. */
  private @Nullable Key readKey(int flags, TableSchema keySchema, @Nullable Row row) {
    int offset;
    int length;
    if ((flags & HAS_KEY_IN_ROW) != 0) {
      Row source = checkPresent(row);
      int offsetInRow = input.readBoundedVarint(source.getLength());
      offset = source.getOffset() + offsetInRow;
      length = input.readBoundedVarint(source.getLength() - offsetInRow);
    } else if ((flags & HAS_KEY) != 0) {
      length = input.readLength();
      offset = input.skipBytes(length);
    } else {
      return null;
    }
    return Key.wrap(
        Arrays.copyOfRange(input.getArray(), offset, offset + length),
        keySchema.getPrimaryKeyNames());
  }

  private static Row checkPresent(@Nullable Row row) {
    if (row == null) {
      throw new IllegalArgumentException("an event refers to a row that it does not have");
    }
    return row;
  }
}
