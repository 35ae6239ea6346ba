package io.tidemark.mysql.compare;

import io.tidemark.mysql.catalog.SystemDatabases;
import io.tidemark.protocol.row.TableName;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Formats the queries that compare definitions. They read {@code information_schema}, which follows
 * a transaction's snapshot and takes no metadata lock. They omit what equal copies need not share,
 * such as statistics, AUTO_INCREMENT counters and the status of scheduled events. Thread-safe.
 */
public final class DefinitionQueries {
  private static final String TABLE_KEY = "TABLE_SCHEMA TABLE_NAME ";

  private static final String LITERAL_REGEX = "'(?:[^'\\\\]++|\\\\.)*+'";

  /** The dictionary escapes a table's whole expression as a string, including its literals. */
  private static final String ESCAPED_LITERAL_REGEX = "\\\\'(?:[^\\\\]++|\\\\\\\\\\\\?.)*+\\\\'";

  /** A search in a much longer expression would exceed the default {@code regexp_time_limit}. */
  private static final int MAX_SEARCHED_LENGTH = 16_384;

  /** What an aspect's items are. */
  public enum Kind {
    /** Tables or columns, which hold data. */
    STORAGE,
    /** Names and options. */
    STRUCTURE,
    /** Expressions and options as MySQL prints them. */
    PRINTED_TEXT
  }

  /**
   * One part of the definitions. Immutable.
   *
   * @param columnNames the columns of {@code view}, separated by spaces: the database, the object's
   *     name, and then those to compare
   */
  public record Aspect(String name, Kind kind, String view, String columnNames) {
    /** Selects database, name, item count and checksum of {@code scope}, or of each object. */
    public String formatQuery(@Nullable TableName scope) {
      if (equals(TIME_ZONES)) {
        return TIME_ZONES_SQL.formatted(scope == null || scope.equals(new TableName("mysql", "")));
      }
      List<String> names = List.of(columnNames.split(" ", -1));
      String checksums =
          names.stream()
              .skip(2)
              .map(column -> "IFNULL(CRC32(" + formatComparedValue(column) + "), '')")
              .collect(Collectors.joining(", "));
      return "SELECT %s, %s, COUNT(*), SUM(CRC32(CONCAT_WS(',', %s))) FROM information_schema.%s WHERE %s GROUP BY 1, 2"
          .formatted(
              names.get(0),
              names.get(1),
              checksums,
              view,
              formatScope(names.get(0), names.get(1), scope));
    }
  }

  /** The column types of a view depend on the session that last resolved it. */
  private static final String TABLE_COLUMNS_VIEW =
      "COLUMNS JOIN (" + formatTableQuery(null) + ") base_tables USING (TABLE_SCHEMA, TABLE_NAME)";

  /** Each node fills the tables of new data from its own JDK. They count as the database mysql. */
  private static final Aspect TIME_ZONES = new Aspect("time zones", Kind.STRUCTURE, "", "");

  private static final String TIME_ZONES_SQL =
      """
      SELECT 'mysql', '', COUNT(*), SUM(CRC32(item)) FROM (
        SELECT CONCAT_WS(',', Time_zone_id, Name) FROM mysql.time_zone_name
        UNION ALL SELECT CONCAT_WS(',', Time_zone_id, Transition_time, Transition_type_id)
          FROM mysql.time_zone_transition
        UNION ALL SELECT CONCAT_WS(',', Time_zone_id, Transition_type_id, `Offset`, Is_DST)
          FROM mysql.time_zone_transition_type
      ) AS items (item) WHERE %s
      """;

  public static final List<Aspect> ASPECTS =
      List.of(
          TIME_ZONES,
          new Aspect(
              "database options",
              Kind.STRUCTURE,
              "SCHEMATA",
              "SCHEMA_NAME '' DEFAULT_COLLATION_NAME"),
          new Aspect(
              "table options",
              Kind.STORAGE,
              "TABLES",
              TABLE_KEY + "TABLE_TYPE ENGINE TABLE_COLLATION"),
          new Aspect(
              "table attributes",
              Kind.PRINTED_TEXT,
              "TABLES",
              TABLE_KEY + "CREATE_OPTIONS TABLE_COMMENT"),
          new Aspect(
              "columns",
              Kind.STORAGE,
              TABLE_COLUMNS_VIEW,
              TABLE_KEY
                  + "COLUMN_NAME ORDINAL_POSITION COLUMN_TYPE IS_NULLABLE COLLATION_NAME SRS_ID"),
          new Aspect(
              "column attributes",
              Kind.PRINTED_TEXT,
              TABLE_COLUMNS_VIEW,
              TABLE_KEY + "COLUMN_NAME COLUMN_DEFAULT EXTRA GENERATION_EXPRESSION COLUMN_COMMENT"),
          new Aspect(
              "indexes",
              Kind.PRINTED_TEXT,
              "STATISTICS",
              TABLE_KEY
                  + "INDEX_NAME SEQ_IN_INDEX NON_UNIQUE COLUMN_NAME COLLATION SUB_PART"
                  + " INDEX_TYPE IS_VISIBLE EXPRESSION INDEX_COMMENT"),
          new Aspect(
              "key columns",
              Kind.STRUCTURE,
              "KEY_COLUMN_USAGE",
              TABLE_KEY + "CONSTRAINT_NAME ORDINAL_POSITION COLUMN_NAME REFERENCED_COLUMN_NAME"),
          new Aspect(
              "foreign keys",
              Kind.STRUCTURE,
              "REFERENTIAL_CONSTRAINTS",
              "CONSTRAINT_SCHEMA TABLE_NAME CONSTRAINT_NAME UNIQUE_CONSTRAINT_SCHEMA"
                  + " REFERENCED_TABLE_NAME UPDATE_RULE DELETE_RULE"),
          new Aspect(
              "check constraints",
              Kind.PRINTED_TEXT,
              "TABLE_CONSTRAINTS JOIN information_schema.CHECK_CONSTRAINTS"
                  + " USING (CONSTRAINT_SCHEMA, CONSTRAINT_NAME)",
              TABLE_KEY + "CONSTRAINT_NAME CHECK_CLAUSE ENFORCED"),
          new Aspect(
              "partitions",
              Kind.PRINTED_TEXT,
              "PARTITIONS",
              TABLE_KEY
                  + "PARTITION_NAME SUBPARTITION_NAME PARTITION_ORDINAL_POSITION PARTITION_METHOD"
                  + " PARTITION_EXPRESSION SUBPARTITION_EXPRESSION PARTITION_DESCRIPTION"),
          new Aspect(
              "view definitions",
              Kind.PRINTED_TEXT,
              "VIEWS",
              TABLE_KEY + "VIEW_DEFINITION CHECK_OPTION DEFINER SECURITY_TYPE"),
          new Aspect(
              "triggers",
              Kind.PRINTED_TEXT,
              "TRIGGERS",
              "TRIGGER_SCHEMA EVENT_OBJECT_TABLE TRIGGER_NAME EVENT_MANIPULATION ACTION_TIMING"
                  + " ACTION_ORDER ACTION_STATEMENT DEFINER SQL_MODE"),
          new Aspect(
              "routine definitions",
              Kind.PRINTED_TEXT,
              "ROUTINES",
              "ROUTINE_SCHEMA ROUTINE_NAME ROUTINE_TYPE DTD_IDENTIFIER ROUTINE_DEFINITION"
                  + " SECURITY_TYPE DEFINER SQL_MODE IS_DETERMINISTIC SQL_DATA_ACCESS"),
          new Aspect(
              "routine parameters",
              Kind.STRUCTURE,
              "PARAMETERS",
              "SPECIFIC_SCHEMA SPECIFIC_NAME ORDINAL_POSITION PARAMETER_MODE"
                  + " PARAMETER_NAME DTD_IDENTIFIER"),
          new Aspect(
              "event definitions",
              Kind.PRINTED_TEXT,
              "EVENTS",
              "EVENT_SCHEMA EVENT_NAME EVENT_DEFINITION INTERVAL_VALUE INTERVAL_FIELD"
                  + " ON_COMPLETION TIME_ZONE SQL_MODE"));

  private DefinitionQueries() {}

  /** Returns the checksum by which the time zone tables are compared, or 0 if they are empty. */
  public static long readTimeZoneChecksum(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(TIME_ZONES.formatQuery(null))) {
      return result.next() ? result.getLong(4) : 0;
    }
  }

  /** Selects database and name of {@code scope} if it is a table, or of each user table. */
  public static String formatTableQuery(@Nullable TableName scope) {
    return "SELECT TABLE_SCHEMA, TABLE_NAME FROM information_schema.TABLES"
        + " WHERE TABLE_TYPE = 'BASE TABLE' AND "
        + formatScope("TABLE_SCHEMA", "TABLE_NAME", scope);
  }

  /** Returns the value of {@code column} without the parts in which equal copies can differ. */
  private static String formatComparedValue(String column) {
    String value = TableName.quoteIdentifier(column);
    String unquotedValue = formatUnquotedExpression(value, ESCAPED_LITERAL_REGEX);
    return switch (column) {
      case "GENERATION_EXPRESSION",
          "EXPRESSION",
          "CHECK_CLAUSE",
          "PARTITION_EXPRESSION",
          "SUBPARTITION_EXPRESSION" ->
          unquotedValue;
      case "VIEW_DEFINITION" -> formatUnquotedExpression(value, LITERAL_REGEX);
      case "COLUMN_DEFAULT" ->
          "IF(INSTR(EXTRA, 'DEFAULT_GENERATED'), " + unquotedValue + ", " + value + ")";
      // A view's comment is the error of the session that last resolved it.
      case "TABLE_COMMENT" -> "IF(TABLE_TYPE = 'VIEW', '', " + value + ")";
      // An applier ignores this flag of the logged mode.
      case "SQL_MODE" -> "REPLACE(REPLACE(" + value + ", 'NO_DIR_IN_CREATE', ''), ',', '')";
      default -> value;
    };
  }

  /**
   * Returns {@code value} without the quotes around names, which it has only if the unlogged {@code
   * sql_quote_show_create} was on. Matches of {@code literalRegex} keep their quotes.
   */
  private static String formatUnquotedExpression(String value, String literalRegex) {
    String withoutQuotes = "REPLACE(REPLACE(" + value + ", '`', ''), '\"', '')";
    String tokenRegex = "(?s)(" + literalRegex + ")|`([^`]*)`|\"([^\"]*)\"";
    return "IF(INSTR(%1$s, '''') AND CHAR_LENGTH(%2$s) <= %3$s, REGEXP_REPLACE(%1$s, %4$s, '$1$2$3'), %2$s)"
        .formatted(value, withoutQuotes, MAX_SEARCHED_LENGTH, formatText(tokenRegex));
  }

  private static String formatScope(
      String databaseColumn, String nameColumn, @Nullable TableName scope) {
    String condition = databaseColumn + " NOT IN " + SystemDatabases.SQL_LIST;
    return scope == null
        ? condition
        : "%s AND %s = %s AND %s = %s"
            .formatted(
                condition,
                databaseColumn,
                formatText(scope.database()),
                nameColumn,
                formatText(scope.table()));
  }

  /** Returns a literal of a name. Names are utf8mb3, and an index needs that character set. */
  static String formatText(String name) {
    return "_utf8mb3 x'" + HexFormat.of().formatHex(name.getBytes(StandardCharsets.UTF_8)) + "'";
  }
}
