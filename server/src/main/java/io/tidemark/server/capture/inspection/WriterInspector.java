package io.tidemark.server.capture.inspection;

import static io.tidemark.mysql.ddl.ColumnRedefinition.MAX_CONVERSION_COUNT;

import io.tidemark.mysql.binlog.DivergenceRisk;
import io.tidemark.mysql.binlog.QueryEvent;
import io.tidemark.mysql.catalog.ColumnConversion;
import io.tidemark.mysql.catalog.ColumnDefinition;
import io.tidemark.mysql.catalog.SystemDatabases;
import io.tidemark.mysql.catalog.TableSignature;
import io.tidemark.mysql.control.MysqlVersion;
import io.tidemark.mysql.ddl.ColumnRedefinition;
import io.tidemark.mysql.ddl.CreateTableReader;
import io.tidemark.mysql.ddl.DdlStatement;
import io.tidemark.mysql.ddl.TableAlteration;
import io.tidemark.mysql.gtid.Gtid;
import io.tidemark.mysql.sql.SqlTokenizer;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads what the binlog omits about a writer. The writer waits for its acknowledgment, so its
 * session variables are those of its commit. Not thread-safe.
 */
public final class WriterInspector {
  private static final Logger LOGGER = LoggerFactory.getLogger(WriterInspector.class);

  /** Only an unacknowledged account statement blocks a lookup for longer. */
  private static final Duration LOCK_WAIT_TIMEOUT = Duration.ofMillis(100);

  private static final String VARIABLES_SQL =
      "SELECT VARIABLE_NAME, VARIABLE_VALUE FROM performance_schema.variables_by_thread"
          + " WHERE THREAD_ID = PS_THREAD_ID(%s) AND VARIABLE_NAME IN (%s)";

  /** The variables that can change the values which DDL computes, and that MySQL does not log. */
  private static final String UNLOGGED_VARIABLES =
      "'old_alter_table', 'div_precision_increment', 'default_week_format', 'block_encryption_mode'";

  private static final String LOCKS_SQL =
      """
      SELECT PROCESSLIST_ID, OBJECT_TYPE, OBJECT_SCHEMA, OBJECT_NAME
      FROM performance_schema.metadata_locks
      STRAIGHT_JOIN performance_schema.threads ON THREAD_ID = OWNER_THREAD_ID
      WHERE PROCESSLIST_ID IN (%s) AND OBJECT_SCHEMA NOT IN %s AND (OBJECT_TYPE = 'FUNCTION'
        OR OBJECT_TYPE = 'TABLE' AND LOCK_TYPE NOT IN ('SHARED_READ', 'SHARED_READ_ONLY'))
      """;

  /** NULL for a session whose locks MySQL does not list. */
  private static final String ONLY_DML_LOCKS_SQL =
      """
      SELECT 'result', MIN(LOCK_TYPE IN ('SHARED_READ', 'SHARED_WRITE', 'SHARED_WRITE_LOW_PRIO'))
      FROM performance_schema.metadata_locks
      WHERE OBJECT_TYPE = 'TABLE' AND OWNER_THREAD_ID = PS_THREAD_ID(%d)
      """;

  /** MySQL restores a variable of a SET_VAR hint before the statement commits. */
  private static final String STATEMENT_SQL =
      "SELECT 'text', CAST(PROCESSLIST_INFO AS BINARY) FROM performance_schema.threads"
          + " WHERE PROCESSLIST_ID = %d";

  private static final Pattern VARIABLE_HINT =
      Pattern.compile("SET_VAR\\s*\\(\\s*[`\"]?(\\w+)", Pattern.CASE_INSENSITIVE);

  private static final String INNODB_TABLE_SQL =
      "SELECT 1 FROM information_schema.TABLES"
          + " WHERE TABLE_SCHEMA = ? AND TABLE_NAME = ? AND ENGINE = 'InnoDB'";

  private static final String COUNTERS_SQL =
      "SELECT VARIABLE_NAME, VARIABLE_VALUE FROM performance_schema.status_by_thread"
          + " WHERE THREAD_ID = PS_THREAD_ID(%d) AND VARIABLE_NAME IN ('Handler_rollback', 'Questions')";

  /**
   * The user objects that a writer has locked. They include all that it has written or called,
   * because MySQL releases metadata locks only after the commit.
   */
  public record MetadataLocks(Set<TableName> writtenTables, Set<TableName> functions) {}

  /** The rows of {@code table} that have {@code values} in the indexed {@code columnNames}. */
  public record RowLookup(TableName table, List<String> columnNames, List<Object> values) {}

  /** A session's counters. {@code rollbackCount} covers both statements and transactions. */
  public record SessionCounters(long rollbackCount, long statementCount) {}

  private final BackgroundSession session;
  private final boolean hasInPlaceRebuildBug;

  public WriterInspector(BackgroundSession session, MysqlVersion version) {
    this.session = session;
    hasInPlaceRebuildBug = version.hasInPlaceRebuildBug();
  }

  /**
   * Returns the {@code time_zone} of each connection that MySQL lists, which excludes scheduled
   * events, or null if the lookup is blocked or fails.
   */
  public @Nullable Map<Long, String> readTimeZones(Collection<Long> connectionIds)
      throws SQLException {
    return tryQuery(
        connection -> {
          Map<Long, String> timeZones = new HashMap<>();
          for (long id : connectionIds) {
            readVariables(connection, Long.toString(id), "'time_zone'")
                .values()
                .forEach(zone -> timeZones.put(id, zone));
          }
          return timeZones;
        });
  }

  /**
   * Returns the user tables that the writer of {@code gtid} has locked for writing, or null. Its
   * transaction can lack the BEGIN that names its connection.
   */
  public @Nullable Set<TableName> listLockedTables(Gtid gtid) throws SQLException {
    String owners =
        tryQuery(
            connection ->
                queryVariables(connection, "SELECT 'owners', @@global.gtid_owned")
                    .getOrDefault("owners", ""));
    Matcher owner =
        Pattern.compile(":" + gtid.number() + "#(\\d+)")
            .matcher(Objects.requireNonNullElse(owners, ""));
    if (!owner.find()) {
      return null;
    }
    long connectionId = Long.parseLong(owner.group(1));
    MetadataLocks locks = readLocks(List.of(connectionId)).get(connectionId);
    return locks == null || locks.writtenTables().isEmpty() ? null : locks.writtenTables();
  }

  /**
   * Returns whether a writer has changed one of the variables {@code names} for its session or its
   * committing statement, or the lookup is blocked or fails. MySQL lists no variables for a
   * scheduled event.
   */
  public boolean mayHaveChangedVariables(long connectionId, Set<String> names) throws SQLException {
    String namesSql = names.stream().collect(Collectors.joining("', '", "'", "'"));
    return !isKnownTrue(
        connection ->
            !hasChangedVariables(connection, Long.toString(connectionId), namesSql)
                && !hasVariableHint(connection, connectionId, names));
  }

  /**
   * Returns false only if no table has a row, committed or not, with the values of one of {@code
   * conditions}.
   */
  public boolean mayHaveMatchingRow(List<Row> conditions, long writerId) throws SQLException {
    return !isKnownTrue(
        connection -> !UncommittedRows.mayContainAny(connection, conditions, writerId));
  }

  /**
   * Returns true only if each of {@code keys} has a row, and no open transaction has changed any
   * row with one of them.
   */
  public boolean areRowsUnchanged(Collection<RowLookup> keys) throws SQLException {
    return isKnownTrue(connection -> UncommittedRows.areUnlocked(connection, keys));
  }

  /**
   * Returns true only if no statement of a writer's transaction ran under {@code LOCK TABLES}. That
   * mode starts with a commit, and its locks outlast the commit that ends it.
   */
  public boolean isOutsideLockTables(long connectionId) throws SQLException {
    String sql = ONLY_DML_LOCKS_SQL.formatted(connectionId);
    return isKnownTrue(connection -> queryVariables(connection, sql).containsValue("1"));
  }

  /** Returns whether all of a waiting writer's {@code tables} are known to use InnoDB. */
  public boolean usesOnlyInnodb(Collection<TableName> tables) throws SQLException {
    return isKnownTrue(
        connection -> {
          try (PreparedStatement statement = connection.prepareStatement(INNODB_TABLE_SQL)) {
            for (TableName table : tables) {
              statement.setString(1, table.database());
              statement.setString(2, table.table());
              if (!statement.executeQuery().next()) {
                return false;
              }
            }
            return true;
          }
        });
  }

  /** Returns the options of the {@code table} that a waiting writer creates, or null. */
  public @Nullable String readTableOptions(TableName table) throws SQLException {
    return tryQuery(connection -> CreateTableReader.readUncommittedOptions(connection, table));
  }

  /** Returns the locks by connection id, or no entry if the lookup is blocked or fails. */
  public Map<Long, MetadataLocks> readLocks(List<Long> connectionIds) throws SQLException {
    String idsSql = connectionIds.stream().map(String::valueOf).collect(Collectors.joining(","));
    String sql = LOCKS_SQL.formatted(idsSql, SystemDatabases.SQL_LIST);
    return Objects.requireNonNullElse(
        tryQuery(connection -> queryLocks(connection, sql)), Map.of());
  }

  /** Returns null if MySQL does not list the connection, or the lookup is blocked or fails. */
  public @Nullable SessionCounters readCounters(long connectionId) throws SQLException {
    Map<String, String> values =
        tryQuery(connection -> queryVariables(connection, COUNTERS_SQL.formatted(connectionId)));
    return values == null || values.size() < 2
        ? null
        : new SessionCounters(
            Long.parseLong(values.get("Handler_rollback")),
            Long.parseLong(values.get("Questions")));
  }

  /**
   * Returns why an applier can get another result from the unacknowledged {@code statement}, or
   * null. A fact that cannot be read counts as a risk.
   *
   * @param hasExpressions whether the statement's tables can have had expressions before it
   * @param canChangeInRebuild whether a rebuild of the statement's tables can change their rows
   */
  public @Nullable DivergenceRisk assessDdl(
      DdlStatement statement, boolean hasExpressions, boolean canChangeInRebuild)
      throws SQLException {
    TableAlteration alteration = new TableAlteration(statement.getQuery().createTokenizer());
    if (statement.getTables().isEmpty()) {
      return null;
    }
    if (!alteration.canComputeRows()) {
      return mayStoreOtherWeekFormat(statement.getQuery()) ? DivergenceRisk.UNLOGGED_STATE : null;
    }
    if (alteration.importsTablespace()) {
      return DivergenceRisk.TABLESPACE_IMPORT;
    }
    String writerId = Long.toString(statement.getQuery().getConnectionId());
    boolean rebuildsInPlace =
        hasInPlaceRebuildBug
            && alteration.canRebuildInPlace(false)
            && alteration.canRebuildInPlace(usesOldAlterTable(writerId));
    // MySQL logs OPTIMIZE after it releases the table, so later writes can precede it in the log.
    boolean isReordered = canChangeInRebuild && DdlStatement.isMaintenance(statement.getQuery());
    boolean isInexact =
        mayNumberRows(statement.getTables().get(0), alteration)
            || isReordered
            || alteration.hasUnknownDefault()
            || ((hasExpressions || alteration.hasExpression()) && !hasDefaultVariables(writerId));
    if (rebuildsInPlace) {
      return isInexact ? DivergenceRisk.INEXACT_REBUILD : DivergenceRisk.IN_PLACE_REBUILD;
    }
    return isInexact || convertsWithOtherAlgorithm(alteration, writerId)
        ? DivergenceRisk.UNLOGGED_STATE
        : null;
  }

  /**
   * Returns the writer's {@code time_zone} if the unacknowledged {@code statement} can compute
   * values with it, or null. MySQL logs none for the current date that it adds to a TIME, or for
   * the rows of {@code CREATE TABLE ... SELECT}.
   *
   * @param hasExpressions whether the statement's tables can have had expressions before it
   */
  public @Nullable String readDdlTimeZone(DdlStatement statement, boolean hasExpressions)
      throws SQLException {
    QueryEvent query = statement.getQuery();
    TableAlteration alteration = new TableAlteration(query.createTokenizer());
    boolean computesValues =
        alteration.canComputeRows()
            && (hasExpressions || alteration.hasExpression() || alteration.convertsColumns());
    if (!computesValues || query.getTimeZone() != null) {
      return null;
    }
    Map<Long, String> timeZones = readTimeZones(List.of(query.getConnectionId()));
    return timeZones == null ? null : timeZones.get(query.getConnectionId());
  }

  /**
   * Returns the conversions of the unacknowledged {@code statement}, or null if they are too many
   * to be logged.
   */
  public @Nullable List<ColumnConversion> listConversions(ColumnRedefinition statement)
      throws SQLException {
    Set<TableName> tables = statement.getRedefinedTables();
    Map<TableName, TableSignature> signatures =
        tables.isEmpty() || tables.size() > ColumnRedefinition.MAX_TABLE_COUNT
            ? null
            : tryQuery(connection -> TableSignature.readTables(connection, tables));
    List<ColumnConversion> conversions =
        signatures == null ? null : statement.listConversions(signatures);
    if (conversions == null || conversions.size() > MAX_CONVERSION_COUNT) {
      conversions = statement.listPossibleConversions();
    }
    return conversions.size() > MAX_CONVERSION_COUNT ? null : conversions;
  }

  /** A view stores its writer's {@code default_week_format} as the mode of {@code WEEK(date)}. */
  private boolean mayStoreOtherWeekFormat(QueryEvent query) throws SQLException {
    SqlTokenizer tokens = query.createTokenizer();
    tokens.skipPastKeyword("VIEW");
    while (!tokens.isAtEnd()) {
      if (tokens.readKeyword().equals("WEEK") && tokens.acceptKeyword("(")) {
        return mayHaveChangedVariables(query.getConnectionId(), Set.of("default_week_format"));
      }
    }
    return false;
  }

  private boolean usesOldAlterTable(String writerId) throws SQLException {
    return isKnownTrue(
        connection -> readVariables(connection, writerId, "'old_alter_table'").containsValue("ON"));
  }

  /** A copy pads and rounds values, which some conversions in place do not. */
  private boolean convertsWithOtherAlgorithm(TableAlteration alteration, String writerId)
      throws SQLException {
    return alteration.convertsColumns()
        && alteration.usesDefaultAlgorithm()
        && isKnownTrue(
            connection -> hasChangedVariables(connection, writerId, "'old_alter_table'"));
  }

  private boolean hasDefaultVariables(String writerId) throws SQLException {
    return isKnownTrue(
        connection ->
            readVariables(connection, writerId, UNLOGGED_VARIABLES)
                .equals(readVariables(connection, "CONNECTION_ID()", UNLOGGED_VARIABLES)));
  }

  /**
   * Row numbers depend on the physical order, on the table's counter and on {@code insert_id}. An
   * existing AUTO_INCREMENT column gets them instead of NULL when it becomes NOT NULL.
   */
  private boolean mayNumberRows(TableName table, TableAlteration alteration) throws SQLException {
    String name = alteration.getAutoIncrementColumn();
    return name == null
        ? alteration.canAddPrimaryKey() && hasAutoIncrementColumn(table, Column::nullable)
        : !hasAutoIncrementColumn(
            table, column -> !column.nullable() && column.name().equalsIgnoreCase(name));
  }

  /** The dictionary has the table's former definition until the statement is acknowledged. */
  private boolean hasAutoIncrementColumn(TableName table, Predicate<Column> condition)
      throws SQLException {
    return isKnownTrue(
        connection ->
            ColumnDefinition.readColumns(connection, table).stream()
                .anyMatch(column -> column.isAutoIncrement() && condition.test(column.column())));
  }

  private boolean isKnownTrue(BackgroundSession.Query<Boolean> query) throws SQLException {
    return Objects.equals(tryQuery(query), true);
  }

  private <T> @Nullable T tryQuery(BackgroundSession.Query<T> query) throws SQLException {
    CompletableFuture<T> result = session.submitQuery(query);
    session.awaitDoneOrBlocked(result, LOCK_WAIT_TIMEOUT);
    try {
      return result.cancel(false) ? null : result.join();
    } catch (CompletionException e) {
      LOGGER.warn("Cannot inspect the session of a writer: {}", e.getMessage());
      return null;
    }
  }

  private static boolean hasVariableHint(
      Connection connection, long connectionId, Set<String> names) throws SQLException {
    String sql = queryVariables(connection, STATEMENT_SQL.formatted(connectionId)).get("text");
    return sql != null
        && VARIABLE_HINT
            .matcher(sql)
            .results()
            .anyMatch(hint -> names.contains(hint.group(1).toLowerCase(Locale.ROOT)));
  }

  private static boolean hasChangedVariables(Connection connection, String idSql, String namesSql)
      throws SQLException {
    return !readVariables(connection, "CONNECTION_ID()", namesSql)
        .entrySet()
        .containsAll(readVariables(connection, idSql, namesSql).entrySet());
  }

  private static Map<String, String> readVariables(
      Connection connection, String idSql, String namesSql) throws SQLException {
    return queryVariables(connection, VARIABLES_SQL.formatted(idSql, namesSql));
  }

  private static Map<Long, MetadataLocks> queryLocks(Connection connection, String sql)
      throws SQLException {
    Map<Long, MetadataLocks> locksByConnection = new HashMap<>();
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      while (result.next()) {
        MetadataLocks locks =
            locksByConnection.computeIfAbsent(
                result.getLong(1), id -> new MetadataLocks(new TreeSet<>(), new TreeSet<>()));
        (result.getString(2).equals("TABLE") ? locks.writtenTables() : locks.functions())
            .add(new TableName(result.getString(3), result.getString(4)));
      }
    }
    return locksByConnection;
  }

  private static Map<String, String> queryVariables(Connection connection, String sql)
      throws SQLException {
    Map<String, String> variables = new HashMap<>();
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      while (result.next()) {
        variables.put(result.getString(1), result.getString(2));
      }
    }
    return variables;
  }
}
