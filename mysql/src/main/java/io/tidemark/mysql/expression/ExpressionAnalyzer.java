package io.tidemark.mysql.expression;

import io.tidemark.mysql.sql.SqlNode;
import io.tidemark.mysql.sql.SqlTokenizer;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnType;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the session variables that one table's expressions depend on. It takes the dictionary's
 * form of an expression, which quotes each column and parenthesizes each operation. Not
 * thread-safe.
 */
public final class ExpressionAnalyzer {
  private static final Map<String, SessionDependency> DEPENDENT_FUNCTIONS =
      Map.of(
          "FROM_UNIXTIME", SessionDependency.TIMESTAMP_CONVERSION,
          "DAYNAME", SessionDependency.LOCALE,
          "MONTHNAME", SessionDependency.LOCALE,
          "AES_ENCRYPT", SessionDependency.ENCRYPTION_MODE,
          "AES_DECRYPT", SessionDependency.ENCRYPTION_MODE);

  /** Functions and types that convert text to a date or time. */
  private static final Set<String> TEMPORAL_KEYWORDS =
      Set.of(
          """
          ADDDATE ADDTIME CONVERT_TZ DATE DATEDIFF DATETIME DATE_FORMAT DAY DAYOFMONTH DAYOFWEEK
          DAYOFYEAR EXTRACT HOUR LAST_DAY MINUTE MONTH QUARTER SUBDATE SUBTIME TIME TIMEDIFF
          TIMESTAMP TIMESTAMPADD TIMESTAMPDIFF TIME_FORMAT TIME_TO_SEC TO_DAYS TO_SECONDS WEEK
          WEEKDAY WEEKOFYEAR YEAR YEARWEEK
          """
              .split("\\s"));

  private static final Set<String> COMPARISONS = Set.of("=", "<", ">", "BETWEEN", "IN");
  private static final Set<String> NON_TEXT_FUNCTIONS =
      Set.of("STR_TO_DATE", "LENGTH", "CHAR_LENGTH", "JSON_VALID", "REGEXP_LIKE");
  private static final Set<ColumnType> TEXT_TYPES =
      Set.of(
          ColumnType.CHAR,
          ColumnType.VARCHAR,
          ColumnType.TEXT,
          ColumnType.BINARY,
          ColumnType.VARBINARY,
          ColumnType.BLOB,
          ColumnType.JSON);
  private static final Set<ColumnType> LOCAL_TIME_TYPES =
      Set.of(ColumnType.DATE, ColumnType.DATETIME, ColumnType.TIME);
  private static final Pattern ZONE_OFFSET = Pattern.compile(":[\\d.]+[+-]\\d\\d:\\d\\d$");
  private static final Pattern NAME_SPECIFIER = Pattern.compile("%[abMW]");

  /** MySQL computes this many fractional digits, or more, if an operand has a fraction. */
  private static final int MIN_QUOTIENT_SCALE = 9;

  private final Map<String, Column> columnsByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private final Map<String, SessionDependency> dependenciesByColumnName =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  private final Set<SessionDependency> reportedDependencies;

  /** Creates an analyzer that ignores all but {@code reportedDependencies}. */
  ExpressionAnalyzer(List<Column> columns, Set<SessionDependency> reportedDependencies) {
    this.reportedDependencies = reportedDependencies;
    columns.forEach(column -> columnsByName.put(column.name(), column));
  }

  /** Every CREATE TABLE statement that defines a dependency has such a keyword. */
  public static boolean isRelevantKeyword(String keyword) {
    return keyword.equals("/")
        || keyword.equals("INTERVAL")
        || TEMPORAL_KEYWORDS.contains(keyword)
        || DEPENDENT_FUNCTIONS.containsKey(keyword);
  }

  /** Analyzes a generated column. Call it in table order, before the other methods. */
  @Nullable SessionDependency analyzeColumn(Column column, String expression) {
    SessionDependency dependency = analyzeGroups(parseGroups(expression), column);
    if (dependency == null && expression.contains("\\")) {
      dependency = findReported(SessionDependency.ESCAPE_SEQUENCE);
    }
    if (dependency != null) {
      dependenciesByColumnName.put(column.name(), dependency);
    }
    return dependency;
  }

  @Nullable SessionDependency analyzeIndex(String expression) {
    return analyzeGroups(parseGroups(expression), null);
  }

  /**
   * Accepts a comparison of TIMESTAMP columns with each other. Zones order them differently only in
   * the hour that repeats when DST ends, and a constraint stores no value that could differ.
   */
  @Nullable SessionDependency analyzeConstraint(String expression) {
    List<SqlNode> groups = parseGroups(expression);
    groups.subList(0, groups.size() - 1).removeIf(this::comparesOnlyTimestamps);
    return analyzeGroups(groups, null);
  }

  private boolean comparesOnlyTimestamps(SqlNode group) {
    return group.findChild(COMPARISONS) >= 0
        && findInheritedDependency(group) == null
        && group.children().stream()
            .filter(child -> !isTimestamp(child))
            .allMatch(
                child ->
                    child.kind() == SqlNode.Kind.OTHER
                        && child.keyword().matches("[<=>]|BETWEEN|AND"));
  }

  private static List<SqlNode> parseGroups(String expression) {
    return SqlNode.parseGroups(new SqlTokenizer(expression, 0));
  }

  /** Returns null for an independent expression. Its value is stored in {@code target}, if any. */
  private @Nullable SessionDependency analyzeGroups(List<SqlNode> groups, @Nullable Column target) {
    SqlNode root = groups.get(groups.size() - 1);
    SqlNode value = root.children().size() == 1 ? root.children().get(0) : root;
    if (target != null && target.type() == ColumnType.TIMESTAMP) {
      if (isTimestamp(value)) {
        return findInheritedDependency(root);
      }
      if (reportedDependencies.contains(SessionDependency.TIMESTAMP_CONVERSION)) {
        return SessionDependency.TIMESTAMP_CONVERSION;
      }
    }
    boolean isRounded =
        target != null
            && target.type() == ColumnType.DECIMAL
            && target.scale() < MIN_QUOTIENT_SCALE;
    for (SqlNode group : groups) {
      SessionDependency dependency = analyzeGroup(group, isRounded && group.equals(value));
      if (dependency != null) {
        return dependency;
      }
    }
    return target != null && LOCAL_TIME_TYPES.contains(target.type()) && isText(root)
        ? findReported(SessionDependency.TEXT_CONVERSION)
        : null;
  }

  private @Nullable SessionDependency analyzeGroup(SqlNode group, boolean isRounded) {
    return findReported(
        convertsTimestamp(group) ? SessionDependency.TIMESTAMP_CONVERSION : null,
        getTemporalOperands(group).stream().anyMatch(this::isText)
            ? SessionDependency.TEXT_CONVERSION
            : null,
        hasVariablePrecision(group, isRounded) ? SessionDependency.DIVISION : null,
        group.isWeekWithoutMode() ? SessionDependency.WEEK_FORMAT : null,
        group.keyword().equals("DATE_FORMAT") && canFormatNames(group)
            ? SessionDependency.LOCALE
            : null,
        DEPENDENT_FUNCTIONS.get(group.keyword()),
        findInheritedDependency(group));
  }

  private @Nullable SessionDependency findReported(@Nullable SessionDependency... candidates) {
    return Arrays.stream(candidates)
        .filter(Objects::nonNull)
        .filter(reportedDependencies::contains)
        .findFirst()
        .orElse(null);
  }

  private @Nullable SessionDependency findInheritedDependency(SqlNode group) {
    return group.children().stream()
        .filter(child -> child.kind() == SqlNode.Kind.IDENTIFIER)
        .map(child -> dependenciesByColumnName.get(child.text()))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** MySQL also compares two TIMESTAMP values as local times, which repeat when DST ends. */
  private boolean convertsTimestamp(SqlNode group) {
    return group.children().stream().anyMatch(this::isTimestamp)
        && group.findChild(Set.of("IS")) < 0;
  }

  private static boolean canFormatNames(SqlNode call) {
    SqlNode format = call.children().get(call.children().size() - 1);
    return format.kind() != SqlNode.Kind.OTHER || NAME_SPECIFIER.matcher(format.text()).find();
  }

  /** Returns the children of {@code group} that MySQL converts to a date or time. */
  private List<SqlNode> getTemporalOperands(SqlNode group) {
    int endIndex = group.findChild(Set.of(group.keyword().equals("CONVERT_TZ") ? "," : "INTERVAL"));
    if (endIndex >= 0) {
      return group.children().subList(0, endIndex);
    }
    boolean isTemporal =
        TEMPORAL_KEYWORDS.contains(group.keyword())
            || isLocalTime(group)
            || (group.findChild(COMPARISONS) >= 0
                && group.children().stream().anyMatch(this::isLocalTime));
    return isTemporal ? group.children() : List.of();
  }

  /** Returns whether the value of {@code node} can be text with a zone offset. */
  private boolean isText(SqlNode node) {
    if (node.kind() != SqlNode.Kind.GROUP) {
      return hasType(node, TEXT_TYPES) || ZONE_OFFSET.matcher(node.text()).find();
    }
    return !NON_TEXT_FUNCTIONS.contains(node.keyword())
        && getTemporalOperands(node).isEmpty()
        && node.findChild(COMPARISONS) < 0
        && node.findChild(Set.of("IS", "LIKE")) < 0
        && Set.of("", "CHAR", "JSON").contains(getCastType(node))
        && node.children().stream()
            .skip(node.findChild(Set.of("THEN")) + 1L)
            .anyMatch(this::isText);
  }

  private static String getCastType(SqlNode node) {
    int index = node.findChild(Set.of("AS", "RETURNING"));
    return index < 0 ? "" : node.children().get(index + 1).keyword();
  }

  private boolean hasVariablePrecision(SqlNode group, boolean isRounded) {
    List<SqlNode> children = group.children();
    int index = group.findChild(Set.of("/"));
    return index > 0
        && !fixesPrecision(children.subList(0, index), isRounded)
        && !fixesPrecision(children.subList(index + 1, children.size()), isRounded);
  }

  /** Returns whether {@code operand} is floating-point, or has a fraction in a rounded quotient. */
  private boolean fixesPrecision(List<SqlNode> operand, boolean isRounded) {
    SqlNode last = operand.get(operand.size() - 1);
    Column column = findColumn(last);
    if (column != null) {
      return hasType(last, Set.of(ColumnType.FLOAT, ColumnType.DOUBLE))
          || (isRounded && column.type() == ColumnType.DECIMAL && column.scale() > 0);
    }
    if (last.kind() == SqlNode.Kind.GROUP) {
      return Set.of("FLOAT", "DOUBLE").contains(getCastType(last));
    }
    String literal = operand.stream().map(SqlNode::text).collect(Collectors.joining());
    return literal.matches("[\\d.]+[eE][+-]?\\d+") || (isRounded && literal.matches("\\d*\\.\\d+"));
  }

  private boolean isTimestamp(SqlNode node) {
    return hasType(node, Set.of(ColumnType.TIMESTAMP));
  }

  private boolean isLocalTime(SqlNode node) {
    return hasType(node, LOCAL_TIME_TYPES) || TEMPORAL_KEYWORDS.contains(getCastType(node));
  }

  private boolean hasType(SqlNode node, Set<ColumnType> types) {
    Column column = findColumn(node);
    return column != null && types.contains(column.type());
  }

  private @Nullable Column findColumn(SqlNode node) {
    return node.kind() == SqlNode.Kind.IDENTIFIER ? columnsByName.get(node.text()) : null;
  }
}
