package io.tidemark.server.consensus;

import io.tidemark.protocol.NodeRole;
import java.util.Map;

/**
 * What a peer last reported about itself. Immutable.
 *
 * @param nodeId the peer's id
 * @param role its role
 * @param canRecoverLocally whether its MySQL server holds the data of this history
 * @param visiblePosition its {@code visible} watermark, negative while void
 * @param ageMillis the time since the report arrived; a reachable peer reports every 100 ms
 * @param attributes the values that it passed to {@link Consensus#setLocalAttribute}
 */
public record PeerStatus(
    String nodeId,
    NodeRole role,
    boolean canRecoverLocally,
    long visiblePosition,
    long ageMillis,
    Map<String, String> attributes) {
  /** Present until the peer's first call of {@link Consensus#setLocalStatus}. */
  public static final String STARTING_ATTRIBUTE = "starting";

  /** The id of the history that the peer's MySQL data follows. An earlier release omits it. */
  public static final String HISTORY_ATTRIBUTE = "history";

  /** Returns false if the peer's MySQL data is known to follow another history. */
  public boolean mayFollowHistory(long historyId) {
    String reportedId = attributes.get(HISTORY_ATTRIBUTE);
    return reportedId == null || reportedId.equals(Long.toString(historyId));
  }

  /** Returns whether the peer, which already votes, has yet to inspect its MySQL data. */
  public boolean isStarting() {
    return attributes.containsKey(STARTING_ATTRIBUTE);
  }
}
