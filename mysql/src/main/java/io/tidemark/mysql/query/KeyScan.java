package io.tidemark.mysql.query;

import io.tidemark.mysql.catalog.ColumnDefinition;
import io.tidemark.mysql.sql.DateSql;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.RowWriter;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.protocol.row.ValueReader;
import java.nio.ByteBuffer;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one chunk of rows in the order of the primary index. The cursor holds the values by which
 * that index is sorted: the stored bytes of text or of its indexed prefix, and the numbers of ENUM
 * and SET members. Rows whose keys compare as equal are ordered by their cursors' bytes. Not
 * thread-safe.
 */
final class KeyScan {
  /** In these collations MySQL's sort order differs from its comparisons and its indexes. */
  private static final Set<String> UNSORTABLE_COLLATIONS =
      Set.of(
          "big5_chinese_ci",
          "cp1250_czech_cs",
          "euckr_korean_ci",
          "gb18030_chinese_ci",
          "latin7_estonian_cs",
          "latin7_general_ci",
          "latin7_general_cs",
          "tis620_thai_ci");

  private static final Comparator<Key> BYTE_ORDER =
      Comparator.comparing(Key::toByteArray, Arrays::compareUnsigned);

  private record ScannedRow(Row row, Key cursor) {}

  private final TableDescription description;
  private final List<ColumnDefinition> keyColumns;
  private final TableSchema cursorSchema;
  private final int maxRows;
  private final long maxBytes;
  private final RowWriter rowWriter = new RowWriter();
  private final List<Row> rows = new ArrayList<>();
  private long byteCount;
  private @Nullable Key nextCursor;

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
    List<String> ranges = cursor == null ? List.of("FALSE", "TRUE") : formatRanges(cursor);
    if (allowsEqualKeys()) {
      scanWithEqualKeys(statement, ranges, cursor);
    } else {
      for (int index = 1; index < ranges.size() && !isFull(); index++) {
        scanRange(statement, ranges.get(index));
      }
    }
    return new ScanChunk(rows, byteCount, nextCursor);
  }

  /**
   * Returns the index ranges from {@code cursor} in order: for a key (a, b), {@code a = ? AND b =
   * ?}, {@code a = ? AND b > ?} and {@code a > ?}. MySQL uses no index range for {@code (a, b) >
   * (?, ?)}.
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
      String operator = description.isDescending(definition) ? "<" : ">";
      DateSql dates = description.findDateSql(definition.column());
      if (dates != null) {
        ranges.add(0, equalPrefix + dates.formatComparison(operator, reader.getString()));
        equalPrefix.append(dates.formatComparison("=", reader.getString())).append(" AND ");
        continue;
      }
      ranges.add(0, equalPrefix + column + " " + operator + " " + value);
      // MySQL sorts the whole range if ORDER BY names an ENUM or TIME that is compared with "=".
      String equality =
          type == ColumnType.ENUM || type == ColumnType.TIME
              ? " IN (" + value + ", " + value + ")"
              : " = " + value;
      equalPrefix.append(column).append(equality).append(" AND ");
    }
    ranges.add(0, equalPrefix + "TRUE");
    return ranges;
  }

  /** Selects each row, its cursor's values and {@code extraValues}. */
  private ResultSet queryRows(
      Statement statement, String condition, List<String> extraValues, long limit)
      throws SQLException {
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
    extraValues.forEach(cursorValues::add);
    String sql =
        "%s, %s FROM %s WHERE %s ORDER BY %s LIMIT %s"
            .formatted(
                description.formatSelect(""),
                cursorValues,
                description.getTableReference(),
                condition,
                order,
                limit);
    return description.executeQuery(statement, sql, keyColumns.size() + extraValues.size());
  }

  private void scanRange(Statement statement, String condition) throws SQLException {
    try (ResultSet result = queryRows(statement, condition, List.of(), maxRows - rows.size())) {
      while (!isFull() && result.next()) {
        addRow(readRow(result));
      }
      if (isFull()) {
        nextCursor = readCursor(result);
      }
    }
  }

  /**
   * Reads all {@code ranges} in one query, because MySQL prunes a single range with an equality to
   * one partition. It returns equal keys in any order, so each group of them is read completely.
   */
  private void scanWithEqualKeys(Statement statement, List<String> ranges, @Nullable Key cursor)
      throws SQLException {
    List<String> extraValues = new ArrayList<>(List.of(ranges.get(0)));
    keyColumns.forEach(definition -> extraValues.add(formatWeight(definition)));
    int equalityIndex = description.getSelectList().getColumnCount() + keyColumns.size() + 1;
    long limit = maxRows + 2L * description.getMaxEqualKeyCount();
    try (ResultSet result = queryRows(statement, String.join(" OR ", ranges), extraValues, limit)) {
      List<ScannedRow> group = new ArrayList<>();
      List<ByteBuffer> groupWeights = List.of();
      while (!isFull() && result.next()) {
        List<ByteBuffer> weights = new ArrayList<>();
        for (int index = 1; index <= keyColumns.size(); index++) {
          weights.add(ByteBuffer.wrap(result.getBytes(equalityIndex + index)));
        }
        if (!weights.equals(groupWeights)) {
          flushGroup(group);
          groupWeights = weights;
        }
        Key rowCursor = readCursor(result);
        if (cursor == null
            || !result.getBoolean(equalityIndex)
            || BYTE_ORDER.compare(rowCursor, cursor) > 0) {
          group.add(new ScannedRow(readRow(result), rowCursor));
        }
      }
      flushGroup(group);
    }
  }

  /** Adds the rows of {@code group} that fit into the chunk, and clears it. */
  private void flushGroup(List<ScannedRow> group) {
    group.sort(Comparator.comparing(ScannedRow::cursor, BYTE_ORDER));
    for (int index = 0; index < group.size() && !isFull(); index++) {
      addRow(group.get(index).row());
      nextCursor = isFull() ? group.get(index).cursor() : null;
    }
    group.clear();
  }

  private void addRow(Row row) {
    rows.add(row);
    byteCount += row.getLength();
  }

  private Row readRow(ResultSet result) throws SQLException {
    return description.getSelectList().readRow(result, description.getSchema(), rowWriter);
  }

  private Key readCursor(ResultSet result) throws SQLException {
    RowWriter cursorWriter = new RowWriter();
    for (int index = 0; index < keyColumns.size(); index++) {
      byte[] value = result.getBytes(description.getSelectList().getColumnCount() + 1 + index);
      SelectList.writeValue(cursorSchema.getColumn(index), value, cursorWriter);
    }
    return cursorWriter.toKey();
  }

  private boolean allowsEqualKeys() {
    return description.getMaxEqualKeyCount() > 1;
  }

  private void checkSortable() {
    for (ColumnDefinition definition : keyColumns) {
      if ((description.hasKeyPrefix() || allowsEqualKeys())
          && UNSORTABLE_COLLATIONS.contains(definition.collation())) {
        throw TidemarkException.of(
            ErrorCode.INVALID_REQUEST,
            ("cannot scan %s: its primary key has a prefix or is partitioned by KEY, and MySQL"
                    + " does not sort collation %s consistently; change the collation of column '%s'")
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

  /**
   * Returns an expression that has the same bytes for values that compare as equal. PAD SPACE
   * ignores all trailing characters with the weight of a space.
   */
  private String formatWeight(ColumnDefinition definition) {
    String value = formatIndexedValue(definition);
    return switch (definition.column().type()) {
      case CHAR, VARCHAR, TEXT ->
          SqlText.isNoPad(definition)
              ? "WEIGHT_STRING(" + value + ")"
              : "TRIM(TRAILING WEIGHT_STRING(%s) FROM WEIGHT_STRING(RTRIM(%s)))"
                  .formatted(SqlText.formatConversion("' '", definition), value);
      case FLOAT, DOUBLE -> formatCursorValue(definition) + " + 0E0"; // Converts -0 to 0.
      default -> formatCursorValue(definition);
    };
  }

  private String formatCursorValue(ColumnDefinition definition) {
    String column = formatIndexedValue(definition);
    return switch (definition.column().type()) {
      case CHAR, VARCHAR, TEXT -> "CAST(" + column + " AS BINARY)";
      case ENUM, SET -> "CAST(" + column + " AS UNSIGNED)";
      case FLOAT, DOUBLE -> "CAST(" + column + " AS DOUBLE)";
      default -> {
        DateSql dates = description.findDateSql(definition.column());
        yield dates == null ? column : dates.formatUtcValue();
      }
    };
  }
}
