package io.tidemark.server.capture.inspection;

import com.mysql.cj.exceptions.MysqlErrorNumbers;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.capture.inspection.WriterInspector.RowLookup;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.StringJoiner;

/** Looks up rows in the state that includes the waiting writers' changes. Stateless. */
final class UncommittedRows {
  /** Commits wait during the lookup. */
  private static final int MAX_CONDITION_COUNT = 1_000;

  private static final String OTHER_WRITERS_SQL =
      """
      SELECT 1 FROM performance_schema.metadata_locks
      WHERE OBJECT_TYPE = 'TABLE' AND OBJECT_SCHEMA = ? AND OBJECT_NAME = ?
        AND LOCK_TYPE LIKE '%WRITE%' AND NOT (OWNER_THREAD_ID <=> PS_THREAD_ID(?))
      """;

  private UncommittedRows() {}

  /** Returns false only if no table has a row with the values of one of {@code conditions}. */
  static boolean mayContainAny(Connection connection, List<Row> conditions, long writerId)
      throws SQLException {
    if (conditions.isEmpty() || conditions.size() > MAX_CONDITION_COUNT) {
      return !conditions.isEmpty();
    }
    StringJoiner sql = new StringJoiner(" UNION ALL ", "", " LIMIT 1");
    List<Object> values = new ArrayList<>();
    for (Row condition : conditions) {
      StringJoiner comparisons = new StringJoiner(" AND ");
      for (Column column : condition.getSchema().getColumns()) {
        // A parameter of these types need not equal the stored value that it came from.
        if (column.type().isTemporal() || column.type().isFloatingPoint()) {
          return true;
        }
        comparisons.add(TableName.quoteIdentifier(column.name()) + " = ?");
      }
      sql.add(
          "SELECT 1 FROM " + condition.getSchema().getTable().toSql() + " WHERE " + comparisons);
      values.addAll(condition.getValues());
    }
    try (Statement setting = connection.createStatement();
        PreparedStatement query = connection.prepareStatement(sql.toString())) {
      for (int index = 0; index < values.size(); index++) {
        query.setObject(index + 1, values.get(index));
      }
      if (hasOtherWriter(connection, conditions, writerId)) {
        return true;
      }
      setting.execute("SET TRANSACTION ISOLATION LEVEL READ UNCOMMITTED");
      return query.executeQuery().next() || hasOtherWriter(connection, conditions, writerId);
    }
  }

  /** Returns true only if each of {@code lookups} finds a row, and meets no exclusive lock. */
  static boolean areUnlocked(Connection connection, Collection<RowLookup> lookups)
      throws SQLException {
    if (lookups.isEmpty() || lookups.size() > MAX_CONDITION_COUNT) {
      return lookups.isEmpty();
    }
    StringJoiner sql = new StringJoiner(" UNION ALL ");
    List<Object> values = new ArrayList<>();
    for (RowLookup lookup : lookups) {
      StringJoiner comparisons = new StringJoiner(" AND ");
      lookup
          .columnNames()
          .forEach(name -> comparisons.add(TableName.quoteIdentifier(name) + " = ?"));
      sql.add(
          "(SELECT COUNT(*) FROM %s WHERE %s FOR SHARE NOWAIT)"
              .formatted(lookup.table().toSql(), comparisons));
      values.addAll(lookup.values());
    }
    try (PreparedStatement query = connection.prepareStatement(sql.toString())) {
      for (int index = 0; index < values.size(); index++) {
        query.setObject(index + 1, values.get(index));
      }
      for (ResultSet counts = query.executeQuery(); counts.next(); ) {
        if (counts.getLong(1) == 0) {
          return false;
        }
      }
      return true;
    } catch (SQLException e) {
      if (e.getErrorCode() != MysqlErrorNumbers.ER_LOCK_NOWAIT) {
        throw e;
      }
      return false;
    }
  }

  /** Another session's uncommitted change can hide a row, and then be rolled back. */
  private static boolean hasOtherWriter(Connection connection, List<Row> conditions, long writerId)
      throws SQLException {
    try (PreparedStatement query = connection.prepareStatement(OTHER_WRITERS_SQL)) {
      for (TableName table :
          conditions.stream().map(row -> row.getSchema().getTable()).distinct().toList()) {
        query.setString(1, table.database());
        query.setString(2, table.table());
        query.setLong(3, writerId);
        if (query.executeQuery().next()) {
          return true;
        }
      }
      return false;
    }
  }
}
