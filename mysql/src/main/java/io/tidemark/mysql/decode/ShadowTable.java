package io.tidemark.mysql.decode;

import static io.tidemark.protocol.row.TableName.quoteIdentifier;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.tidemark.mysql.binlog.row.RowImage;
import io.tidemark.mysql.binlog.row.TableMap;
import io.tidemark.mysql.catalog.ColumnDefinition;
import io.tidemark.mysql.expression.SqlModeAnalyzer;
import io.tidemark.mysql.expression.TableExpression;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnType;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;

/**
 * The definition of a temporary table that repeats a user table's expressions as virtual columns,
 * beside their inputs and their logged results. A row's values are a transaction index, whether it
 * is an after image, and the columns of {@link #getLoggedIndexes}. Not modified after construction.
 */
final class ShadowTable {
  private static final String TRANSACTION_COLUMN = "`tidemark:transaction`";
  private static final String AFTER_IMAGE_COLUMN = "`tidemark:after`";

  /** A second column of such a type could exceed MySQL's row size limit. */
  private static final Set<ColumnType> WIDE_TYPES =
      Set.of(ColumnType.VARCHAR, ColumnType.VARBINARY);

  private final TableMap tableMap;
  private final List<TableExpression> expressions;
  private final List<TableExpression> verifiedExpressions = new ArrayList<>();
  private final List<Integer> loggedIndexes = new ArrayList<>();
  private final StringJoiner columnDefinitions = new StringJoiner(", ");
  private final StringJoiner insertedNames = new StringJoiner(", ");
  private final StringJoiner mismatchCases = new StringJoiner(" ", "CASE ", " END");
  private boolean needsBeforeImage;
  private final String definitionSql;
  private final boolean parsesDates;
  private final boolean isIndependentForValidDates;

  /**
   * Defines the table.
   *
   * @throws IllegalArgumentException if {@code tableMap} lacks a column of {@code expressions}
   */
  ShadowTable(TableMap tableMap, List<TableExpression> expressions) {
    this.tableMap = tableMap;
    this.expressions = expressions;
    addInsertedColumn(TRANSACTION_COLUMN, "INT");
    addInsertedColumn(AFTER_IMAGE_COLUMN, "BOOL");
    Set<ColumnDefinition> inputs = new LinkedHashSet<>();
    expressions.stream()
        .filter(TableExpression::needsVerification)
        .forEach(expression -> inputs.addAll(expression.inputs()));
    for (ColumnDefinition input : inputs) {
      if (expressions.stream().noneMatch(expression -> input.equals(expression.column()))) {
        addInsertedColumn(quoteName(input), formatType(input) + formatNullability(input));
        loggedIndexes.add(getColumnIndex(input));
      }
    }
    for (TableExpression expression : expressions) {
      ColumnDefinition column = expression.column();
      if (column != null && (expression.needsVerification() || inputs.contains(column))) {
        addGeneratedColumn(expression, column);
      } else if (expression.needsVerification()) {
        addConstraint(expression);
      }
    }
    definitionSql = columnDefinitions.toString();
    parsesDates = definitionSql.contains("str_to_date(");
    isIndependentForValidDates =
        verifiedExpressions.stream().allMatch(SqlModeAnalyzer::isIndependentForValidDates);
  }

  @SuppressWarnings("ReferenceEquality") // Both are cached, and a comparison of contents is slow.
  boolean isDefinedBy(TableMap otherTableMap, List<TableExpression> otherExpressions) {
    return tableMap == otherTableMap && expressions == otherExpressions;
  }

  TableMap getTableMap() {
    return tableMap;
  }

  /** Returns the indexes of the user table's columns whose logged values are inserted. */
  List<Integer> getLoggedIndexes() {
    return loggedIndexes;
  }

  boolean readsLargeObjects() {
    return loggedIndexes.stream()
        .anyMatch(index -> tableMap.columns()[index].layout().isLargeObject());
  }

  /** Returns whether an applier looks rows up by a value that it computes from the before image. */
  boolean needsBeforeImage() {
    return needsBeforeImage;
  }

  /** Returns false if the values of {@code image} show that every mode gives its logged results. */
  boolean needsEvaluation(RowImage image) {
    return !isIndependentForValidDates
        || loggedIndexes.stream().anyMatch(index -> hasInvalidDate(image, index));
  }

  boolean parsesDates() {
    return parsesDates;
  }

  String getColumnDefinitions() {
    return definitionSql;
  }

  String formatInsert(String tableName, CharSequence rows) {
    return "INSERT IGNORE INTO " + tableName + " (" + insertedNames + ") VALUES " + rows;
  }

  /** Selects the transaction index and the index for {@link #getVerifiedExpression}, if any. */
  String formatMismatchQuery(String tableName) {
    return "SELECT %s, %s `tidemark:index` FROM %s HAVING `tidemark:index` >= 0 LIMIT 1"
        .formatted(TRANSACTION_COLUMN, mismatchCases, tableName);
  }

  TableExpression getVerifiedExpression(int index) {
    return verifiedExpressions.get(index);
  }

  private boolean hasInvalidDate(RowImage image, int index) {
    Column column = tableMap.columns()[index].column();
    return !image.isNull(index)
        && switch (column.type()) {
          case DATE -> !TemporalFormatter.isValidDate(image.getValue(index));
          case DATETIME ->
              !TemporalFormatter.isValidDateTime(image.getValue(index), column.scale());
          default -> false;
        };
  }

  private void addGeneratedColumn(TableExpression expression, ColumnDefinition column) {
    String name = quoteName(column);
    columnDefinitions.add(
        "%s %s AS (%s)%s"
            .formatted(
                name,
                formatType(column),
                expression.definition().getExecutableSql(),
                formatNullability(column)));
    if (!expression.needsVerification()) {
      return;
    }
    ColumnType type = column.column().type();
    String loggedName = createResultName();
    addInsertedColumn(loggedName, WIDE_TYPES.contains(type) ? "BLOB" : formatType(column));
    loggedIndexes.add(getColumnIndex(column));
    List<Integer> keyIndexes = tableMap.schema().getPrimaryKeyIndexes();
    boolean identifiesRow =
        keyIndexes.isEmpty() ? !column.isVirtual() : keyIndexes.contains(getColumnIndex(column));
    needsBeforeImage |= identifiesRow;
    String equality =
        type.isFloatingPoint()
            ? name + " + 0E0 <=> " + loggedName + " + 0E0"
            : "CAST(%s AS BINARY) <=> CAST(%s AS BINARY)".formatted(name, loggedName);
    addMismatchCase(
        expression, (identifiesRow ? "" : AFTER_IMAGE_COLUMN + " AND ") + "NOT (" + equality + ")");
  }

  private void addConstraint(TableExpression constraint) {
    String name = createResultName();
    columnDefinitions.add(
        "%s BOOL AS ((%s) IS FALSE)".formatted(name, constraint.definition().getExecutableSql()));
    addMismatchCase(constraint, AFTER_IMAGE_COLUMN + " AND " + name);
  }

  private void addMismatchCase(TableExpression expression, String condition) {
    mismatchCases.add("WHEN " + condition + " THEN " + verifiedExpressions.size());
    verifiedExpressions.add(expression);
  }

  private void addInsertedColumn(String name, String type) {
    columnDefinitions.add(name + " " + type);
    insertedNames.add(name);
  }

  private String createResultName() {
    return "`tidemark:" + verifiedExpressions.size() + "`";
  }

  private String formatType(ColumnDefinition column) {
    List<byte[]> labels = tableMap.columns()[getColumnIndex(column)].labels();
    String collation = " COLLATE " + quoteIdentifier(column.collation());
    if (labels.isEmpty()) {
      return column.sqlType() + (column.collation().equals("binary") ? "" : collation);
    }
    // The dictionary shows '?' for a label's characters above U+FFFF.
    return labels.stream()
        .map(label -> new String(label, UTF_8).replace("\\", "\\\\").replace("'", "''"))
        .collect(joining("','", column.column().type() + "('", "')" + collation));
  }

  private int getColumnIndex(ColumnDefinition column) {
    int index = tableMap.schema().findColumnIndex(column.column().name());
    if (index < 0) {
      throw new IllegalArgumentException(
          "the table map of " + tableMap.schema().getTable() + " lacks " + quoteName(column));
    }
    return index;
  }

  private static String formatNullability(ColumnDefinition column) {
    return column.column().nullable() ? "" : " NOT NULL";
  }

  private static String quoteName(ColumnDefinition column) {
    return quoteIdentifier(column.column().name());
  }
}
