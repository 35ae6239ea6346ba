package io.tidemark.protocol.wire;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.SnapshotCursor;
import io.tidemark.protocol.SnapshotProgress;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.TransactionInfo;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.RowOrigin;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes and decodes events and EVENTS frames. An encoded event is self-delimiting and independent
 * of its neighbors and of the connection, so a node encodes it once for all subscribers. A frame is
 * {@link #beginBatch}, any number of encoded events, and {@link Frames#endFrame}. Stateless and
 * thread-safe.
 */
public final class EventCodec {
  private static final int HAS_SCHEMA = 1;
  private static final int HAS_KEY = 2;
  private static final int HAS_BEFORE = 4;
  private static final int HAS_AFTER = 8;
  private static final int HAS_DDL = 16;

  private static final int BATCH_HAS_SNAPSHOT = 1;
  private static final int BATCH_HAS_PARENT_TABLES = 2;

  /** About what the compact form omits of an event's header. */
  private static final int COMPACT_EVENT_CREDIT_BYTES = 48;

  private EventCodec() {}

  /**
   * Returns the credit that an EVENTS frame consumes. A compact event counts as more than its
   * bytes, because credit also bounds the client's objects and read-backs.
   *
   * @param isCompact whether both sides have {@link Capability#COMPACT_EVENTS}
   */
  public static int countCreditBytes(int frameBytes, int eventCount, boolean isCompact) {
    return frameBytes + (isCompact ? COMPACT_EVENT_CREDIT_BYTES * eventCount : 0);
  }

  /** Writes the header of an EVENTS frame, as in {@link EventBatch}, and returns its index. */
  public static int beginBatch(
      ByteBuf output, int subscriptionId, Token resumeToken, @Nullable SnapshotProgress snapshot) {
    return beginBatch(output, subscriptionId, resumeToken, snapshot, List.of());
  }

  /**
   * Like the other overload, with the parent table of each determined cascade in order, for a
   * client with {@link Capability#CASCADE_PARENTS}.
   */
  public static int beginBatch(
      ByteBuf output,
      int subscriptionId,
      Token resumeToken,
      @Nullable SnapshotProgress snapshot,
      List<TableName> parentTables) {
    int frameIndex = Frames.beginFrame(output, FrameType.EVENTS, subscriptionId);
    Fields.writeToken(output, resumeToken);
    output.writeByte(
        (snapshot == null ? 0 : BATCH_HAS_SNAPSHOT)
            | (parentTables.isEmpty() ? 0 : BATCH_HAS_PARENT_TABLES));
    if (!parentTables.isEmpty()) {
      output.writeInt(parentTables.size());
      parentTables.forEach(table -> Fields.writeTable(output, table));
    }
    if (snapshot != null) {
      Fields.writeToken(output, snapshot.cursor().getLogToken());
      Fields.writeBytes(output, snapshot.cursor().getScanState());
      output.writeLong(snapshot.rowCount()).writeLong(snapshot.estimatedRowCount());
    }
    return frameIndex;
  }

  /** Appends one event. For keys only, pass {@link ChangeEvent#withoutRows()}. */
  public static void writeEvent(ByteBuf output, ChangeEvent event) {
    writeEnvelope(output, event);
    if (event.before() != null) {
      ReadResultCodec.writeRow(output, event.before());
    }
    if (event.after() != null) {
      ReadResultCodec.writeRow(output, event.after());
    }
  }

  /** Appends what precedes the rows of {@code event}, each of which is its length and its bytes. */
  public static void writeEnvelope(ByteBuf output, ChangeEvent event) {
    TableSchema schema = event.schema();
    Key key = event.key();
    output.writeByte(event.operation().getWireId()).writeByte(computeFlags(event));
    output.writeLong(event.token().position()).writeInt(event.token().index());
    Fields.writeString(output, event.transaction().gtid());
    output.writeLong(event.transaction().commitTimeMs()).writeInt(event.transaction().eventCount());
    if (event.ddl() != null) {
      Fields.writeString(output, event.ddl());
    }
    if (schema == null) {
      Fields.writeTable(output, event.table());
      return;
    }
    output.writeLong(schema.getFingerprint());
    if (key != null) {
      output.writeInt(key.getLength()).writeBytes(key.getArray(), key.getOffset(), key.getLength());
    }
  }

  /** Returns whether the event at {@code offset}, in the general or compact form, is a cascade. */
  public static boolean isCascade(byte[] data, int offset) {
    return data[offset] == Operation.CASCADE.getWireId();
  }

  /**
   * Overwrites two fields of the encoded event at the reader index of {@code event}, which moves.
   */
  public static void setTransactionInfo(ByteBuf event, long commitTimeMs, int eventCount) {
    event.skipBytes(2 + Long.BYTES + Integer.BYTES);
    int index = event.skipBytes(event.readInt()).readerIndex(); // After the GTID.
    event.setLong(index, commitTimeMs).setInt(index + Long.BYTES, eventCount);
  }

  /**
   * Decodes one complete EVENTS frame. The rows share the array of {@code frame}, which must be an
   * unpooled heap buffer.
   */
  public static EventBatch readBatch(ByteBuf frame, SchemaLookup schemas) {
    try {
      frame.skipBytes(Frames.HEADER_BYTES);
      Token resumeToken = Fields.readToken(frame);
      int flags = frame.readByte();
      Iterator<TableName> parentTables =
          (flags & BATCH_HAS_PARENT_TABLES) == 0
              ? Collections.emptyIterator()
              : readTables(frame).iterator();
      SnapshotProgress snapshot = null;
      if ((flags & BATCH_HAS_SNAPSHOT) != 0) {
        var cursor = new SnapshotCursor(Fields.readToken(frame), Fields.readBytes(frame));
        snapshot = new SnapshotProgress(cursor, frame.readLong(), frame.readLong());
      }
      List<ChangeEvent> events = new ArrayList<>();
      var compact = new CompactEventCodec(resumeToken.historyId(), resumeToken.shard(), schemas);
      while (frame.isReadable()) {
        ChangeEvent event = compact.readEvent(frame);
        attachOrigin(event);
        events.add(
            event.isDeterminedCascade() && parentTables.hasNext()
                ? event.withParentTable(parentTables.next())
                : event);
      }
      return new EventBatch(Collections.unmodifiableList(events), resumeToken, snapshot);
    } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
      throw Fields.createMalformedError(e);
    }
  }

  /** Decodes the next event of {@code input}, an unpooled heap buffer whose array it shares. */
  public static ChangeEvent readEvent(
      ByteBuf input, long historyId, int shard, SchemaLookup schemas) {
    Operation operation = Operation.fromWireId(input.readByte());
    int flags = input.readByte();
    Token token = new Token(historyId, shard, input.readLong(), input.readInt());
    var transaction =
        new TransactionInfo(Fields.readString(input), input.readLong(), input.readInt());
    String ddl = (flags & HAS_DDL) == 0 ? null : Fields.readString(input);
    if ((flags & HAS_SCHEMA) == 0) {
      TableName table = Fields.readTable(input);
      return new ChangeEvent(token, operation, table, null, null, null, null, ddl, transaction);
    }
    TableSchema schema = schemas.getSchema(input.readLong());
    Key key = (flags & HAS_KEY) == 0 ? null : Fields.readKey(input, schema);
    Row before = (flags & HAS_BEFORE) == 0 ? null : Fields.sliceRow(input, schema, input.readInt());
    Row after = (flags & HAS_AFTER) == 0 ? null : Fields.sliceRow(input, schema, input.readInt());
    return new ChangeEvent(
        token, operation, schema.getTable(), schema, key, before, after, ddl, transaction);
  }

  /** A snapshot row has no origin, because its token is not that of the change that wrote it. */
  private static void attachOrigin(ChangeEvent event) {
    Key key = event.key();
    Row row = event.after();
    Operation operation = event.operation();
    if (key != null
        && row != null
        && (operation == Operation.CREATE || operation == Operation.UPDATE)) {
      Token token = event.token();
      RowOrigin.attachOrigin(
          key, row, token.historyId(), token.shard(), token.position(), token.index());
    }
  }

  private static List<TableName> readTables(ByteBuf input) {
    List<TableName> tables = new ArrayList<>();
    for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
      tables.add(Fields.readTable(input));
    }
    return tables;
  }

  private static int computeFlags(ChangeEvent event) {
    return (event.schema() == null ? 0 : HAS_SCHEMA)
        | (event.key() == null ? 0 : HAS_KEY)
        | (event.before() == null ? 0 : HAS_BEFORE)
        | (event.after() == null ? 0 : HAS_AFTER)
        | (event.ddl() == null ? 0 : HAS_DDL);
  }
}
