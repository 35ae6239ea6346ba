package io.tidemark.server.role;

import java.time.Duration;
import java.util.List;

/**
 * Timeouts of the role state machine. Immutable.
 *
 * @param mysqlTimeout how long MySQL may take to answer a health check before a primary fails over
 *     or a replica stops serving
 * @param mysqlRestartTimeout how long a replica's MySQL may stay unresponsive, or a primary may
 *     take to make an acknowledged commit visible, before the node restarts it
 * @param leaderTimeout how long a node without a leader keeps its streams open
 */
public record RoleSettings(
    Duration mysqlTimeout, Duration mysqlRestartTimeout, Duration leaderTimeout) {
  public static final RoleSettings DEFAULTS =
      new RoleSettings(Duration.ofMillis(1500), Duration.ofSeconds(30), Duration.ofSeconds(3));

  public RoleSettings {
    for (Duration timeout : List.of(mysqlTimeout, mysqlRestartTimeout, leaderTimeout)) {
      if (timeout.toMillis() < 100) {
        throw new IllegalArgumentException("timeout " + timeout.toMillis() + " ms is below 100 ms");
      }
    }
  }
}
