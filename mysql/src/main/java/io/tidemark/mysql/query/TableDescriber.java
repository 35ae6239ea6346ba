package io.tidemark.mysql.query;

import com.mysql.cj.exceptions.MysqlErrorNumbers;
import io.tidemark.mysql.catalog.CachePolicy;
import io.tidemark.mysql.catalog.CascadeColumnReader;
import io.tidemark.mysql.catalog.CatalogReader;
import io.tidemark.mysql.catalog.ColumnDefinition;
import io.tidemark.mysql.catalog.SystemDatabases;
import io.tidemark.mysql.charset.Collation;
import io.tidemark.mysql.query.TableDescription.FieldSignature;
import io.tidemark.mysql.sql.ServerDefaults;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds a {@link TableDescription} from the data dictionary. */
final class TableDescriber {
  private static final String TABLE_SQL =
      "SELECT TABLE_SCHEMA, TABLE_NAME FROM information_schema.TABLES"
          + " WHERE TABLE_SCHEMA = ? AND TABLE_NAME = ?";

  private TableDescriber() {}

  static @Nullable TableDescription describeTable(Connection connection, TableName table)
      throws SQLException {
    if (SystemDatabases.contains(table.database()) || !hasTable(connection, table)) {
      return null;
    }
    // The transaction holds the table's metadata lock, so all queries see one definition.
    try (ReadTransaction transaction = new ReadTransaction(connection)) {
      return transaction.describeTable(table);
    } catch (SQLException e) {
      if (e.getErrorCode() == MysqlErrorNumbers.ER_NO_SUCH_TABLE
          || e.getErrorCode() == MysqlErrorNumbers.ER_BAD_DB_ERROR) {
        return null;
      }
      throw e;
    }
  }

  /**
   * Requires the exact name. MySQL also accepts other spellings, under which events would not
   * invalidate cached rows and permissions would not apply.
   */
  private static boolean hasTable(Connection connection, TableName table) throws SQLException {
    if (table.toSql().chars().anyMatch(unit -> Character.isSurrogate((char) unit))) {
      return false; // Identifiers are utf8mb3, and comparing one with this name would fail.
    }
    try (PreparedStatement statement = connection.prepareStatement(TABLE_SQL)) {
      statement.setString(1, table.database());
      statement.setString(2, table.table());
      try (ResultSet result = statement.executeQuery()) {
        return result.next()
            && table.equals(new TableName(result.getString(1), result.getString(2)));
      }
    }
  }

  static TableDescription readDescription(Statement statement, TableName table)
      throws SQLException {
    List<FieldSignature> signatures;
    try (ResultSet result = statement.executeQuery("SELECT * FROM " + table.toSql() + " LIMIT 0")) {
      signatures = TableDescription.readSignatures(result, result.getMetaData().getColumnCount());
    }
    Connection connection = statement.getConnection();
    List<ColumnDefinition> columns = ColumnDefinition.readColumns(connection, table);
    PrimaryIndex primaryIndex = PrimaryIndex.readIndex(statement, table, columns);
    List<Collation> keyCollations =
        primaryIndex.columns().stream()
            .map(key -> Collation.fromSqlName(key.collation()).applyToType(key.column().type()))
            .toList();
    TableSchema schema =
        new TableSchema(
                table,
                columns.stream().map(ColumnDefinition::column).toList(),
                primaryIndex.columns().stream().map(columns::indexOf).toList(),
                Collation.areCommon(keyCollations))
            .withLabels(ColumnDefinition.collectLabels(columns));
    CachePolicy cachePolicy =
        CachePolicy.of(schema, index -> Collation.fromSqlName(columns.get(index).collation()))
            .withCascadeColumns(CascadeColumnReader.readColumns(connection, table));
    if (!primaryIndex.prefixLengths().isEmpty()) {
      cachePolicy = CachePolicy.NONE;
    }
    String zoneHint = "";
    if (columns.stream().anyMatch(ColumnDefinition::isVirtual)) {
      zoneHint = ServerDefaults.readZoneHint(statement);
      cachePolicy =
          cachePolicy.withVirtualColumns(schema, CatalogReader.readDefinition(connection, table));
    }
    return new TableDescription(
        schema,
        cachePolicy,
        columns,
        primaryIndex,
        BtreeIndexes.readIndexes(statement, table),
        signatures,
        KeyPartitioning.readMaxEqualKeyCount(connection, table, primaryIndex),
        zoneHint);
  }
}
