package io.tidemark.mysql.expression;

import io.tidemark.mysql.catalog.ColumnDefinition;
import io.tidemark.mysql.sql.SqlTokenizer;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnType;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes common expressions whose result is equal under every {@code sql_mode}, so that commits
 * to their tables need no verification. Anything that it does not know can depend on it. Stateless.
 */
public final class SqlModeAnalyzer {
  private static final Set<ColumnType> TEMPORAL_TYPES =
      Set.of(ColumnType.DATE, ColumnType.TIME, ColumnType.DATETIME, ColumnType.TIMESTAMP);

  /** A quoted token, an operator, a number or a character set introducer. */
  private static final Pattern OPERAND_OR_OPERATOR = Pattern.compile("\\p{Punct}?|[\\d_]\\w*");

  private static final Set<String> INDEPENDENT_KEYWORDS =
      Set.of(
          """
          ABS AND AS BETWEEN CASE CAST CEILING CHAR_LENGTH COALESCE CONCAT CONCAT_WS CRC32 DECIMAL
          DIV ELSE END FALSE FLOOR GREATEST IF IFNULL IN IS JSON_EXTRACT JSON_LENGTH
          JSON_CONTAINS JSON_CONTAINS_PATH JSON_DEPTH JSON_KEYS JSON_STORAGE_SIZE
          JSON_SCHEMA_VALID JSON_TYPE JSON_UNQUOTE JSON_VALID LEAST LEFT LENGTH LOWER MD5 NOT NULL
          NULLIF OR REGEXP_LIKE RIGHT ROUND SHA SHA2 SIGNED SUBSTR THEN TRIM TRUE UNHEX UNSIGNED
          UPPER WHEN XOR
          """
              .split("\\s"));

  private static final Set<ColumnType> DATE_TYPES = Set.of(ColumnType.DATE, ColumnType.DATETIME);
  private static final Pattern DATE_CAST = Pattern.compile("cast\\(`[^`]+` as date\\)");
  private static final Pattern DATE_PART_OR_COMPARISON =
      Pattern.compile(
          "(year|quarter|month|dayofmonth|dayofweek|weekday|to_days|hour|minute)\\(`[^`]+`\\)"
              + "|\\(`[^`]+` [<=>]{1,2} `[^`]+`\\)");

  private SqlModeAnalyzer() {}

  /**
   * Returns whether every mode gives one result for operands that have a calendar date in year 1 or
   * later, and no fraction in second 59.
   */
  public static boolean isIndependentForValidDates(TableExpression expression) {
    String sql = expression.definition().getSql();
    ColumnDefinition target = expression.column();
    ColumnType resultType = target == null ? ColumnType.INT : target.column().type();
    boolean hasKnownForm =
        TEMPORAL_TYPES.contains(resultType)
            ? resultType == ColumnType.DATE && DATE_CAST.matcher(sql).matches()
            : DATE_PART_OR_COMPARISON.matcher(sql).matches();
    return hasKnownForm
        && expression.inputs().stream()
            .allMatch(
                input ->
                    DATE_TYPES.contains(input.column().type())
                        && !input.isVirtual()
                        && !input.isStoredGenerated());
  }

  /** Analyzes the dictionary's form of an expression that is stored in {@code target}, if any. */
  static boolean canDependOnMode(
      String sql, List<ColumnDefinition> operands, @Nullable ColumnDefinition target) {
    Set<String> keywords = new HashSet<>();
    SqlTokenizer tokens = new SqlTokenizer(sql, 0);
    while (!tokens.isAtEnd()) {
      keywords.add(tokens.readKeyword());
    }
    List<Column> columns = operands.stream().map(ColumnDefinition::column).toList();
    boolean canSubtractUnsigned =
        keywords.contains("-")
            && (columns.stream().anyMatch(Column::unsigned)
                || keywords.stream().anyMatch(keyword -> keyword.matches("UNSIGNED|CRC32|[&|^~]"))
                || sql.contains("<<")
                || sql.contains(">>")
                || hasType(columns, Set.of(ColumnType.YEAR, ColumnType.BIT)));
    return canSubtractUnsigned // NO_UNSIGNED_SUBTRACTION
        || hasType(columns, Set.of(ColumnType.CHAR)) // PAD_CHAR_TO_FULL_LENGTH
        || hasType(columns, TEMPORAL_TYPES) // TIME_TRUNCATE_FRACTIONAL and the date modes
        || (target != null && TEMPORAL_TYPES.contains(target.column().type()))
        || !keywords.stream().allMatch(SqlModeAnalyzer::isIndependent);
  }

  private static boolean isIndependent(String keyword) {
    return INDEPENDENT_KEYWORDS.contains(keyword) || OPERAND_OR_OPERATOR.matcher(keyword).matches();
  }

  private static boolean hasType(List<Column> columns, Set<ColumnType> types) {
    return columns.stream().map(Column::type).anyMatch(types::contains);
  }
}
