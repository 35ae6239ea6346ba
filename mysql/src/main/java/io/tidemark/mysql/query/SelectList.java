package io.tidemark.mysql.query;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tidemark.mysql.catalog.ColumnDefinition;
import io.tidemark.mysql.charset.KeyText;
import io.tidemark.mysql.sql.DateSql;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.RowWriter;
import io.tidemark.protocol.row.TableSchema;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The expressions that select a whole row, and the conversion of their text protocol values to the
 * bytes that the binlog decoder gives. It starts with {@code t.*}, so that the result's metadata
 * reveals an added column. Immutable.
 */
final class SelectList {
  private final String sql;
  private final int[] resultIndexes;
  private final int columnCount;
  private final List<ColumnDefinition> columns;
  private final BitSet emptyLabelColumns = new BitSet();

  SelectList(List<ColumnDefinition> columns, boolean isUtcSession) {
    this.columns = columns;
    StringBuilder expressions = new StringBuilder("t.*");
    resultIndexes = new int[columns.size()];
    int visibleIndex = 0;
    int lastIndex = (int) columns.stream().filter(ColumnDefinition::isVisible).count();
    for (int index = 0; index < columns.size(); index++) {
      ColumnDefinition definition = columns.get(index);
      String reference = SqlText.formatColumn(definition);
      DateSql dates = new DateSql(reference, definition.column(), isUtcSession);
      if (definition.isVisible()) {
        resultIndexes[index] = ++visibleIndex;
      }
      if (definition.column().type().isFloatingPoint()) {
        // MySQL prints a FLOAT with 6 digits, and a DOUBLE(M,D) with D decimals.
        expressions.append(", CAST(").append(reference).append(" AS DOUBLE)");
        resultIndexes[index] = ++lastIndex;
      } else if (isKeyText(definition)) {
        expressions.append(", CAST(").append(reference).append(" AS BINARY)");
        resultIndexes[index] = ++lastIndex;
        if (SqlText.hasEmptyLabel(definition)) {
          emptyLabelColumns.set(index);
          expressions.append(", CAST(").append(reference).append(" AS UNSIGNED)");
          lastIndex++;
        }
      } else if (!definition.isVisible() || dates.isLocalTime()) {
        expressions.append(", ").append(dates.formatUtcValue());
        resultIndexes[index] = ++lastIndex;
      }
    }
    sql = expressions.toString();
    columnCount = lastIndex;
  }

  ColumnDefinition getDefinition(int columnIndex) {
    return columns.get(columnIndex);
  }

  String toSql() {
    return sql;
  }

  /** Returns the number of result columns. */
  int getColumnCount() {
    return columnCount;
  }

  /** Encodes the current row of {@code result}, with {@code writer} as a reusable buffer. */
  Row readRow(ResultSet result, TableSchema schema, RowWriter writer) throws SQLException {
    writer.reset();
    for (int index = 0; index < resultIndexes.length; index++) {
      if (isKeyText(columns.get(index))) {
        writer.writeString(readKeyText(result, index));
      } else {
        writeValue(schema.getColumn(index), result.getBytes(resultIndexes[index]), writer);
      }
    }
    return writer.toRow(schema);
  }

  private static boolean isKeyText(ColumnDefinition definition) {
    return definition.isInPrimaryKey() && definition.column().type().isCollated();
  }

  private String readKeyText(ResultSet result, int index) throws SQLException {
    ColumnDefinition definition = columns.get(index);
    String text =
        KeyText.decodeBytes(definition.characterSet(), result.getBytes(resultIndexes[index]));
    if (!emptyLabelColumns.get(index)) {
      return text;
    }
    long number = Long.parseUnsignedLong(decodeNumber(result.getBytes(resultIndexes[index] + 1)));
    return text
        + (definition.column().type() == ColumnType.ENUM
            ? KeyText.formatEnumSuffix(number, true)
            : KeyText.formatSetSuffix(number, text));
  }

  /** Encodes a value as MySQL sent it, bypassing the driver's lossy type conversions. */
  static void writeValue(Column column, byte @Nullable [] value, RowWriter writer) {
    if (value == null) {
      writer.writeNull();
      return;
    }
    switch (column.type().getValueKind()) {
      case TEXT -> writer.writeUtf8(value, 0, value.length);
      case BYTES -> writer.writeBytes(value);
      case FLOAT -> writer.writeFloat((float) Double.parseDouble(decodeNumber(value)));
      case DOUBLE -> writer.writeDouble(Double.parseDouble(decodeNumber(value)));
      case DECIMAL -> {
        // Only a leading zero, as from ZEROFILL, or a negative zero needs normalizing.
        if (value[0] == '0' || value[0] == '-') {
          writer.writeDecimal(new BigDecimal(decodeNumber(value)));
        } else {
          writer.writeDecimalText(value, 0, value.length);
        }
      }
      default -> {
        if (column.type() == ColumnType.BIT) {
          writer.writeUnsignedLong(new BigInteger(1, value).longValue());
        } else if (column.unsigned()) {
          writer.writeUnsignedLong(Long.parseUnsignedLong(decodeNumber(value)));
        } else {
          writer.writeLong(Long.parseLong(decodeNumber(value)));
        }
      }
    }
  }

  private static String decodeNumber(byte[] value) {
    return new String(value, ISO_8859_1);
  }
}
