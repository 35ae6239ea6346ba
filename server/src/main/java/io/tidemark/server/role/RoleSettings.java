package io.tidemark.server.role;

import java.time.Duration;

/**
 * Timeouts and intervals of the roles. Immutable.
 *
 * @param mysqlTimeout how long MySQL may take to answer a health check before a primary fails over
 *     or a replica stops serving
 * @param mysqlRestartTimeout how long a replica's MySQL may stay unresponsive, or a primary may
 *     take to make an acknowledged commit visible, before the node restarts it
 * @param leaderTimeout how long a node without a leader keeps its streams open
 * @param visibilityInterval the minimum time between two checks of what a primary has made visible
 */
public record RoleSettings(
    Duration mysqlTimeout,
    Duration mysqlRestartTimeout,
    Duration leaderTimeout,
    Duration visibilityInterval) {
  public static final RoleSettings DEFAULTS =
      new RoleSettings(
          Duration.ofMillis(1500),
          Duration.ofSeconds(30),
          Duration.ofSeconds(3),
          Duration.ofMillis(1));

  public RoleSettings {
    checkTimeout("mysql_timeout", mysqlTimeout);
    checkTimeout("mysql_restart_timeout", mysqlRestartTimeout);
    checkTimeout("leader_timeout", leaderTimeout);
    if (visibilityInterval.toMillis() > 20) {
      throw new IllegalArgumentException(
          "visibility_interval " + visibilityInterval.toMillis() + " ms is above 20 ms");
    }
  }

  private static void checkTimeout(String name, Duration timeout) {
    if (timeout.toMillis() < 100) {
      throw new IllegalArgumentException(name + " " + timeout.toMillis() + " ms is below 100 ms");
    }
  }
}
