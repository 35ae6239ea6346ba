package io.tidemark.mysql.control;

import io.tidemark.mysql.control.AdminSession.ResultRow;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;

/** Creates and drops the logins of {@link ServiceAccount}s on one server. Not thread-safe. */
public record MysqlLogins(AdminSession session) {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /**
   * A row of {@code mysql.user}.
   *
   * @param accountId the id of its service account, or empty if it has none
   * @param isComplete whether {@link #createLogin} has finished for it
   */
  public record Login(String name, String host, String accountId, boolean isComplete) {}

  /** Returns all logins, including those of no service account. */
  public List<Login> listLogins() throws SQLException {
    String sql =
        """
        SELECT User AS name, Host AS host,
               User_attributes ->> '$.metadata.tidemark_account' AS id,
               User_attributes ->> '$.metadata.tidemark_complete' AS is_complete
        FROM mysql.user
        """;
    return session.execute(TIMEOUT, sql).stream()
        .map(
            row ->
                new Login(
                    row.get("name"),
                    row.get("host"),
                    row.get("id"),
                    row.get("is_complete").equals("true")))
        .toList();
  }

  /**
   * Creates the login of {@code account}, or completes it after a failure. It stays locked until
   * its privileges on the system schemas are revoked. No other login may have the account's name.
   */
  public void createLogin(ServiceAccount account) throws SQLException {
    String user = MysqlAccounts.formatAccount(account.name(), account.role().getLoginHost());
    session.execute(
        TIMEOUT,
        "CREATE USER IF NOT EXISTS "
            + user
            + " IDENTIFIED WITH caching_sha2_password AS ?"
            + " PASSWORD EXPIRE NEVER PASSWORD REQUIRE CURRENT ACCOUNT LOCK ATTRIBUTE ?",
        account.passwordHash(),
        "{\"tidemark_account\": \"" + account.id() + "\"}");
    AccountRole role = account.role();
    for (String statement :
        MysqlAccounts.formatGrants(user, role.getSchemaPrivileges(), role.getGlobalPrivileges())) {
      session.execute(TIMEOUT, statement);
    }
    session.execute(
        TIMEOUT, "REVOKE IF EXISTS INSERT, UPDATE, DELETE ON performance_schema.* FROM " + user);
    if (role == AccountRole.ADMIN) {
      for (String statement : AdminProcedures.formatGrants(user)) {
        session.execute(TIMEOUT, statement);
      }
    }
    session.execute(
        TIMEOUT,
        "ALTER USER " + user + " ACCOUNT UNLOCK ATTRIBUTE ?",
        "{\"tidemark_complete\": true}");
  }

  /** Drops {@code login}. Its open connections keep their privileges. */
  public void dropLogin(Login login) throws SQLException {
    session.execute(TIMEOUT, "DROP USER IF EXISTS ?@?", login.name(), login.host());
  }

  /** Kills the connections of the users in {@code names}. */
  public void killConnections(Collection<String> names) throws SQLException {
    for (ResultRow row : session.listSessions(TIMEOUT, row -> names.contains(row.get("User")))) {
      session.killConnection(TIMEOUT, Long.parseLong(row.get("Id")));
    }
  }
}
