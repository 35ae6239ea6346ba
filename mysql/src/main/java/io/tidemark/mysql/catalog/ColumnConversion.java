package io.tidemark.mysql.catalog;

import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.RowWriter;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.ValueKind;
import io.tidemark.protocol.row.ValueReader;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one DDL statement does to the values under one table and column name. Immutable.
 *
 * @param column the column's name, or {@link #ALL_COLUMNS}
 * @param before the column before the statement, or null if it is unknown or the table is new
 * @param after the column of the table that has received the name, or null for other effects
 * @param source the former name of the table that has received the name, for {@link
 *     Effect#NAME_REASSIGNED}, or the other table of an EXCHANGE PARTITION
 */
public record ColumnConversion(
    TableName table,
    String column,
    Effect effect,
    @Nullable ColumnSignature before,
    @Nullable ColumnSignature after,
    @Nullable TableName source) {

  /** The name that stands for every column of a table. */
  public static final String ALL_COLUMNS = "";

  private static final Set<ColumnType> STRING_TYPES =
      EnumSet.range(ColumnType.CHAR, ColumnType.SET);
  private static final Set<ColumnType> INDIRECT_TYPES =
      EnumSet.of(ColumnType.ENUM, ColumnType.SET, ColumnType.TIMESTAMP, ColumnType.BIT);

  /** The kinds of conversion. The log stores their names. */
  public enum Effect {
    /**
     * The table is dropped or renamed, and no other receives its name. An empty table name stands
     * for all tables of a dropped database.
     */
    TABLE_REMOVED,
    /** Another table, which can define the column differently, receives the table's name. */
    TABLE_REPLACED,
    /** The character set changes, and the statement fails if a character would be lost. */
    TRANSCODED,
    /** The type changes, and the statement fails if a value is too long or out of range. */
    CONVERTED,
    /** The type or character set changes, and values that do not fit can be truncated. */
    TRUNCATED,
    /** The values can be computed or those of another column. */
    REPLACED,
    /** The name passes to the table {@code source}, or to none. It affects no column by itself. */
    NAME_REASSIGNED,
    /** The table had no column of this name. A table that had the name earlier can have had one. */
    ADDED,
    /** A table to which DDL added the column receives the name of a table that has it too. */
    ADDED_IN_COPY,
    /** TRUNCATE TABLE deletes all rows. It affects no column by itself. */
    EMPTIED,
    /**
     * A partition receives the rows of the table {@code source}. It affects no column by itself.
     */
    PARTITION_EXCHANGED,
    /**
     * The table receives the rows of a partition of {@code source}. It affects no column by itself.
     */
    TABLE_EXCHANGED
  }

  /** Creates a conversion without a {@code source}. */
  public ColumnConversion(
      TableName table,
      String column,
      Effect effect,
      @Nullable ColumnSignature before,
      @Nullable ColumnSignature after) {
    this(table, column, effect, before, after, null);
  }

  /** Returns this conversion under the table name {@code newTable}. */
  public ColumnConversion withTable(TableName newTable) {
    return new ColumnConversion(newTable, column, effect, before, after, source);
  }

  /** Returns whether the column is new in its table. */
  public boolean isAddition() {
    return effect == Effect.ADDED || effect == Effect.ADDED_IN_COPY;
  }

  /** Returns whether the table {@code source} receives the name {@code table}. */
  public boolean isRename() {
    return effect == Effect.NAME_REASSIGNED && source != null;
  }

  /** Returns whether no table has the name {@code table} afterwards. */
  public boolean releasesName() {
    return effect == Effect.NAME_REASSIGNED && source == null;
  }

  /** Returns whether this conversion concerns the column {@code name}. */
  public boolean affectsColumn(String name) {
    return effect != Effect.NAME_REASSIGNED
        && effect != Effect.EMPTIED
        && source == null
        && (column.equals(ALL_COLUMNS) || column.equalsIgnoreCase(name));
  }

  /**
   * Returns whether a row can receive the value that another row had. Rounding and truncation
   * cannot do that, because they keep each value that the new column can hold.
   */
  public boolean canReassignValues(ColumnType newType) {
    return effect == Effect.REPLACED
        || effect == Effect.ADDED_IN_COPY
        || (before != null
            && ((after != null && after.isGenerated())
                || reinterpretsValues(before.type(), newType)));
  }

  /** Labels become indexes, a TIMESTAMP depends on the time zone, and JSON has bytes as base64. */
  private static boolean reinterpretsValues(ColumnType formerType, ColumnType newType) {
    if (formerType == newType
        || (STRING_TYPES.contains(formerType) && STRING_TYPES.contains(newType))) {
      return false;
    }
    return INDIRECT_TYPES.contains(formerType)
        || INDIRECT_TYPES.contains(newType)
        || (formerType.getValueKind() == ValueKind.BYTES)
            != (newType.getValueKind() == ValueKind.BYTES);
  }

  /** Returns the binary form of {@code conversions}. */
  public static byte[] encodeList(List<ColumnConversion> conversions) {
    RowWriter writer = new RowWriter();
    for (ColumnConversion conversion : conversions) {
      writeTableName(writer, conversion.table);
      writer.writeString(conversion.column);
      writer.writeString(conversion.effect.name());
      writeSignature(writer, conversion.before);
      writeSignature(writer, conversion.after);
      writer.writeBoolean(conversion.source != null);
      if (conversion.source != null) {
        writeTableName(writer, conversion.source);
      }
    }
    return writer.toByteArray();
  }

  /** Decodes the result of {@link #encodeList}. */
  public static List<ColumnConversion> decodeList(byte[] bytes) {
    List<ColumnConversion> conversions = new ArrayList<>();
    for (ValueReader reader = new ValueReader(bytes); reader.hasNext(); ) {
      conversions.add(
          new ColumnConversion(
              readTableName(reader),
              reader.readString(),
              Effect.valueOf(reader.readString()),
              readSignature(reader),
              readSignature(reader),
              reader.readBoolean() ? readTableName(reader) : null));
    }
    return conversions;
  }

  private static void writeTableName(RowWriter writer, TableName name) {
    writer.writeString(name.database());
    writer.writeString(name.table());
  }

  private static TableName readTableName(ValueReader reader) {
    return new TableName(reader.readString(), reader.readString());
  }

  private static void writeSignature(RowWriter writer, @Nullable ColumnSignature signature) {
    writer.writeBoolean(signature != null);
    if (signature != null) {
      signature.writeTo(writer);
    }
  }

  private static @Nullable ColumnSignature readSignature(ValueReader reader) {
    return reader.readBoolean() ? ColumnSignature.readFrom(reader) : null;
  }
}
