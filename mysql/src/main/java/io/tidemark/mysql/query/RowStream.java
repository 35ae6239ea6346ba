package io.tidemark.mysql.query;

import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.RowWriter;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.jspecify.annotations.Nullable;

/**
 * All rows of a table from one statement, fetched one at a time. It occupies its connection until
 * it is closed. Closing it early reads the remaining rows, so abort the connection instead. Not
 * thread-safe.
 */
public final class RowStream implements AutoCloseable {
  private final Statement statement;
  private final TableDescription description;
  private final ResultSet result;
  private final RowWriter writer = new RowWriter();

  RowStream(Statement statement, TableDescription description) throws SQLException {
    this.statement = statement;
    this.description = description;
    String sql = description.formatSelect("") + " FROM " + description.getTableReference();
    this.result = description.executeQuery(statement, sql, 0);
  }

  /** Returns the next row, or null after the last one. */
  public @Nullable Row next() throws SQLException {
    return result.next()
        ? description.getSelectList().readRow(result, description.getSchema(), writer)
        : null;
  }

  @Override
  public void close() throws SQLException {
    statement.close();
  }
}
