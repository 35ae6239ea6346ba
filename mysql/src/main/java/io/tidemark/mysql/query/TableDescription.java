package io.tidemark.mysql.query;

import com.mysql.cj.exceptions.MysqlErrorNumbers;
import com.mysql.cj.jdbc.result.ResultSetMetaData;
import com.mysql.cj.result.Field;
import io.tidemark.mysql.catalog.CachePolicy;
import io.tidemark.mysql.catalog.ColumnDefinition;
import io.tidemark.mysql.sql.DateSql;
import io.tidemark.mysql.sql.ServerDefaults;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.RowWriter;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.protocol.row.ValueKind;
import io.tidemark.protocol.row.ValueReader;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A table's definition at one time, with what is needed to query its rows. Immutable. */
public final class TableDescription {
  private static final Set<Integer> STALE_DESCRIPTION_ERRORS =
      Set.of(
          MysqlErrorNumbers.ER_BAD_DB_ERROR,
          MysqlErrorNumbers.ER_NO_SUCH_TABLE,
          MysqlErrorNumbers.ER_BAD_FIELD_ERROR,
          MysqlErrorNumbers.ER_KEY_DOES_NOT_EXITS);

  /** The part of a result column's metadata that DDL can change. */
  record FieldSignature(
      String name,
      int typeId,
      long length,
      int decimals,
      boolean isUnsigned,
      boolean isPrimaryKey) {}

  private final TableSchema schema;
  private final CachePolicy cachePolicy;
  private final List<String> storedColumnNames;
  private final PrimaryIndex primaryIndex;
  private final BtreeIndexes indexes;
  private final SelectList selectList;
  private final String tableReference;
  private final List<FieldSignature> signatures;
  private final int maxEqualKeyCount;

  /** Sets the server's zone for the virtual columns; empty if the queries run in UTC. */
  private final String zoneHint;

  TableDescription(
      TableSchema schema,
      CachePolicy cachePolicy,
      List<ColumnDefinition> columns,
      PrimaryIndex primaryIndex,
      BtreeIndexes indexes,
      List<FieldSignature> signatures,
      int maxEqualKeyCount,
      String zoneHint) {
    this.schema = schema;
    this.cachePolicy = cachePolicy;
    this.storedColumnNames =
        columns.stream()
            .filter(definition -> !definition.isVirtual())
            .map(definition -> definition.column().name())
            .toList();
    this.primaryIndex = primaryIndex;
    this.indexes = indexes;
    this.zoneHint = zoneHint;
    this.selectList = new SelectList(columns, zoneHint.isEmpty());
    this.signatures = signatures;
    this.maxEqualKeyCount = maxEqualKeyCount;
    String indexHint = " FORCE INDEX (" + TableName.quoteIdentifier(primaryIndex.name()) + ")";
    this.tableReference =
        schema.getTable().toSql() + " AS t" + (schema.hasPrimaryKey() ? indexHint : "");
  }

  /** Returns the schema, which equals the one in the table's change events. */
  public TableSchema getSchema() {
    return schema;
  }

  /** Returns the names of the columns that are not virtual. */
  public List<String> getStoredColumnNames() {
    return storedColumnNames;
  }

  /** Returns what a row cache may keep of this table. */
  public CachePolicy getCachePolicy() {
    return cachePolicy;
  }

  /**
   * Returns a nonzero hash of the primary key's definition. A scan cursor stays valid across DDL,
   * and on other copies, while this value is unchanged.
   */
  public long getScanOrderFingerprint() {
    RowWriter writer = new RowWriter();
    for (ColumnDefinition definition : getKeyColumns()) {
      writer.writeString(definition.column().name());
      writer.writeString(definition.sqlType());
      writer.writeString(definition.collation());
      writer.writeBoolean(isDescending(definition));
      if (getPrefixLength(definition) > 0) {
        writer.writeLong(getPrefixLength(definition));
      }
    }
    // The version bits of the UUID make this half nonzero.
    return UUID.nameUUIDFromBytes(writer.toByteArray()).getMostSignificantBits();
  }

  List<ColumnDefinition> getKeyColumns() {
    return primaryIndex.columns();
  }

  /** Returns whether the primary index holds only a prefix of a column, so that scans must sort. */
  boolean hasKeyPrefix() {
    return !primaryIndex.prefixLengths().isEmpty();
  }

  /** Returns the length of the indexed prefix of {@code keyColumn}, or 0 for the whole value. */
  int getPrefixLength(ColumnDefinition keyColumn) {
    return primaryIndex.prefixLengths().getOrDefault(keyColumn, 0);
  }

  boolean isDescending(ColumnDefinition keyColumn) {
    return primaryIndex.descendingColumns().contains(keyColumn);
  }

  /** Returns how many rows can have primary keys that compare as equal. */
  int getMaxEqualKeyCount() {
    return maxEqualKeyCount;
  }

  BtreeIndexes getIndexes() {
    return indexes;
  }

  SelectList getSelectList() {
    return selectList;
  }

  /** Returns the start of a query that selects whole rows, with further optimizer {@code hints}. */
  String formatSelect(String hints) {
    return ServerDefaults.formatSelect(hints + " " + zoneHint) + selectList.toSql();
  }

  /** Returns the SQL of {@code column} for this table's queries, or null if it holds no dates. */
  @Nullable DateSql findDateSql(Column column) {
    return DateSql.supportsColumn(column)
        ? new DateSql("t." + TableName.quoteIdentifier(column.name()), column, zoneHint.isEmpty())
        : null;
  }

  /** Returns the condition that each column of {@code values} has its value. */
  String formatEquality(Row values) {
    StringJoiner condition = new StringJoiner(" AND ");
    ValueReader reader = values.openReader();
    for (Column column : values.getSchema().getColumns()) {
      String literal = SqlText.readLiteral(reader);
      DateSql dates = findDateSql(column);
      condition.add(
          dates != null && reader.getKind() == ValueKind.TEXT
              ? dates.formatComparison("=", reader.getString())
              : "t." + TableName.quoteIdentifier(column.name()) + " = " + literal);
    }
    return condition.toString();
  }

  /** Returns the table for a FROM clause, with the alias {@code t}. */
  String getTableReference() {
    return tableReference;
  }

  /**
   * Runs a query that selects {@link #getSelectList} and {@code extraColumnCount} further columns.
   *
   * @throws SchemaChangedException if the table no longer matches this description
   */
  ResultSet executeQuery(Statement statement, String sql, int extraColumnCount)
      throws SQLException {
    ResultSet result;
    try {
      statement.setEscapeProcessing(false);
      result = statement.executeQuery(sql);
    } catch (SQLException e) {
      throw convertError(schema.getTable(), e);
    }
    if (result.getMetaData().getColumnCount() != selectList.getColumnCount() + extraColumnCount
        || !readSignatures(result, signatures.size()).equals(signatures)) {
      result.close();
      throw new SchemaChangedException(schema.getTable(), null);
    }
    return result;
  }

  static SQLException convertError(TableName table, SQLException error) {
    return STALE_DESCRIPTION_ERRORS.contains(error.getErrorCode())
        ? new SchemaChangedException(table, error)
        : error;
  }

  static List<FieldSignature> readSignatures(ResultSet result, int columnCount)
      throws SQLException {
    Field[] fields = result.getMetaData().unwrap(ResultSetMetaData.class).getFields();
    List<FieldSignature> signatures = new ArrayList<>(columnCount);
    for (int index = 0; index < columnCount; index++) {
      Field field = fields[index];
      signatures.add(
          new FieldSignature(
              field.getName(),
              field.getMysqlTypeId(),
              field.getLength(),
              field.getDecimals(),
              field.isUnsigned(),
              field.isPrimaryKey()));
    }
    return signatures;
  }
}
