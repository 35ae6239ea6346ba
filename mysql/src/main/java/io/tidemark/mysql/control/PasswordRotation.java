package io.tidemark.mysql.control;

import java.sql.SQLException;
import java.time.Duration;
import java.util.UUID;

/**
 * Changes the generated accounts' passwords on a primary, from which the change replicates. MySQL
 * accepts two passwords per account, so clients can change theirs at any time between the two
 * steps. Thread-safe.
 *
 * @param endpoint the node's account on the primary
 */
public record PasswordRotation(MysqlEndpoint endpoint) {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /**
   * Sets the passwords of {@code newAccounts}, and keeps the current ones valid. A repeated call
   * with the same {@code rotationId} has no effect; a second ALTER USER would drop the current
   * ones.
   */
  public void addPasswords(MysqlAccounts newAccounts, UUID rotationId) throws SQLException {
    try (AdminSession session = new AdminSession(endpoint)) {
      // An earlier call can still be running in the server after its timeout.
      if (!session
          .execute(TIMEOUT, "SELECT GET_LOCK('tidemark_password_rotation', 5) AS result")
          .get(0)
          .get("result")
          .equals("1")) {
        throw new SQLException("another password rotation is in progress");
      }
      String appliedSql =
          "SELECT USER FROM information_schema.USER_ATTRIBUTES"
              + " WHERE ATTRIBUTE ->> '$.tidemark_rotation' = ?";
      if (session.execute(TIMEOUT, appliedSql, rotationId.toString()).isEmpty()) {
        boolean includesNodeAccounts = !newAccounts.nodePassword().equals(endpoint.password());
        logCurrentPasswords(session, newAccounts);
        session.execute(
            TIMEOUT,
            newAccounts.getRotationStatement(includesNodeAccounts) + " ATTRIBUTE ?",
            "{\"tidemark_rotation\": \"" + rotationId + "\"}");
      }
    }
  }

  /**
   * Sets each remote account's current hash again. A node that replays the whole log starts with
   * the new passwords, and would otherwise retain those.
   */
  private static void logCurrentPasswords(AdminSession session, MysqlAccounts accounts)
      throws SQLException {
    String sql =
        "SELECT user, plugin, HEX(authentication_string) AS hash FROM mysql.user"
            + " WHERE user IN (?, ?) AND host = '%' AND authentication_string <> ''";
    for (AdminSession.ResultRow row :
        session.execute(TIMEOUT, sql, accounts.applicationUser(), MysqlAccounts.CLONE_USER)) {
      session.execute(
          TIMEOUT,
          "ALTER USER ?@'%' IDENTIFIED WITH ? AS 0x" + row.get("hash"),
          row.get("user"),
          row.get("plugin"));
    }
  }

  /**
   * Makes the passwords that {@link #addPasswords} replaced invalid. Open connections stay open.
   */
  public void discardOldPasswords(MysqlAccounts accounts) throws SQLException {
    try (AdminSession session = new AdminSession(endpoint)) {
      session.execute(TIMEOUT, accounts.getDiscardStatement());
    }
  }
}
