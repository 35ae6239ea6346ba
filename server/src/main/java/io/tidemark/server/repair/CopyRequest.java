package io.tidemark.server.repair;

/**
 * A request of the primary's node to a {@link CopySession}. It is sent as JSON. Immutable.
 *
 * @param sessionId the name of the task that uses the session, so that their number is bounded
 * @param position the position to reach; for a query, the one that opened its snapshot
 * @param sql the query of {@link Type#QUERY}, otherwise empty
 */
record CopyRequest(Type type, String sessionId, long position, String sql) {
  enum Type {
    /** Creates the session, and ends an earlier one with its id. */
    CONNECT,

    /** Waits until the position is visible. */
    CATCH_UP,

    /** Holds the feed. The result is the position at which it is held. */
    HOLD,

    /** Opens a snapshot on the primary, at or after the position. The result is its position. */
    OPEN_ON_PRIMARY,

    /** Feeds a held replica to the position, opens a snapshot there and resumes the feed. */
    OPEN_ON_REPLICA,

    /** Opens a snapshot of any state at or after the position. */
    OPEN_CURRENT,

    /** Runs a query in the snapshot. The result is its rows. */
    QUERY,

    CLOSE
  }
}
