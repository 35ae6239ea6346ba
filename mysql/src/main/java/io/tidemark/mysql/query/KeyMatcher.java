package io.tidemark.mysql.query;

import io.tidemark.mysql.catalog.ColumnDefinition;
import io.tidemark.mysql.charset.KeyText;
import io.tidemark.mysql.sql.DateSql;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.protocol.row.ValueKind;
import io.tidemark.protocol.row.ValueReader;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/** Formats the SQL that compares some columns of the table {@code t} with keys. Immutable. */
final class KeyMatcher {
  private final TableDescription description;
  private final TableSchema schema;
  private final List<ColumnDefinition> keyColumns;
  private final List<Boolean> hasEmptyLabels;

  KeyMatcher(TableDescription description, List<String> columnNames) {
    this.description = description;
    schema = description.getSchema();
    keyColumns =
        columnNames.stream()
            .map(schema::getColumnIndex)
            .map(description.getSelectList()::getDefinition)
            .toList();
    hasEmptyLabels = keyColumns.stream().map(SqlText::hasEmptyLabel).toList();
  }

  /**
   * Returns whether {@link #formatInList} is unusable: only MySQL knows which key matches a row, or
   * the list would fail as a whole on one temporal literal that its column cannot hold.
   */
  boolean needsJoin() {
    return keyColumns.stream()
        .map(definition -> definition.column().type())
        .anyMatch(type -> !hasUniqueEncoding(type) || type.isTemporal());
  }

  String formatInList(List<Key> keys) {
    StringJoiner columns = new StringJoiner(",", "(", ")");
    keyColumns.forEach(definition -> columns.add(SqlText.formatColumn(definition)));
    StringJoiner tuples = new StringJoiner("),(", "((", "))");
    keys.forEach(key -> tuples.add(String.join(",", formatLiterals(key, false))));
    return columns + " IN " + tuples;
  }

  /**
   * Returns a join of {@code keys} with the table, in which {@code k.column_0} is a key's index.
   */
  String formatJoin(List<Key> keys, String joinedTable) {
    boolean joinsByNumber = keys.stream().anyMatch(this::needsDateNumbers);
    StringJoiner tuples = new StringJoiner(",");
    for (int index = 0; index < keys.size(); index++) {
      List<String> literals = formatLiterals(keys.get(index), joinsByNumber);
      tuples.add("ROW(" + index + "," + String.join(",", literals) + ")");
    }
    String condition =
        formatCondition(
            index -> "k.column_" + (index + 1),
            (dates, index) ->
                (joinsByNumber ? dates.formatNumber() : dates.reference())
                    + " = k.column_"
                    + (index + 1));
    if (joinsByNumber) {
      // No index has the numbers, so the keys also select the index ranges.
      condition +=
          keys.stream()
              .map(this::formatEquality)
              .collect(Collectors.joining(" OR ", " AND (", ")"));
    }
    return "(VALUES %s) AS k %s ON %s".formatted(tuples, joinedTable, condition);
  }

  /** Returns the condition for one key. */
  String formatEquality(Key key) {
    List<String> literals = formatLiterals(key, false);
    return formatCondition(
        literals::get,
        (dates, index) -> dates.formatComparison("=", DateSql.unquoteValue(literals.get(index))));
  }

  /** Rejects matches through MySQL's coercions, such as an invalid date to the zero date. */
  boolean hasExactValues(Row row, Key key) {
    ValueReader reader = key.openReader();
    for (int index = 0; index < keyColumns.size(); index++) {
      reader.next();
      Column column = keyColumns.get(index).column();
      Object value = row.getObject(schema.getColumnIndex(column.name()));
      if (hasUniqueEncoding(column.type()) && !Objects.deepEquals(reader.getObject(), value)) {
        return false;
      }
      if (hasEmptyLabels.get(index)
          && !Objects.equals(
              KeyText.findNumber(reader.getString()), KeyText.findNumber(String.valueOf(value)))) {
        return false;
      }
    }
    return true;
  }

  private static boolean hasUniqueEncoding(ColumnType type) {
    return !type.isCollated() && !type.isFloatingPoint();
  }

  private boolean needsDateNumbers(Key key) {
    ValueReader reader = key.openReader();
    for (ColumnDefinition definition : keyColumns) {
      reader.next();
      DateSql dates = description.findDateSql(definition.column());
      if (dates != null && dates.needsNumber(reader.getString())) {
        return true;
      }
    }
    return false;
  }

  /** Both functions take an index into the result of {@link #formatLiterals}. */
  private String formatCondition(
      IntFunction<String> values, BiFunction<DateSql, Integer, String> dateConditions) {
    StringJoiner condition = new StringJoiner(") AND (", "(", ")");
    int valueIndex = 0;
    for (int index = 0; index < keyColumns.size(); index++) {
      ColumnDefinition definition = keyColumns.get(index);
      DateSql dates = description.findDateSql(definition.column());
      if (dates != null) {
        condition.add(dateConditions.apply(dates, valueIndex++));
        continue;
      }
      String column = SqlText.formatOperand(definition);
      String value = values.apply(valueIndex++);
      if (definition.column().type().isCollated()) {
        value = SqlText.formatConversion(value, definition);
      }
      String numberMatch =
          hasEmptyLabels.get(index) ? " OR " + column + " = " + values.apply(valueIndex++) : "";
      condition.add(column + " = " + value + numberMatch);
    }
    return condition.toString();
  }

  /** Text is passed as its stored bytes. A column with the label '' also gets its member number. */
  private List<String> formatLiterals(Key key, boolean usesDateNumbers) {
    List<String> literals = new ArrayList<>();
    ValueReader reader = key.openReader();
    for (int index = 0; index < keyColumns.size(); index++) {
      ColumnDefinition definition = keyColumns.get(index);
      DateSql dates = description.findDateSql(definition.column());
      if (dates != null) {
        String value = reader.readString(); // Normalized, so it has only digits and separators.
        literals.add(usesDateNumbers ? dates.formatNumberLiteral(value) : "'" + value + "'");
      } else if (!definition.column().type().isCollated()) {
        String literal = SqlText.readLiteral(reader);
        literals.add(exceedsDigits(definition.column(), reader) ? "NULL" : literal);
      } else if (hasEmptyLabels.get(index)) {
        String text = reader.readString();
        Long number = KeyText.findNumber(text);
        literals.add(formatStoredBytes(definition, KeyText.getLabels(text)));
        literals.add(number == null ? "NULL" : Long.toUnsignedString(number));
      } else {
        literals.add(formatStoredBytes(definition, reader.readString()));
      }
    }
    return literals;
  }

  /**
   * Returns whether the current value is a decimal that {@code column} cannot hold. MySQL gives all
   * keys of a join one type, in which the digits of such a value can displace those of the others.
   */
  private static boolean exceedsDigits(Column column, ValueReader reader) {
    if (reader.getKind() != ValueKind.DECIMAL) {
      return false;
    }
    BigDecimal value = reader.getBigDecimal();
    return value.scale() > column.scale() || value.precision() > column.precision();
  }

  /** Returns NULL, which matches no row, for text that the column cannot hold. */
  private static String formatStoredBytes(ColumnDefinition definition, String text) {
    byte[] stored = KeyText.encodeText(definition.characterSet(), text);
    return stored == null ? "NULL" : "_binary x'" + HexFormat.of().formatHex(stored) + "'";
  }
}
