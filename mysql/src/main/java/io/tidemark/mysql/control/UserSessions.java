package io.tidemark.mysql.control;

import java.sql.SQLException;
import java.time.Duration;

/** Inspects the sessions of all accounts but the node's own. Stateless. */
public final class UserSessions {
  /** MySQL gives {@code trx_started} in the system's time zone. */
  private static final String LONG_SESSION_SQL =
      """
      SELECT 1 FROM performance_schema.threads
      LEFT JOIN information_schema.innodb_trx ON trx_mysql_thread_id = PROCESSLIST_ID
      WHERE PROCESSLIST_USER <> ?
        AND (PROCESSLIST_COMMAND IN ('Query', 'Execute') AND PROCESSLIST_TIME >= ?
          OR trx_started <= CONVERT_TZ(UTC_TIMESTAMP(), '+00:00', 'SYSTEM') - INTERVAL ? SECOND)
      LIMIT 1
      """;

  private UserSessions() {}

  /** Returns whether a statement or transaction has run for {@code age}, in whole seconds. */
  public static boolean hasSessionOlderThan(AdminSession session, Duration age, Duration timeout)
      throws SQLException {
    return !session
        .execute(
            timeout, LONG_SESSION_SQL, MysqlAccounts.NODE_USER, age.toSeconds(), age.toSeconds())
        .isEmpty();
  }
}
