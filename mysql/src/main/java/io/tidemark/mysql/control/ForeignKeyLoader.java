package io.tidemark.mysql.control;

import io.tidemark.mysql.sql.ServerDefaults;
import io.tidemark.protocol.row.TableName;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads all foreign keys into InnoDB's dictionary cache, which does not evict them. InnoDB caches a
 * table before it loads the table's children. Another session that writes the table in between runs
 * no cascade and no check, and leaves orphans. See journal/decisions/differential-test.md.
 * Stateless.
 */
final class ForeignKeyLoader {
  private static final Logger LOGGER = LoggerFactory.getLogger(ForeignKeyLoader.class);

  /** Opening one table loads all of its descendants, which can be thousands. */
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  private static final String TABLES_SQL =
      """
      SELECT CONSTRAINT_SCHEMA AS schema_name, TABLE_NAME AS name
      FROM information_schema.REFERENTIAL_CONSTRAINTS
      UNION SELECT UNIQUE_CONSTRAINT_SCHEMA, REFERENCED_TABLE_NAME
      FROM information_schema.REFERENTIAL_CONSTRAINTS
      """;

  private ForeignKeyLoader() {}

  /** Opens each parent and child table of {@code endpoint}, which must have no writer yet. */
  static void loadForeignKeys(MysqlEndpoint endpoint) throws SQLException {
    try (AdminSession session = new AdminSession(endpoint)) {
      Connection connection = session.connect(TIMEOUT);
      session.execute(TIMEOUT, "SET sql_mode = " + ServerDefaults.TABLE_MODES_SQL);
      for (AdminSession.ResultRow row : session.execute(TIMEOUT, TABLES_SQL)) {
        openTable(connection, new TableName(row.get("schema_name"), row.get("name")));
      }
    }
  }

  private static void openTable(Connection connection, TableName table) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute("SELECT 1 FROM " + table.toSql() + " LIMIT 0");
    } catch (SQLException e) {
      if (!connection.isValid(Math.toIntExact(TIMEOUT.toSeconds()))) {
        throw e;
      }
      // For example, foreign_key_checks=0 permits a foreign key whose parent does not exist.
      LOGGER.info("Cannot load the foreign keys of {}: {}", table, e.getMessage());
    }
  }
}
