package io.tidemark.mysql.control;

import io.tidemark.mysql.control.AdminSession.ResultRow;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Finds the sessions that hold a lock for which a replica's applier waits. Stateless. */
final class ApplierBlockers {
  /** Selects no statement text or object name, which MySQL may be unable to convert. */
  private static final String QUERY =
      """
      SELECT DISTINCT holder.processlist_id AS id, holder.processlist_user AS user, requested, granted
      FROM (
        SELECT p.owner_thread_id AS waiter_id, g.owner_thread_id AS holder_id,
          p.lock_type AS requested, g.lock_type AS granted
        FROM performance_schema.metadata_locks p JOIN performance_schema.metadata_locks g
          ON g.object_type = p.object_type AND g.object_schema <=> p.object_schema
          AND g.object_name <=> p.object_name AND g.column_name <=> p.column_name
        WHERE p.lock_status = 'PENDING' AND g.lock_status = 'GRANTED'
        UNION ALL
        SELECT requesting_thread_id, blocking_thread_id, 'EXCLUSIVE', 'EXCLUSIVE'
        FROM performance_schema.data_lock_waits
      ) waits
      JOIN performance_schema.threads waiter ON waiter.thread_id = waiter_id
      JOIN performance_schema.threads holder ON holder.thread_id = holder_id
      WHERE waiter.name IN ('thread/sql/replica_sql', 'thread/sql/replica_worker')
        AND holder.name NOT LIKE 'thread/sql/replica%' AND holder.processlist_id IS NOT NULL
      """;

  /** Each pair of conflicting metadata lock types, in one order, except those with EXCLUSIVE. */
  private static final Map<String, Set<String>> CONFLICTS =
      Map.of(
          "INTENTION_EXCLUSIVE", Set.of("SHARED"),
          "SHARED_READ_ONLY", Set.of("SHARED_WRITE", "SHARED_WRITE_LOW_PRIO"),
          "SHARED_UPGRADABLE", Set.of("SHARED_UPGRADABLE"),
          "SHARED_NO_WRITE",
              Set.of(
                  "SHARED_WRITE", "SHARED_WRITE_LOW_PRIO", "SHARED_UPGRADABLE", "SHARED_NO_WRITE"),
          "SHARED_NO_READ_WRITE",
              Set.of(
                  "SHARED_READ",
                  "SHARED_READ_ONLY",
                  "SHARED_WRITE",
                  "SHARED_WRITE_LOW_PRIO",
                  "SHARED_UPGRADABLE",
                  "SHARED_NO_WRITE",
                  "SHARED_NO_READ_WRITE"));

  private ApplierBlockers() {}

  /** Returns the user name of each blocking session, by connection id. */
  static Map<Long, String> findBlockers(AdminSession session, Duration timeout)
      throws SQLException {
    Map<Long, String> usersById = new TreeMap<>();
    for (ResultRow row : session.execute(timeout, QUERY)) {
      if (excludesType(row.get("requested"), row.get("granted"))
          || excludesType(row.get("granted"), row.get("requested"))) {
        usersById.put(Long.valueOf(row.get("id")), row.get("user"));
      }
    }
    return usersById;
  }

  private static boolean excludesType(String lockType, String otherType) {
    return lockType.equals("EXCLUSIVE")
        || CONFLICTS.getOrDefault(lockType, Set.of()).contains(otherType);
  }
}
