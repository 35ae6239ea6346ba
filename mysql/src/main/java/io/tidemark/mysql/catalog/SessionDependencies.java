package io.tidemark.mysql.catalog;

import io.tidemark.mysql.sql.SqlTokenizer;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds which expressions of one table can depend on session variables. It errs on that side: an
 * expression is independent only if all of its functions and operand types are known to be. Not
 * thread-safe.
 */
public final class SessionDependencies {
  private static final Set<ColumnType> TEMPORAL_TYPES =
      Set.of(ColumnType.DATE, ColumnType.TIME, ColumnType.DATETIME, ColumnType.TIMESTAMP);

  /** Values of these types can hold a time with a zone offset. */
  private static final Set<ColumnType> TEXT_TYPES =
      Set.of(
          ColumnType.CHAR,
          ColumnType.VARCHAR,
          ColumnType.TEXT,
          ColumnType.ENUM,
          ColumnType.BINARY,
          ColumnType.VARBINARY,
          ColumnType.BLOB,
          ColumnType.JSON);

  private static final Pattern TEMPORAL_KEYWORD =
      Pattern.compile(".*(DATE|TIME|YEAR|QUARTER|MONTH|WEEK|DAY|HOUR|MINUTE|SECOND).*|CONVERT_TZ");

  /** The functions and the cast type that give a TIME without an operand of that type. */
  private static final Set<String> TIME_KEYWORDS =
      Set.of("TIME", "MAKETIME", "SEC_TO_TIME", "TIMEDIFF");

  private static final Pattern DATE_KEYWORD =
      Pattern.compile(".*(DATE|TIMESTAMP|YEAR|QUARTER|MONTH|WEEK|DAY).*|TO_SECONDS|CONVERT_TZ");

  /** A quoted token, an operator other than division, a number, or a character set or collation. */
  private static final Pattern INDEPENDENT_TOKEN =
      Pattern.compile("[\\p{Punct}&&[^/]]?|([\\d_]|UTF8MB|LATIN1|ASCII)\\w*");

  private static final Set<String> INDEPENDENT_KEYWORDS =
      Set.of(
          """
          ABS AND ARRAY AS BETWEEN BINARY CASE CAST CEILING CHAR CHARACTER CHARSET CHAR_LENGTH
          COALESCE COLLATE CONCAT CONCAT_WS CONVERT CRC32 DECIMAL DIV DOUBLE ELSE END FALSE FLOOR
          GREATEST HEX IF IFNULL IN IS JSON JSON_CONTAINS JSON_CONTAINS_PATH JSON_DEPTH
          JSON_EXTRACT JSON_KEYS JSON_LENGTH JSON_SCHEMA_VALID JSON_TYPE JSON_UNQUOTE JSON_VALID
          JSON_VALUE LEAST LEFT LENGTH LOCATE LOWER LPAD LTRIM MD5 NOT NULL NULLIF OR REGEXP_LIKE
          REPLACE RETURNING REVERSE RIGHT ROUND RPAD RTRIM SET SHA SHA2 SIGN SIGNED SUBSTR
          SUBSTRING_INDEX THEN TRIM TRUE UNHEX UNSIGNED UPPER USING WHEN XOR
          """
              .split("\\s"));

  /** Further functions of DEFAULT expressions whose inputs the binlog has. */
  private static final Set<String> LOGGED_FUNCTIONS = Set.of("NOW", "JSON_ARRAY", "JSON_OBJECT");

  private static final Map<String, String> UNLOGGED_VARIABLES_BY_KEYWORD =
      Map.of(
          "/", "div_precision_increment",
          "WEEK", "default_week_format",
          "DAYNAME", "lc_time_names",
          "MONTHNAME", "lc_time_names",
          "AES_ENCRYPT", "block_encryption_mode",
          "AES_DECRYPT", "block_encryption_mode");

  /** The specifiers of a date format that print the name of a day or month. */
  private static final Pattern LOCALIZED_FORMAT = Pattern.compile("%[abMW]");

  private static final Pattern UNSIGNED_OPERATION = Pattern.compile("unsigned|crc32|[&|^~]|<<|>>");

  private final Map<String, Column> columnsByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private final Set<Column> dependentColumns = new LinkedHashSet<>();
  private final Set<Column> zoneDependentColumns = new HashSet<>();
  private final Set<Column> virtualColumnsWithTrigger = new HashSet<>();
  private final Map<Column, Set<String>> unloggedVariablesByColumn = new HashMap<>();

  SessionDependencies(List<Column> columns) {
    columns.forEach(column -> columnsByName.put(column.name(), column));
  }

  /**
   * Declares a virtual column of a table that has a trigger. With IGNORE or without strict mode,
   * MySQL then computes it before it replaces NULL in a NOT NULL operand by the type's default.
   */
  void addVirtualColumnWithTrigger(Column column) {
    virtualColumnsWithTrigger.add(column);
  }

  /** Returns the names of the analyzed generated columns that can depend on any variable. */
  List<String> listDependentColumns() {
    return dependentColumns.stream().map(Column::name).toList();
  }

  /**
   * Analyzes the dictionary's form of an expression. Pass generated columns first, in table order.
   *
   * @param target the generated column, or null for an index expression or a constraint
   * @return whether the result can depend on {@code time_zone}
   */
  boolean analyzeExpression(String sql, @Nullable Column target) {
    List<Column> columns = new ArrayList<>();
    Set<String> keywords = new HashSet<>();
    for (SqlTokenizer tokens = new SqlTokenizer(sql, 0); !tokens.isAtEnd(); ) {
      // After DDL with sql_quote_show_create = 0, column names are not quoted.
      Column column = columnsByName.get(tokens.peekIdentifier());
      if (column != null && (tokens.isBacktickQuoted() || !tokens.peekKeyword().isEmpty())) {
        columns.add(column);
      }
      keywords.add(tokens.readKeyword());
    }
    if (target == null) {
      return dependsOnTimeZone(columns, keywords);
    }
    unloggedVariablesByColumn.put(target, findUnloggedVariables(sql, columns, keywords));
    boolean canSubtractUnsigned = keywords.contains("-") && hasUnsignedOperand(sql, columns);
    boolean hasPaddedOperand = hasType(columns, Set.of(ColumnType.CHAR));
    boolean hasAdjustedOperand =
        virtualColumnsWithTrigger.contains(target) && !columns.stream().allMatch(Column::nullable);
    columns.add(target);
    if (canSubtractUnsigned // NO_UNSIGNED_SUBTRACTION
        || hasAdjustedOperand // The strict modes
        || hasPaddedOperand // PAD_CHAR_TO_FULL_LENGTH
        || sql.contains("\\") // NO_BACKSLASH_ESCAPES
        || hasType(columns, TEMPORAL_TYPES) // TIME_TRUNCATE_FRACTIONAL and the date modes
        || !Collections.disjoint(dependentColumns, columns)
        || !keywords.stream().allMatch(SessionDependencies::isIndependent)) {
      dependentColumns.add(target);
    }
    if (dependsOnTimeZone(columns, keywords)) {
      zoneDependentColumns.add(target);
    }
    return zoneDependentColumns.contains(target);
  }

  /** Returns the variables that can affect the analyzed {@code column}, and that the log lacks. */
  Set<String> getUnloggedVariables(Column column) {
    return unloggedVariablesByColumn.getOrDefault(column, Set.of());
  }

  private Set<String> findUnloggedVariables(
      String sql, List<Column> operands, Set<String> keywords) {
    Set<String> variables = new HashSet<>();
    keywords.stream()
        .map(UNLOGGED_VARIABLES_BY_KEYWORD::get)
        .filter(Objects::nonNull)
        .forEach(variables::add);
    operands.forEach(operand -> variables.addAll(getUnloggedVariables(operand)));
    if (LOCALIZED_FORMAT.matcher(sql).find()) {
      variables.add("lc_time_names");
    }
    return variables;
  }

  private boolean dependsOnTimeZone(List<Column> columns, Set<String> keywords) {
    boolean hasTemporalValue =
        hasType(columns, TEMPORAL_TYPES)
            || keywords.stream().anyMatch(TEMPORAL_KEYWORD.asMatchPredicate());
    return hasType(columns, Set.of(ColumnType.TIMESTAMP))
        || keywords.stream().anyMatch(keyword -> keyword.contains("UNIX"))
        || (hasTemporalValue && hasType(columns, TEXT_TYPES))
        || canConvertTimeToDate(columns, keywords)
        || !Collections.disjoint(zoneDependentColumns, columns);
  }

  /** That conversion adds the current date of the session's time zone. */
  private static boolean canConvertTimeToDate(List<Column> columns, Set<String> keywords) {
    return (hasType(columns, Set.of(ColumnType.TIME))
            || !Collections.disjoint(TIME_KEYWORDS, keywords))
        && (hasType(columns, Set.of(ColumnType.DATE, ColumnType.DATETIME, ColumnType.YEAR))
            || keywords.stream().anyMatch(DATE_KEYWORD.asMatchPredicate()));
  }

  private static boolean hasUnsignedOperand(String sql, List<Column> operands) {
    return operands.stream().anyMatch(Column::unsigned)
        || hasType(operands, Set.of(ColumnType.YEAR, ColumnType.BIT))
        || UNSIGNED_OPERATION.matcher(sql).find();
  }

  /**
   * Returns whether an applier with the writer's variables is known to get the writer's result from
   * the function or operator {@code keyword}.
   */
  public static boolean isReproducible(String keyword) {
    return isIndependent(keyword)
        || LOGGED_FUNCTIONS.contains(keyword)
        || TEMPORAL_KEYWORD.matcher(keyword).matches();
  }

  private static boolean isIndependent(String keyword) {
    return INDEPENDENT_KEYWORDS.contains(keyword) || INDEPENDENT_TOKEN.matcher(keyword).matches();
  }

  private static boolean hasType(List<Column> columns, Set<ColumnType> types) {
    return columns.stream().map(Column::type).anyMatch(types::contains);
  }
}
