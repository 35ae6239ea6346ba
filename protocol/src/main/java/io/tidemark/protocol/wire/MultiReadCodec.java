package io.tidemark.protocol.wire;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.MultiReadResult;
import io.tidemark.protocol.ReadResult;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableSchema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Encodes and decodes MULTI_READ frames and their results. A request has the layout of a READ, with
 * the table id and the keys repeated for each read. In a HELD_MULTI_READ, the versions of the held
 * rows precede the first table id. Stateless and thread-safe.
 */
public final class MultiReadCodec {
  /** The size of the fields that precede the rows of each read in a result. */
  public static final int ROWS_HEADER_BYTES = Long.BYTES + 1 + Integer.BYTES;

  private static final int RESULT_HEADER_BYTES = Frames.HEADER_BYTES + 2 * Long.BYTES;

  /**
   * A decoded request, whose keys are not validated. Immutable.
   *
   * @param heldVersions for each key of {@code requests} in order, the version that the client
   *     holds or null. It can end early
   */
  public record MultiRead(
      Token token,
      int timeoutMs,
      List<ReadRequest> requests,
      List<HeldRow.@Nullable Version> heldVersions) {
    /** Creates a request of a client that holds no row. */
    public MultiRead(Token token, int timeoutMs, List<ReadRequest> requests) {
      this(token, timeoutMs, requests, List.of());
    }
  }

  private MultiReadCodec() {}

  /** Throws a {@link TidemarkException} unless {@code requests} form one valid frame. */
  public static void checkRequests(List<ReadRequest> requests) {
    ReadRequest.checkReadCount(requests.size());
    long frameBytes = ReadRequestCodec.TABLE_ID_OFFSET;
    for (ReadRequest request : requests) {
      ReadRequest.checkKeyColumns(request.keyColumns());
      frameBytes = ReadRequestCodec.measureKeys(frameBytes, request.keys());
    }
  }

  /**
   * Appends a frame for requests that have passed {@link #checkRequests}, with one table id each.
   */
  public static void writeRequest(ByteBuf output, int id, MultiRead read, int[] tableIds) {
    boolean hasVersions = !read.heldVersions().isEmpty();
    int frameIndex =
        Frames.beginFrame(
            output, hasVersions ? FrameType.HELD_MULTI_READ : FrameType.MULTI_READ, id);
    ReadRequestCodec.writeTarget(output, read.token(), read.timeoutMs());
    if (hasVersions) {
      writeVersions(output, read.heldVersions());
    }
    for (int index = 0; index < tableIds.length; index++) {
      ReadRequestCodec.writeKeys(output, tableIds[index], read.requests().get(index).keys());
    }
    if (hasVersions && output.writerIndex() - frameIndex > Frames.MAX_REQUEST_BYTES) {
      var withoutVersions = new MultiRead(read.token(), read.timeoutMs(), read.requests());
      writeRequest(output.writerIndex(frameIndex), id, withoutVersions, tableIds);
    } else {
      Frames.endFrame(output, frameIndex);
    }
  }

  /**
   * Decodes the readable bytes of {@code frame}, which are one request with its header.
   *
   * @param definitions returns the definition of a table id, or throws
   */
  public static MultiRead readRequest(ByteBuf frame, IntFunction<Message.DefineTable> definitions) {
    try {
      boolean hasVersions = Frames.getType(frame, frame.readerIndex()) == FrameType.HELD_MULTI_READ;
      frame.skipBytes(Frames.HEADER_BYTES);
      Token token = Token.endOf(frame.readLong(), frame.readUnsignedShort(), frame.readLong());
      int timeoutMs = frame.readInt();
      List<HeldRow.@Nullable Version> heldVersions = hasVersions ? readVersions(frame) : List.of();
      List<ReadRequest> requests = new ArrayList<>();
      do {
        requests.add(readKeys(frame, definitions.apply(frame.readUnsignedShort())));
        ReadRequest.checkReadCount(requests.size());
      } while (frame.isReadable());
      if (heldVersions.size() > ReadRequest.countKeys(requests)) {
        throw Fields.createMalformedError(heldVersions.size() + " held versions exceed the keys");
      }
      return new MultiRead(token, timeoutMs, requests, heldVersions);
    } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
      throw Fields.createMalformedError(e);
    }
  }

  /**
   * Starts a result, which continues with {@link #writeRowsHeader} and the rows for each read.
   * Writes nothing and throws if the frame would be too large.
   *
   * @param payloadBytes the size of everything that follows
   */
  public static void writeResultHeader(
      ByteBuf output, int id, long historyId, long position, long payloadBytes) {
    long frameBytes = RESULT_HEADER_BYTES + payloadBytes;
    Frames.checkMaximum(frameBytes, Frames.MAX_RESPONSE_BYTES);
    output.writeInt((int) frameBytes).writeByte(FrameType.MULTI_READ_RESULT).writeInt(id);
    output.writeLong(historyId).writeLong(position);
  }

  /** Precedes {@code rowCount} rows in the format of {@link ReadResultCodec}. */
  public static void writeRowsHeader(
      ByteBuf output, long schemaFingerprint, boolean cacheable, int rowCount) {
    output.writeLong(schemaFingerprint).writeBoolean(cacheable).writeInt(rowCount);
  }

  /**
   * Decodes the result of {@code requests}, for whose keys the client has {@code heldRows}. The
   * other rows share the array of {@code frame}, an unpooled heap buffer.
   */
  public static MultiReadResult readResult(
      ByteBuf frame,
      SchemaLookup schemas,
      int shard,
      String nodeId,
      List<ReadRequest> requests,
      List<@Nullable HeldRow> heldRows) {
    try {
      frame.skipBytes(Frames.HEADER_BYTES);
      Token token = Token.endOf(frame.readLong(), shard, frame.readLong());
      List<ReadResult> results = new ArrayList<>();
      int keyIndex = 0;
      do {
        int keyCount =
            results.size() < requests.size() ? requests.get(results.size()).keys().size() : 0;
        List<@Nullable HeldRow> heldByRead =
            heldRows.isEmpty() ? heldRows : heldRows.subList(keyIndex, keyIndex + keyCount);
        keyIndex += keyCount;
        TableSchema schema = schemas.getSchema(frame.readLong());
        boolean cacheable = frame.readBoolean();
        results.add(
            new ReadResult(readRows(frame, schema, heldByRead), schema, token, nodeId, cacheable));
      } while (frame.isReadable());
      return new MultiReadResult(Collections.unmodifiableList(results), token, nodeId);
    } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
      throw Fields.createMalformedError(e);
    }
  }

  private static void writeVersions(ByteBuf output, List<HeldRow.@Nullable Version> versions) {
    output.writeInt(versions.size());
    for (HeldRow.Version version : versions) {
      output.writeBoolean(version != null);
      if (version != null) {
        output.writeLong(version.schemaFingerprint()).writeLong(version.position());
        output.writeInt(version.eventIndex());
      }
    }
  }

  private static List<HeldRow.@Nullable Version> readVersions(ByteBuf frame) {
    HeldRow.@Nullable Version[] versions =
        new HeldRow.Version[Fields.checkLength(frame, frame.readInt())];
    for (int index = 0; index < versions.length; index++) {
      if (frame.readBoolean()) {
        versions[index] = new HeldRow.Version(frame.readLong(), frame.readLong(), frame.readInt());
      }
    }
    return Arrays.asList(versions);
  }

  private static ReadRequest readKeys(ByteBuf frame, Message.DefineTable definition) {
    Key[] keys = new Key[Fields.checkLength(frame, frame.readUnsignedShort())];
    for (int index = 0; index < keys.length; index++) {
      byte[] values = new byte[Fields.checkLength(frame, frame.readUnsignedShort())];
      frame.readBytes(values);
      keys[index] = Key.wrap(values, definition.keyColumns());
    }
    return new ReadRequest(
        definition.table(),
        definition.keyColumns(),
        List.of(keys),
        definition.isWhere(),
        definition.columns());
  }

  private static List<@Nullable Row> readRows(
      ByteBuf frame, TableSchema schema, List<@Nullable HeldRow> heldRows) {
    @Nullable Row[] rows = new Row[Fields.checkLength(frame, frame.readInt())];
    for (int index = 0; index < rows.length; index++) {
      rows[index] = ReadResultCodec.readRow(frame, schema, heldRows, index);
    }
    return Collections.unmodifiableList(Arrays.asList(rows));
  }
}
