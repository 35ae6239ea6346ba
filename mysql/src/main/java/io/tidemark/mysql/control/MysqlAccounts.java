package io.tidemark.mysql.control;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The accounts that Tidemark creates on a server. Immutable. */
public record MysqlAccounts(
    String nodePassword, String applicationUser, String applicationPassword) {
  /** The node's administrative account. It can log in only from {@value #LOOPBACK_HOST}. */
  public static final String NODE_USER = "tidemark_node";

  /** The account with which a peer clones this server, over TLS. It has the node's password. */
  public static final String CLONE_USER = "tidemark_clone";

  public static final String LOOPBACK_HOST = "127.0.0.1";

  /** The source address of the sessions that a binlog address opens for its readers. */
  public static final String BINLOG_HOST = "127.0.33.63";

  private static final String NODE_ACCOUNT = quote(NODE_USER) + "@" + quote(LOOPBACK_HOST);
  private static final String CLONE_ACCOUNT = quote(CLONE_USER) + "@'%'";
  private static final String SCHEMA_PRIVILEGES =
      "INSERT, UPDATE, DELETE, CREATE, DROP, ALTER, INDEX, REFERENCES, TRIGGER, EVENT, EXECUTE,"
          + " CREATE VIEW, SHOW VIEW, CREATE ROUTINE, ALTER ROUTINE, CREATE TEMPORARY TABLES,"
          + " LOCK TABLES";

  /** Returns the statements that create the accounts. They need {@code partial_revokes=ON}. */
  public List<String> getCreationStatements() {
    String application = formatApplicationAccount();
    List<String> statements = new ArrayList<>(formatAdministrator(NODE_USER, nodePassword));
    statements.add(formatCreateUser(CLONE_ACCOUNT, nodePassword, " REQUIRE SSL"));
    // Without CONNECTION_ADMIN, the offline mode of each promotion would end a running clone.
    statements.add("GRANT BACKUP_ADMIN, CONNECTION_ADMIN ON *.* TO " + CLONE_ACCOUNT);
    statements.add(formatCreateUser(application, applicationPassword, ""));
    statements.add(getPasswordPolicyStatement());
    statements.addAll(
        formatGrants(application, SCHEMA_PRIVILEGES, AccountRole.WRITER.getGlobalPrivileges()));
    statements.add(
        "REVOKE INSERT, UPDATE, DELETE, CREATE, DROP ON performance_schema.* FROM " + application);
    return statements;
  }

  /**
   * Returns the statements that create an account with all privileges on {@value #LOOPBACK_HOST}.
   */
  public static List<String> formatAdministrator(String user, String password) {
    String account = quote(user) + "@" + quote(LOOPBACK_HOST);
    return List.of(
        formatCreateUser(account, password, ""),
        "GRANT ALL ON *.* TO " + account + " WITH GRANT OPTION");
  }

  /** Returns the statement that removes the accounts from data that already has them. */
  public String getRemovalStatement() {
    return "DROP USER IF EXISTS %s@%s, %s, %s"
        .formatted(
            quote(NODE_USER), quote(LOOPBACK_HOST), quote(CLONE_USER), quote(applicationUser));
  }

  /**
   * Returns the statement that sets this object's passwords, and keeps the current ones valid.
   *
   * @param includesNodeAccounts false to change the application's password only
   */
  String getRotationStatement(boolean includesNodeAccounts) {
    String format = "%s IDENTIFIED BY %s RETAIN CURRENT PASSWORD";
    StringJoiner statement = new StringJoiner(", ", "ALTER USER IF EXISTS ", "");
    statement.add(String.format(format, formatApplicationAccount(), quote(applicationPassword)));
    if (includesNodeAccounts) {
      statement.add(String.format(format, NODE_ACCOUNT, quote(nodePassword)));
      statement.add(String.format(format, CLONE_ACCOUNT, quote(nodePassword)));
    }
    return statement.toString();
  }

  /** Returns the statement that ends the validity of the passwords that a rotation replaced. */
  String getDiscardStatement() {
    return Stream.of(formatApplicationAccount(), NODE_ACCOUNT, CLONE_ACCOUNT)
        .map(account -> account + " DISCARD OLD PASSWORD")
        .collect(Collectors.joining(", ", "ALTER USER IF EXISTS ", ""));
  }

  /** Returns the statement after which a session needs the application's password to change it. */
  String getPasswordPolicyStatement() {
    return "ALTER USER IF EXISTS " + formatApplicationAccount() + " PASSWORD REQUIRE CURRENT";
  }

  /** Returns one atomic statement that gives the application {@code hash} as its old password. */
  String getOldPasswordStatement(byte[] hash) {
    String account = formatApplicationAccount();
    return "ALTER USER %s IDENTIFIED WITH caching_sha2_password AS 0x%s, %s IDENTIFIED BY %s"
            .formatted(account, HexFormat.of().formatHex(hash), account, quote(applicationPassword))
        + " RETAIN CURRENT PASSWORD"
        // A reuse policy would refuse the current password.
        + " PASSWORD HISTORY 0 PASSWORD REUSE INTERVAL 0 DAY";
  }

  /** Returns the statement that sets {@code nodePassword} for both accounts that use it. */
  String getNodePasswordStatement() {
    return Stream.of(NODE_ACCOUNT, CLONE_ACCOUNT)
        .map(account -> account + " IDENTIFIED BY " + quote(nodePassword))
        .collect(Collectors.joining(", ", "ALTER USER IF EXISTS ", ""));
  }

  private String formatApplicationAccount() {
    return formatAccount(applicationUser, "%");
  }

  static String formatAccount(String user, String host) {
    return quote(user) + "@" + quote(host);
  }

  /**
   * Grants SELECT and the given privileges, but none on {@code mysql} and only SELECT on {@code
   * sys}.
   */
  static List<String> formatGrants(
      String account, String schemaPrivileges, String globalPrivileges) {
    return List.of(
        "GRANT " + schemaPrivileges + " ON *.* TO " + account,
        "GRANT SELECT, " + globalPrivileges + " ON *.* TO " + account,
        "REVOKE SELECT, " + schemaPrivileges + " ON mysql.* FROM " + account,
        "REVOKE " + schemaPrivileges + " ON sys.* FROM " + account);
  }

  private static String formatCreateUser(String account, String password, String tlsClause) {
    return "CREATE USER %s IDENTIFIED WITH caching_sha2_password BY %s%s PASSWORD EXPIRE NEVER"
        .formatted(account, quote(password), tlsClause);
  }

  /** Quotes {@code text} so that it means the same under every {@code sql_mode}. */
  private static String quote(String text) {
    if (text.chars().anyMatch(character -> character == '\\' || character < ' ')) {
      throw new IllegalArgumentException(
          "a MySQL user name or password must not contain a backslash or a control character");
    }
    return "'" + text.replace("'", "''") + "'";
  }

  @Override
  public String toString() {
    return "MysqlAccounts[applicationUser=" + applicationUser + "]";
  }
}
