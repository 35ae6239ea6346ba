package io.tidemark.mysql.adoption;

import static io.tidemark.protocol.row.TableName.quoteIdentifier;

import io.tidemark.mysql.control.MysqlAccounts;
import java.sql.SQLException;
import java.util.List;

/**
 * Finds the privileges that only a node's account may hold. With them an account could acknowledge
 * commits, stay connected to a fenced server, reset the binlog, or write outside it. Stateless.
 */
final class ReservedPrivileges {
  /**
   * OPTIMIZE LOCAL TABLE can recompute stored generated columns, and is not logged. An upgrade from
   * MySQL 8.0 also grants its privilege to MySQL's locked internal accounts, which may keep it.
   */
  private static final String GRANTS_SQL =
      """
      SELECT /*+ SET_VAR(group_concat_max_len = 1024) */
             user, host, CONCAT(user, '@', host) = CURRENT_USER() AS is_current,
             GROUP_CONCAT(privilege ORDER BY privilege SEPARATOR ', ') AS privileges
      FROM (
        SELECT user, host, 'REPLICATION SLAVE' AS privilege
          FROM mysql.user WHERE Repl_slave_priv = 'Y'
        UNION SELECT user, host, 'SUPER' FROM mysql.user WHERE Super_priv = 'Y'
        UNION SELECT user, host, 'RELOAD' FROM mysql.user WHERE Reload_priv = 'Y'
        UNION SELECT user, host, 'SHUTDOWN' FROM mysql.user WHERE Shutdown_priv = 'Y'
        UNION SELECT user, host, priv FROM mysql.global_grants WHERE priv IN (
          'BINLOG_ADMIN', 'CLONE_ADMIN', 'CONNECTION_ADMIN', 'GROUP_REPLICATION_ADMIN',
          'REPLICATION_APPLIER', 'REPLICATION_SLAVE_ADMIN', 'SESSION_VARIABLES_ADMIN',
          'SYSTEM_VARIABLES_ADMIN')
        UNION SELECT user, host, priv FROM mysql.global_grants
          WHERE priv = 'OPTIMIZE_LOCAL_TABLE' AND user NOT IN ('mysql.infoschema', 'mysql.sys')
      ) AS grants (user, host, privilege)
      WHERE user NOT IN ('mysql.session', ?) AND (user, host) <> (?, '%')
      GROUP BY user, host ORDER BY user, host
      """;

  private static final String FLUSH_PRIVILEGES =
      "FLUSH_OPTIMIZER_COSTS, FLUSH_PRIVILEGES, FLUSH_STATUS, FLUSH_TABLES, FLUSH_USER_RESOURCES";

  /** The reserved privileges of one account or role, with {@code privileges} as SQL text. */
  record Grant(String user, String host, String privileges, boolean isCurrentUser) {
    String account() {
      return quoteIdentifier(user) + "@" + quoteIdentifier(host);
    }

    /** The account keeps the harmless parts of RELOAD. */
    List<String> toRevokeStatements() {
      String revoke = "REVOKE " + privileges + " ON *.* FROM " + account();
      return privileges.contains("RELOAD")
          ? List.of("GRANT " + FLUSH_PRIVILEGES + " ON *.* TO " + account(), revoke)
          : List.of(revoke);
    }
  }

  private ReservedPrivileges() {}

  /**
   * Stores the revoked privileges in the account's attributes, so that they reach every copy and
   * backup, and a return to native replication can grant them again. {@code ALTER USER} would need
   * the account's authentication plugin.
   */
  static void recordRevocation(SqlRunner server, Grant grant) throws SQLException {
    server.execute(
        """
        UPDATE mysql.user SET User_attributes = JSON_MERGE_PATCH(COALESCE(User_attributes, '{}'),
          JSON_OBJECT('metadata', JSON_OBJECT('tidemark_revoked', ?)))
        WHERE User = ? AND Host = ?
        """,
        grant.privileges,
        grant.user,
        grant.host);
  }

  static List<Grant> findGrants(SqlRunner server) throws SQLException {
    return server.execute(GRANTS_SQL, MysqlAccounts.NODE_USER, MysqlAccounts.CLONE_USER).stream()
        .map(
            row ->
                new Grant(
                    row.get("user"),
                    row.get("host"),
                    row.get("privileges"),
                    row.get("is_current").equals("1")))
        .toList();
  }
}
