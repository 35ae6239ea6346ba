package io.tidemark.server.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.mysql.binlog.BinlogTransaction;
import io.tidemark.mysql.binlog.TransactionMetadata;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.catalog.CatalogChange;
import io.tidemark.mysql.gtid.Gtid;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes the payloads of Raft entries. {@link LogReplayer} interprets them. Stateless. */
public final class EntryCodec {
  static final byte TERM_START = 0;
  static final byte GENESIS = 1;
  static final byte CATALOG = 2;
  static final byte TRANSACTIONS = 3;
  static final byte FIRST_CHUNK = 4;
  static final byte MIDDLE_CHUNK = 5;
  static final byte LAST_CHUNK = 6;
  static final byte COMMAND = 7;
  static final byte CORRECTION = 8;
  static final byte CATALOG_CHANGE = 9;

  /** An entry has the lowest version that can hold its content. */
  private static final byte MIN_FORMAT_VERSION = 1;

  private static final byte ATTRIBUTES_VERSION = 2;
  private static final byte MAX_FORMAT_VERSION = 3;
  private static final int SEQUENCE_OFFSET = 2;
  private static final int HEADER_BYTES = SEQUENCE_OFFSET + Long.BYTES;
  private static final int TYPICAL_INFO_BYTES = 128;

  private EntryCodec() {}

  /** Encodes the first entry of a history. */
  public static byte[] encodeGenesis(Genesis genesis) {
    ByteBuf output = startEntry(GENESIS, 0, false);
    FieldCodec.writeGenesis(output, genesis);
    return finishEntry(output);
  }

  /** Encodes a new catalog. */
  public static byte[] encodeCatalog(Catalog catalog) {
    ByteBuf output = startEntry(CATALOG, 0, catalog.hasTableDefinitions());
    FieldCodec.writeBytes(output, catalog.toByteArray());
    return finishEntry(output);
  }

  /**
   * Encodes the consecutive entries that turn the log's catalog {@code previous} into {@code
   * catalog}. They need {@code LOG_FORMAT_3}.
   */
  public static List<byte[]> encodeCatalogChanges(Catalog previous, Catalog catalog) {
    List<byte[]> payloads = new ArrayList<>();
    for (byte[] change :
        CatalogChange.encodeChanges(previous, catalog, LogWriter.TARGET_ENTRY_BYTES)) {
      ByteBuf output = startEntry(CATALOG_CHANGE, Integer.BYTES + change.length, true);
      FieldCodec.writeBytes(output, change);
      payloads.add(finishEntry(output));
    }
    return payloads;
  }

  /** Encodes complete transactions. */
  public static byte[] encodeTransactions(List<BinlogTransaction> transactions) {
    int bodyBytes = 0;
    boolean hasAttributes = false;
    for (BinlogTransaction transaction : transactions) {
      hasAttributes |= FieldCodec.hasAttributes(transaction.info());
      bodyBytes += TYPICAL_INFO_BYTES + transaction.bytes().length;
    }
    ByteBuf output = startEntry(TRANSACTIONS, bodyBytes, hasAttributes);
    for (BinlogTransaction transaction : transactions) {
      if (transaction.info().sizeBytes() != transaction.bytes().length) {
        throw new IllegalArgumentException(
            transaction.info() + " does not match its " + transaction.bytes().length + " bytes");
      }
      FieldCodec.writeInfo(output, transaction.info());
      output.writeBytes(transaction.bytes());
    }
    return finishEntry(output);
  }

  /** Encodes a chunk, other than the last, of a large transaction. */
  public static byte[] encodeChunk(boolean isFirst, byte[] events) {
    return finishEntry(
        startEntry(isFirst ? FIRST_CHUNK : MIDDLE_CHUNK, events.length, false).writeBytes(events));
  }

  /** Encodes the last chunk of a large transaction. */
  public static byte[] encodeLastChunk(TransactionMetadata info, byte[] events) {
    ByteBuf output =
        startEntry(LAST_CHUNK, TYPICAL_INFO_BYTES + events.length, FieldCodec.hasAttributes(info));
    FieldCodec.writeInfo(output, info);
    return finishEntry(output.writeBytes(events));
  }

  /** Encodes the corrected statement of the earlier transaction {@code gtid}. */
  public static byte[] encodeCorrection(Gtid gtid, byte[] statement) {
    ByteBuf output = startEntry(CORRECTION, TYPICAL_INFO_BYTES + statement.length, true);
    FieldCodec.writeGtid(output, gtid);
    return finishEntry(output.writeBytes(statement));
  }

  /**
   * Returns the statement in {@code payload}, or null unless it is the correction of {@code gtid}.
   */
  static byte @Nullable [] decodeCorrection(byte[] payload, Gtid gtid) {
    if (getType(payload) != CORRECTION) {
      return null;
    }
    ByteBuf body = openBody(payload);
    return FieldCodec.readGtid(body).equals(gtid) ? ByteBufUtil.getBytes(body) : null;
  }

  /** Encodes a command for the {@link ReplicatedState} named {@code stateName}. */
  public static byte[] encodeCommand(String stateName, byte[] command) {
    ByteBuf output = startEntry(COMMAND, command.length, false);
    FieldCodec.writeName(output, stateName);
    FieldCodec.writeBytes(output, command);
    return finishEntry(output);
  }

  /** Returns whether {@code payload} holds a command. */
  public static boolean isCommand(byte[] payload) {
    return getType(payload) == COMMAND;
  }

  /** Returns whether {@code payload} holds a transaction, or the end of one. */
  public static boolean completesTransaction(byte[] payload) {
    byte type = getType(payload);
    return type == TRANSACTIONS || type == LAST_CHUNK;
  }

  /** Sets the entry's number among the appends of its term's {@link LogWriter}, starting at 0. */
  public static void setSequence(byte[] payload, long sequence) {
    ByteBuffer.wrap(payload).putLong(SEQUENCE_OFFSET, sequence);
  }

  static long getSequence(byte[] payload) {
    return ByteBuffer.wrap(payload).getLong(SEQUENCE_OFFSET);
  }

  static byte getType(byte[] payload) {
    if (payload.length == 0) {
      return TERM_START;
    }
    if (payload[0] < MIN_FORMAT_VERSION || payload[0] > MAX_FORMAT_VERSION) {
      throw new IllegalStateException(
          "entry has format version "
              + payload[0]
              + "; this release reads up to "
              + MAX_FORMAT_VERSION);
    }
    return payload[1];
  }

  /** Returns a view whose reader index, an offset in {@code payload}, is after the header. */
  static ByteBuf openBody(byte[] payload) {
    return Unpooled.wrappedBuffer(payload).skipBytes(HEADER_BYTES);
  }

  /** Returns the event bytes of a chunk, or none for a payload of another type. */
  static ByteBuf getChunkEvents(byte[] payload) {
    byte type = getType(payload);
    if (type != FIRST_CHUNK && type != MIDDLE_CHUNK && type != LAST_CHUNK) {
      return Unpooled.EMPTY_BUFFER;
    }
    ByteBuf body = openBody(payload);
    if (type == LAST_CHUNK) {
      FieldCodec.readInfo(body);
    }
    return body;
  }

  private static ByteBuf startEntry(byte type, int expectedBodyBytes, boolean needsVersion2) {
    byte minVersion = needsVersion2 ? ATTRIBUTES_VERSION : MIN_FORMAT_VERSION;
    return Unpooled.buffer(HEADER_BYTES + expectedBodyBytes)
        .writeByte(type == CATALOG_CHANGE ? MAX_FORMAT_VERSION : minVersion)
        .writeByte(type)
        .writeLong(0);
  }

  private static byte[] finishEntry(ByteBuf output) {
    return ByteBufUtil.getBytes(output, 0, output.writerIndex(), false);
  }
}
