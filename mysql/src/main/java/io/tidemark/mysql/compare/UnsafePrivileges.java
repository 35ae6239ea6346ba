package io.tidemark.mysql.compare;

import io.tidemark.mysql.control.MysqlAccounts;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/** Finds the accounts that can make MySQL commit rows without logging them. Stateless. */
public final class UnsafePrivileges {
  private static final String HOLDERS_SQL =
      """
      WITH RECURSIVE holders (user, host) AS (
        SELECT User, Host FROM mysql.user WHERE Lock_tables_priv = 'Y'
        UNION SELECT User, Host FROM mysql.db WHERE Lock_tables_priv = 'Y'
        UNION SELECT TO_USER, TO_HOST FROM mysql.role_edges JOIN holders
          ON FROM_USER = user AND FROM_HOST = host)
      SELECT user, host FROM holders WHERE user <> '%s' ORDER BY user, host
      """
          .formatted(MysqlAccounts.NODE_USER);

  private UnsafePrivileges() {}

  /** Returns one warning for each account and role that has LOCK TABLES, itself or by a role. */
  public static List<String> listWarnings(Connection connection) throws SQLException {
    List<String> warnings = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(HOLDERS_SQL)) {
      while (result.next()) {
        warnings.add(
            "account %s@%s may run LOCK TABLES; if a statement fails under it, MySQL can commit rows without logging them"
                .formatted(result.getString(1), result.getString(2)));
      }
    }
    return warnings;
  }
}
