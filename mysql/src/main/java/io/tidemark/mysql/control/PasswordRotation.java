package io.tidemark.mysql.control;

import java.sql.SQLException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Optional;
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
      acquireLock(session);
      String appliedSql =
          "SELECT USER FROM information_schema.USER_ATTRIBUTES"
              + " WHERE ATTRIBUTE ->> '$.tidemark_rotation' = ?";
      if (session.execute(TIMEOUT, appliedSql, rotationId.toString()).isEmpty()) {
        boolean includesNodeAccounts = !newAccounts.nodePassword().equals(endpoint.password());
        logCurrentPasswords(session, newAccounts);
        session.execute(TIMEOUT, newAccounts.getPasswordPolicyStatement());
        executeStep(
            session, newAccounts.getRotationStatement(includesNodeAccounts), rotationId.toString());
      }
    }
  }

  /** Returns the hash of the application's password that {@code rotationId} has kept valid. */
  public Optional<byte[]> readOldPasswordHash(MysqlAccounts accounts, UUID rotationId)
      throws SQLException {
    String sql =
        """
        SELECT HEX(User_attributes ->> '$.additional_password') AS hash FROM mysql.user
        WHERE user = ? AND host = '%' AND User_attributes ->> '$.metadata.tidemark_rotation' = ?
        """;
    try (AdminSession session = new AdminSession(endpoint)) {
      return session
          .execute(TIMEOUT, sql, accounts.applicationUser(), rotationId.toString())
          .stream()
          .map(row -> HexFormat.of().parseHex(row.get("hash")))
          .filter(hash -> hash.length > 0)
          .findAny();
    }
  }

  /**
   * Joins a rotation that began before the accounts were created with its new passwords. Returns
   * false, and has no effect, if they have been through any step of a rotation.
   */
  public boolean addOldPassword(MysqlAccounts accounts, UUID rotationId, byte[] hash)
      throws SQLException {
    String sql =
        "SELECT 1 FROM mysql.user WHERE user = ? AND host = '%'"
            + " AND User_attributes ->> '$.metadata.tidemark_rotation' IS NULL";
    try (AdminSession session = new AdminSession(endpoint)) {
      acquireLock(session);
      if (session.execute(TIMEOUT, sql, accounts.applicationUser()).isEmpty()) {
        return false;
      }
      executeStep(session, accounts.getOldPasswordStatement(hash), rotationId.toString());
      return true;
    }
  }

  /** An earlier step can still be running in the server after its timeout. */
  private static void acquireLock(AdminSession session) throws SQLException {
    String sql = "SELECT GET_LOCK('tidemark_password_rotation', 5) AS result";
    if (!session.execute(TIMEOUT, sql).get(0).get("result").equals("1")) {
      throw new SQLException("another password rotation is in progress");
    }
  }

  private static void executeStep(AdminSession session, String alterUserSql, String stepId)
      throws SQLException {
    session.execute(
        TIMEOUT, alterUserSql + " ATTRIBUTE ?", "{\"tidemark_rotation\": \"" + stepId + "\"}");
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
      acquireLock(session);
      executeStep(session, accounts.getDiscardStatement(), "discarded");
    }
  }
}
