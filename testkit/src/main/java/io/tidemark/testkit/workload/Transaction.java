package io.tidemark.testkit.workload;

import io.tidemark.testkit.history.WriteSet;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;

/**
 * One generated transaction, which takes one round trip. Immutable.
 *
 * @param sql one statement, or several between START TRANSACTION and COMMIT
 * @param parameters the values of the placeholders in {@code sql}
 */
public record Transaction(String sql, List<Object> parameters, WriteSet rows) {
  /** Sends the transaction and returns after MySQL has confirmed its commit. */
  public void execute(Connection connection) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int index = 0; index < parameters.size(); index++) {
        statement.setObject(index + 1, parameters.get(index));
      }
      // Connector/J reads the results of all statements here and throws the first error.
      statement.execute();
    }
  }
}
