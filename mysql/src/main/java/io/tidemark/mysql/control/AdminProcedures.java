package io.tidemark.mysql.control;

import java.util.ArrayList;
import java.util.List;

/**
 * The stored procedures of {@link AccountRole#ADMIN}. They run with the node's privileges, because
 * {@code CONNECTION_ADMIN} would pass the {@code offline_mode} fence, and {@code
 * SYSTEM_VARIABLES_ADMIN} could disable semi-synchronous replication. Stateless.
 */
final class AdminProcedures {
  /** An adopted account can have EXECUTE on all schemas, so the caller needs its own grant. */
  private static final String CREATE_SQL =
      """
      CREATE PROCEDURE IF NOT EXISTS mysql.%1$s(%2$s) SQL SECURITY DEFINER
      BEGIN
        IF NOT EXISTS (SELECT 1 FROM mysql.procs_priv WHERE Db = 'mysql' AND Routine_name = '%1$s'
            AND User = CAST(SUBSTRING_INDEX(USER(), '@', 1) AS BINARY)) THEN
          SIGNAL SQLSTATE '42000' SET MESSAGE_TEXT = 'Access denied: %1$s needs the role admin';
        END IF;
        %3$s
      END""";

  private static final String KILL_SQL =
      """
      IF NOT EXISTS (SELECT 1 FROM performance_schema.threads WHERE PROCESSLIST_ID = session_id
          AND NAME IN ('thread/sql/one_connection', 'thread/sql/event_worker')
          AND PROCESSLIST_USER NOT IN ('%s', '%s')) THEN
        SIGNAL SQLSTATE 'HY000' SET MESSAGE_TEXT = 'session_id is not the id of an application session';
      END IF;
      KILL %s session_id;""";

  private static final String SLOW_LOG_SQL =
      """
      IF min_seconds IS NOT NULL THEN
        SET GLOBAL long_query_time = min_seconds;
      END IF;
      SET GLOBAL slow_query_log = min_seconds IS NOT NULL;
      SELECT @@global.slow_query_log AS is_enabled, @@global.log_output AS output,
        @@global.slow_query_log_file AS file;""";

  private record Procedure(String name, String parameters, String body) {}

  private static final List<Procedure> PROCEDURES =
      List.of(
          createKillProcedure("tidemark_kill_session", "CONNECTION"),
          createKillProcedure("tidemark_kill_query", "QUERY"),
          new Procedure("tidemark_set_slow_log", "min_seconds DOUBLE", SLOW_LOG_SQL));

  private AdminProcedures() {}

  /** Returns the repeatable statements that give {@code account} the procedures and diagnostics. */
  static List<String> formatGrants(String account) {
    List<String> statements = new ArrayList<>();
    for (Procedure procedure : PROCEDURES) {
      statements.add(CREATE_SQL.formatted(procedure.name, procedure.parameters, procedure.body));
      statements.add("GRANT EXECUTE ON PROCEDURE mysql." + procedure.name + " TO " + account);
    }
    statements.add("GRANT SELECT ON mysql.slow_log TO " + account);
    // Its views call its functions, all of which run with the caller's privileges.
    statements.add("GRANT EXECUTE ON sys.* TO " + account);
    return statements;
  }

  private static Procedure createKillProcedure(String name, String target) {
    return new Procedure(
        name,
        "session_id BIGINT UNSIGNED",
        KILL_SQL.formatted(MysqlAccounts.NODE_USER, MysqlAccounts.CLONE_USER, target));
  }
}
