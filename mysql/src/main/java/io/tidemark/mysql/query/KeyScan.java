package io.tidemark.mysql.query;

import io.tidemark.mysql.catalog.ColumnDefinition;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.RowWriter;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.protocol.row.ValueReader;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one chunk of rows in the order of the primary index. The cursor holds the values by which
 * that index is sorted: the stored bytes of text or of its indexed prefix, and the numbers of ENUM
 * and SET members. Not thread-safe.
 */
final class KeyScan {
  /** In these collations MySQL's sort order differs from its comparisons and its indexes. */
  private static final Set<String> UNSORTABLE_COLLATIONS =
      Set.of(
          "cp1250_czech_cs",
          "latin7_estonian_cs",
          "latin7_general_ci",
          "latin7_general_cs",
          "tis620_thai_ci");

  private final TableDescription description;
  private final List<ColumnDefinition> keyColumns;
  private final TableSchema cursorSchema;
  private final int maxRows;
  private final long maxBytes;
  private final RowWriter rowWriter = new RowWriter();
  private final RowWriter cursorWriter = new RowWriter();
  private final List<Row> rows = new ArrayList<>();
  private long byteCount;

  KeyScan(TableDescription description, int maxRows, long maxBytes) {
    if (maxRows < 1 || maxBytes < 1) {
      throw new IllegalArgumentException(
          "maxRows " + maxRows + " and maxBytes " + maxBytes + " must be positive");
    }
    this.description = description;
    this.keyColumns = description.getKeyColumns();
    this.maxRows = maxRows;
    this.maxBytes = maxBytes;
    this.cursorSchema =
        new TableSchema(
            description.getSchema().getTable(),
            keyColumns.stream().map(definition -> getCursorColumn(definition.column())).toList(),
            IntStream.range(0, keyColumns.size()).boxed().toList());
  }

  ScanChunk scanRows(Statement statement, @Nullable Key cursor) throws SQLException {
    checkSortable();
    for (String condition : cursor == null ? List.of("TRUE") : formatRanges(cursor)) {
      scanRange(statement, condition);
      if (isFull()) {
        return new ScanChunk(rows, byteCount, cursorWriter.toKey());
      }
    }
    return new ScanChunk(rows, byteCount, null);
  }

  /**
   * Returns the index ranges after {@code cursor} in order: for a key (a, b), first {@code a = ?
   * AND b > ?} and then {@code a > ?}. MySQL uses no index range for {@code (a, b) > (?, ?)}.
   */
  private List<String> formatRanges(Key cursor) {
    ValueReader reader = cursorSchema.normalizeKey(cursor).openReader();
    List<String> ranges = new ArrayList<>();
    StringBuilder equalPrefix = new StringBuilder();
    for (ColumnDefinition definition : keyColumns) {
      ColumnType type = definition.column().type();
      String column = formatSortKey(definition);
      String value = SqlText.readLiteral(reader);
      if (type == ColumnType.CHAR || type == ColumnType.VARCHAR || type == ColumnType.TEXT) {
        value = SqlText.formatConversion(value, definition);
      }
      String operator = description.isDescending(definition) ? " < " : " > ";
      ranges.add(0, equalPrefix + column + operator + value);
      // MySQL sorts the whole range if ORDER BY names an ENUM or TIME that is compared with "=".
      String equality =
          type == ColumnType.ENUM || type == ColumnType.TIME
              ? " IN (" + value + ", " + value + ")"
              : " = " + value;
      equalPrefix.append(column).append(equality).append(" AND ");
    }
    return ranges;
  }

  private void scanRange(Statement statement, String condition) throws SQLException {
    SelectList selectList = description.getSelectList();
    StringJoiner cursorValues = new StringJoiner(", ");
    StringJoiner order = new StringJoiner(", ");
    for (ColumnDefinition definition : keyColumns) {
      cursorValues.add(formatCursorValue(definition));
      order.add(
          (description.hasKeyPrefix()
                  ? formatSortKey(definition)
                  : SqlText.formatColumn(definition))
              + (description.isDescending(definition) ? " DESC" : ""));
    }
    String sql =
        "SELECT %s, %s FROM %s WHERE %s ORDER BY %s LIMIT %s"
            .formatted(
                selectList.toSql(),
                cursorValues,
                description.getTableReference(),
                condition,
                order,
                maxRows - rows.size());
    try (ResultSet result = description.executeQuery(statement, sql, keyColumns.size())) {
      while (!isFull() && result.next()) {
        Row row = selectList.readRow(result, description.getSchema(), rowWriter);
        rows.add(row);
        byteCount += row.getLength();
      }
      for (int index = 0; isFull() && index < keyColumns.size(); index++) {
        byte[] value = result.getBytes(selectList.getColumnCount() + 1 + index);
        SelectList.writeValue(cursorSchema.getColumn(index), value, cursorWriter);
      }
    }
  }

  private void checkSortable() {
    for (ColumnDefinition definition : keyColumns) {
      if (description.hasKeyPrefix() && UNSORTABLE_COLLATIONS.contains(definition.collation())) {
        throw TidemarkException.of(
            ErrorCode.INVALID_REQUEST,
            ("cannot scan %s: its primary key has a prefix, and MySQL does not sort collation %s"
                    + " consistently; change the collation of column '%s'")
                .formatted(
                    cursorSchema.getTable(), definition.collation(), definition.column().name()));
      }
    }
  }

  private boolean isFull() {
    return rows.size() >= maxRows || byteCount >= maxBytes;
  }

  private static Column getCursorColumn(Column column) {
    return switch (column.type()) {
      case CHAR, VARCHAR, TEXT, BINARY -> Column.of(column.name(), ColumnType.VARBINARY);
      case ENUM, SET -> new Column(column.name(), ColumnType.BIGINT, true, false, 0, 0);
      default -> column;
    };
  }

  /** MySQL compares and sorts a SET of 64 members inconsistently unless it is cast. */
  private String formatSortKey(ColumnDefinition definition) {
    if (description.getPrefixLength(definition) > 0) {
      return formatIndexedValue(definition);
    }
    return definition.column().type() == ColumnType.SET
        ? formatCursorValue(definition)
        : SqlText.formatOperand(definition);
  }

  /**
   * Returns the part of a column that the index compares. With expansions, contractions or
   * ignorable characters, whole values can be equal or have the opposite order of their prefixes.
   */
  private String formatIndexedValue(ColumnDefinition definition) {
    String column = SqlText.formatColumn(definition);
    int prefixLength = description.getPrefixLength(definition);
    if (prefixLength == 0) {
      return column;
    }
    String prefix = "LEFT(" + column + ", " + prefixLength + ")";
    // InnoDB ignores the trailing spaces of CHAR also in a NO PAD collation.
    return definition.column().type() == ColumnType.CHAR ? "RTRIM(" + prefix + ")" : prefix;
  }

  private String formatCursorValue(ColumnDefinition definition) {
    String column = formatIndexedValue(definition);
    return switch (definition.column().type()) {
      case CHAR, VARCHAR, TEXT -> "CAST(" + column + " AS BINARY)";
      case ENUM, SET -> "CAST(" + column + " AS UNSIGNED)";
      case FLOAT, DOUBLE -> "CAST(" + column + " AS DOUBLE)";
      default -> column;
    };
  }
}
