package io.tidemark.mysql.control;

import io.tidemark.protocol.row.TableName;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.SQLRecoverableException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.Properties;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves scheduled events ({@code CREATE EVENT}) to a new primary. An applier gives enabled and
 * disabled events alike the status {@code REPLICA_SIDE_DISABLED}, but it stores the statement's
 * server id as their originator, and that id tells them apart. Not thread-safe.
 */
public final class ScheduledEvents {
  /** The originator of replicated events that are enabled on the primary: 4294967292, unsigned. */
  public static final int ENABLED_ORIGINATOR = 0xFFFF_FFFC;

  private static final Logger LOGGER = LoggerFactory.getLogger(ScheduledEvents.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** The parameter is the time, in seconds since the epoch, at which expiry is evaluated. */
  private static final String ENABLED_EVENTS_SQL =
      """
      SELECT EVENT_SCHEMA, EVENT_NAME, DEFINER, CHARACTER_SET_CLIENT, COLLATION_CONNECTION,
        COALESCE(EXECUTE_AT, ENDS) <= CONVERT_TZ(FROM_UNIXTIME(?), @@time_zone, TIME_ZONE) AS IS_EXPIRED
      FROM information_schema.EVENTS
      WHERE (STATUS = 'ENABLED' OR STATUS = 'REPLICA_SIDE_DISABLED' AND ORIGINATOR = %s)
      """
          .formatted(Integer.toUnsignedString(ENABLED_ORIGINATOR));

  private final AdminSession session;

  public ScheduledEvents(AdminSession session) {
    this.session = session;
  }

  /** Returns whether the server has no event. */
  public boolean isEmpty() throws SQLException {
    return session.execute(TIMEOUT, "SELECT 1 FROM information_schema.EVENTS LIMIT 1").isEmpty();
  }

  /** Returns whether the primary has the event {@code name} enabled at {@code epochSeconds}. */
  public boolean isEnabled(TableName name, long epochSeconds) throws SQLException {
    String sql = ENABLED_EVENTS_SQL + " AND EVENT_SCHEMA = ? AND EVENT_NAME = ?";
    return session.execute(TIMEOUT, sql, epochSeconds, name.database(), name.table()).stream()
        .anyMatch(event -> !isExpired(event));
  }

  /**
   * Enables this server's enabled events on {@code target}, which may be the same server, without
   * logging that. It disables an expired event, which another server may have run. It turns {@code
   * super_read_only} off.
   */
  public void enableEventsOn(MysqlEndpoint target) throws SQLException {
    // MySQL runs an event that is enabled in the second of its STARTS, even if it has run
    // elsewhere.
    session.execute(
        TIMEOUT,
        "SELECT SLEEP(COUNT(*) > 0) AS result FROM information_schema.EVENTS WHERE STARTS = CONVERT_TZ(NOW(), @@time_zone, TIME_ZONE)");
    Properties properties = target.createProperties();
    // The driver sends each character of a statement as the byte with the same value.
    properties.setProperty("characterEncoding", StandardCharsets.ISO_8859_1.name());
    try (Connection connection = DriverManager.getConnection(target.getJdbcUrl(), properties);
        Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute(
          "SET GLOBAL super_read_only = OFF, SESSION sql_log_bin = OFF, lock_wait_timeout = 5");
      for (AdminSession.ResultRow event :
          session.execute(TIMEOUT, ENABLED_EVENTS_SQL, Instant.now().getEpochSecond())) {
        try {
          alterStatus(event, statement);
        } catch (SQLException e) {
          // One event must not keep every node from becoming primary.
          if (!connection.isValid(1)) {
            throw e;
          }
          LOGGER.error(
              "Cannot enable scheduled event {}.{}",
              event.get("EVENT_SCHEMA"),
              event.get("EVENT_NAME"),
              e);
        }
      }
    }
  }

  /** Starts or stops the thread that runs the enabled events. */
  public void setSchedulerRunning(boolean isRunning) throws SQLException {
    session.execute(TIMEOUT, "SET GLOBAL event_scheduler = ?", isRunning ? "ON" : "OFF");
  }

  /** {@code ALTER EVENT} replaces the definer and the character sets with the session's. */
  private void alterStatus(AdminSession.ResultRow event, Statement target) throws SQLException {
    TableName name = new TableName(event.get("EVENT_SCHEMA"), event.get("EVENT_NAME"));
    if (isExpired(event)) {
      LOGGER.warn("Disabling scheduled event {}, whose last execution time has passed", name);
    }
    String sql =
        "ALTER DEFINER = %s EVENT %s %s"
            .formatted(
                quoteDefiner(event.get("DEFINER")),
                name.toSql(),
                isExpired(event) ? "DISABLE" : "ENABLE");
    String characterSet = event.get("CHARACTER_SET_CLIENT");
    String encodedSql =
        session
            .execute(TIMEOUT, "SELECT HEX(CONVERT(? USING " + characterSet + ")) AS hex", sql)
            .get(0)
            .get("hex");
    target.execute(
        "SET NAMES '%s', collation_connection = '%s'"
            .formatted(characterSet, event.get("COLLATION_CONNECTION")));
    try {
      target.execute(new String(HexFormat.of().parseHex(encodedSql), StandardCharsets.ISO_8859_1));
    } catch (SQLRecoverableException e) {
      throw e;
    } catch (SQLException e) {
      // For example in a READ ONLY database. Writes must not depend on one event.
      LOGGER.error("Cannot set the status of scheduled event {}: {}", name, e.getMessage());
    }
  }

  private static String quoteDefiner(String definer) {
    int separatorIndex = definer.lastIndexOf('@');
    return TableName.quoteIdentifier(definer.substring(0, separatorIndex))
        + "@"
        + TableName.quoteIdentifier(definer.substring(separatorIndex + 1));
  }

  private static boolean isExpired(AdminSession.ResultRow event) {
    return event.get("IS_EXPIRED").equals("1");
  }
}
