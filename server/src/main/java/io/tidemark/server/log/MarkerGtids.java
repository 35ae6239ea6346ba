package io.tidemark.server.log;

import io.tidemark.mysql.control.AdminSession;
import io.tidemark.mysql.gtid.Gtid;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The GTIDs of empty transactions that mark a discontinuity for binlog readers. A GTID set is all
 * that such a reader presents, and backups and snapshots have these GTIDs like any other.
 * Stateless.
 */
public final class MarkerGtids {
  /** The first half of the UUID: "tidefork" in ASCII. The second is the history id. */
  private static final long FORK_PREFIX = 0x7469_6465_666f_726bL;

  /** The first half of the UUID: "tidediff" in ASCII. The second is the position. */
  private static final long UNREPRODUCED_PREFIX = 0x7469_6465_6469_6666L;

  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private MarkerGtids() {}

  /**
   * Returns the marker of a fork at the end of {@code log}, or null without one. It must precede
   * every other transaction of the new history, which can reuse a discarded GTID.
   */
  public static @Nullable Gtid findDueForkMarker(CommittedLog log) {
    List<Lineage.Fork> forks = log.getForks();
    return forks.isEmpty() || forks.get(forks.size() - 1).position() != log.getLastPosition()
        ? null
        : new Gtid(new UUID(FORK_PREFIX, log.getLineage().getCurrentId()), 1);
  }

  /** Returns the marker that says that the log may lack a change up to {@code position}. */
  public static Gtid createUnreproducedMarker(long position) {
    return new Gtid(new UUID(UNREPRODUCED_PREFIX, position), 1);
  }

  public static boolean isForkMarker(Gtid gtid) {
    return gtid.uuid().getMostSignificantBits() == FORK_PREFIX;
  }

  public static boolean isUnreproducedMarker(Gtid gtid) {
    return gtid.uuid().getMostSignificantBits() == UNREPRODUCED_PREFIX;
  }

  /** Commits {@code marker} on a server that has its acknowledger, but admits no users yet. */
  public static void commitForkMarker(AdminSession session, Gtid marker) throws SQLException {
    session.execute(TIMEOUT, "SET GLOBAL super_read_only = OFF");
    commitMarker(session, marker);
  }

  /** Commits {@code marker}, unless the server has it. That fails on a read-only server. */
  public static void commitMarker(AdminSession session, Gtid marker) throws SQLException {
    session.execute(TIMEOUT, "SET SESSION sql_log_bin = ON");
    session.execute(TIMEOUT, "SET gtid_next = '" + marker + "'");
    session.execute(TIMEOUT, "START TRANSACTION READ WRITE");
    session.execute(TIMEOUT, "COMMIT");
    session.execute(TIMEOUT, "SET gtid_next = AUTOMATIC");
  }
}
