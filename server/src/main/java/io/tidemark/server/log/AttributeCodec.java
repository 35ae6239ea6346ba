package io.tidemark.server.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tidemark.mysql.binlog.DivergenceRisk;
import io.tidemark.mysql.binlog.TransactionAttributes;
import io.tidemark.mysql.catalog.ColumnConversion;
import io.tidemark.protocol.row.TableName;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes a transaction's attributes, each as a tag and {@code bytes}, and then the end tag. A
 * reader skips a tag that it does not know, so an attribute that a node must not ignore needs a
 * capability of its own. Stateless.
 */
@SuppressWarnings("EnumOrdinal") // DivergenceRisk documents that its ordinals are stored.
final class AttributeCodec {
  private static final int END_TAG = 0;
  private static final int TABLES_TAG = 1;
  private static final int TIME_ZONE_TAG = 2;
  private static final int DIVERGENCE_RISK_TAG = 3;
  private static final int AWAITS_CORRECTION_TAG = 4;
  private static final int CONVERSIONS_TAG = 5;
  private static final int TABLE_OPTIONS_TAG = 6;
  private static final int UNDETERMINED_TABLES_TAG = 7;

  private AttributeCodec() {}

  static void writeAttributes(ByteBuf output, TransactionAttributes attributes) {
    if (attributes.tables() != null) {
      writeTables(output.writeByte(TABLES_TAG), attributes.tables());
    }
    if (attributes.timeZone() != null) {
      FieldCodec.writeBytes(output.writeByte(TIME_ZONE_TAG), attributes.timeZone().getBytes(UTF_8));
    }
    DivergenceRisk risk = attributes.divergenceRisk();
    if (risk != null) {
      // Earlier releases read only the first byte, and lack this constant.
      DivergenceRisk basicRisk =
          risk == DivergenceRisk.INEXACT_REBUILD ? DivergenceRisk.UNLOGGED_STATE : risk;
      FieldCodec.writeBytes(
          output.writeByte(DIVERGENCE_RISK_TAG),
          new byte[] {(byte) basicRisk.ordinal(), (byte) risk.ordinal()});
    }
    if (attributes.awaitsCorrection()) {
      output.writeByte(AWAITS_CORRECTION_TAG).writeInt(0);
    }
    if (attributes.conversions() != null) {
      FieldCodec.writeBytes(
          output.writeByte(CONVERSIONS_TAG), ColumnConversion.encodeList(attributes.conversions()));
    }
    if (attributes.tableOptions() != null) {
      FieldCodec.writeBytes(
          output.writeByte(TABLE_OPTIONS_TAG), attributes.tableOptions().getBytes(UTF_8));
    }
    if (!attributes.undeterminedTables().isEmpty()) {
      writeTables(output.writeByte(UNDETERMINED_TABLES_TAG), attributes.undeterminedTables());
    }
    output.writeByte(END_TAG);
  }

  static TransactionAttributes readAttributes(ByteBuf input) {
    List<TableName> tables = null;
    String timeZone = null;
    DivergenceRisk risk = null;
    boolean awaitsCorrection = false;
    List<ColumnConversion> conversions = null;
    String tableOptions = null;
    List<TableName> undeterminedTables = List.of();
    for (int tag = input.readUnsignedByte(); tag != END_TAG; tag = input.readUnsignedByte()) {
      ByteBuf value = input.readSlice(input.readInt());
      switch (tag) {
        case TABLES_TAG -> tables = readTables(value);
        case TIME_ZONE_TAG -> timeZone = value.toString(UTF_8);
        case DIVERGENCE_RISK_TAG ->
            risk = DivergenceRisk.values()[value.getByte(value.writerIndex() - 1)];
        case AWAITS_CORRECTION_TAG -> awaitsCorrection = true;
        case CONVERSIONS_TAG ->
            conversions = ColumnConversion.decodeList(ByteBufUtil.getBytes(value));
        case TABLE_OPTIONS_TAG -> tableOptions = value.toString(UTF_8);
        case UNDETERMINED_TABLES_TAG -> undeterminedTables = readTables(value);
        default -> {}
      }
    }
    return new TransactionAttributes(
        tables, timeZone, risk, awaitsCorrection, conversions, tableOptions, undeterminedTables);
  }

  private static void writeTables(ByteBuf output, List<TableName> tables) {
    int valueOffset = output.writeInt(0).writerIndex();
    for (TableName table : tables) {
      FieldCodec.writeName(output, table.database());
      FieldCodec.writeName(output, table.table());
    }
    output.setInt(valueOffset - Integer.BYTES, output.writerIndex() - valueOffset);
  }

  private static List<TableName> readTables(ByteBuf value) {
    List<TableName> tables = new ArrayList<>(2);
    while (value.isReadable()) {
      tables.add(new TableName(FieldCodec.readName(value), FieldCodec.readName(value)));
    }
    return tables;
  }
}
