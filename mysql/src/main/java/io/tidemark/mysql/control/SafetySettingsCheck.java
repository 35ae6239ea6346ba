package io.tidemark.mysql.control;

import io.tidemark.mysql.control.AdminSession.ResultRow;
import io.tidemark.mysql.gtid.GtidSet;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Compares a running server's settings with those that its role needs. Immutable. */
public final class SafetySettingsCheck {
  public static final SafetySettingsCheck PRIMARY =
      new SafetySettingsCheck(MysqlOptions.PRIMARY_SETTINGS);
  public static final SafetySettingsCheck OFFLINE_PRIMARY =
      new SafetySettingsCheck(Map.of("rpl_semi_sync_source_enabled", "1", "offline_mode", "1"));
  public static final SafetySettingsCheck REPLICA =
      new SafetySettingsCheck(MysqlOptions.REPLICA_SETTINGS);

  private static final String COMMIT_GATE_QUERY =
      MysqlOptions.SAFETY_SETTINGS.entrySet().stream()
          .filter(setting -> setting.getKey().startsWith("rpl_semi_sync"))
          .map(setting -> "@@" + setting.getKey() + " = '" + setting.getValue() + "'")
          .collect(
              Collectors.joining(
                  " AND ",
                  "SELECT IF(@@rpl_semi_sync_source_enabled, ",
                  ", @@super_read_only), @@global.gtid_executed"));

  private final Map<String, String> expectedValues = new TreeMap<>(MysqlOptions.SAFETY_SETTINGS);
  private final String query;

  private SafetySettingsCheck(Map<String, String> roleSettings) {
    expectedValues.putAll(roleSettings);
    query =
        expectedValues.keySet().stream()
            .map(name -> formatValue(name) + " AS " + name)
            .collect(Collectors.joining(", ", "SELECT ", ""));
  }

  private static String formatValue(String name) {
    String value = "@@global." + name;
    // A single worker commits in order without the setting.
    return name.equals("replica_preserve_commit_order")
        ? "(" + value + " OR @@global.replica_parallel_workers <= 1)"
        : value;
  }

  /** Describes the first setting that has changed, if any. */
  public Optional<String> findViolation(AdminSession session, Duration timeout)
      throws SQLException {
    ResultRow actual = session.execute(timeout, query).get(0);
    return expectedValues.keySet().stream()
        .filter(name -> !actual.get(name).equals(expectedValues.get(name)))
        .findFirst()
        .map(
            name ->
                "safety setting %s is '%s' instead of '%s'"
                    .formatted(name, actual.get(name), expectedValues.get(name)));
  }

  /**
   * Throws if a changed setting lets the server commit without the log. Call it after a query and
   * before using the result, which can otherwise hold rows beyond every known position.
   *
   * @return the server's {@code gtid_executed}
   */
  public static GtidSet checkCommitGate(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(COMMIT_GATE_QUERY)) {
      if (!result.next() || !result.getBoolean(1)) {
        throw new SQLException("a changed safety setting lets MySQL commit without the log");
      }
      return GtidSet.parse(result.getString(2));
    }
  }

  /** Returns the number of connections that can release a primary's commits. */
  public static int countAcknowledgers(AdminSession session, Duration timeout) throws SQLException {
    String sql = "SHOW GLOBAL STATUS LIKE 'Rpl_semi_sync_source_clients'";
    return Integer.parseInt(session.execute(timeout, sql).get(0).get("Value"));
  }
}
