package io.tidemark.server.supervisor;

import io.tidemark.mysql.control.AdminSession;
import io.tidemark.mysql.control.MysqlAccounts;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.control.MysqlLogins;
import io.tidemark.server.consensus.Consensus;
import io.tidemark.server.consensus.ObserverLinks;
import io.tidemark.server.consensus.PeerStatus;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the clone that the local server donates to an observer, when a voter starts to need one.
 * MySQL donates one clone at a time, and writes can be waiting for the voter's. A running observer
 * stops its clone by itself, but a paused or partitioned one does not. Not thread-safe.
 */
public final class ClonePreemption {
  /** Less than a voter needs to start the server that receives its clone. */
  public static final Duration CHECK_INTERVAL = Duration.ofMillis(200);

  private static final Logger LOGGER = LoggerFactory.getLogger(ClonePreemption.class);

  private final Consensus consensus;
  private final ObserverLinks observers;
  private final MysqlEndpoint endpoint;

  /** Includes silent voters, so that the end of a stall does not restart a voter's clone. */
  private List<String> previousRecipientIds = List.of();

  public ClonePreemption(Consensus consensus, ObserverLinks observers, MysqlEndpoint endpoint) {
    this.consensus = consensus;
    this.observers = observers;
    this.endpoint = endpoint;
  }

  /** Call it on a voter, every {@link #CHECK_INTERVAL}. */
  public void checkVoters() {
    List<PeerStatus> recipients =
        consensus.getMembers().peers().stream().filter(peer -> peer.state().needsDonor()).toList();
    List<String> liveIds =
        recipients.stream().filter(peer -> !peer.isStale()).map(PeerStatus::nodeId).toList();
    // The sessions do not name their node. They are no voter's if none has been cloning.
    boolean isDue =
        !liveIds.isEmpty() && liveIds.stream().noneMatch(previousRecipientIds::contains);
    previousRecipientIds = recipients.stream().map(PeerStatus::nodeId).toList();
    if (isDue && !observers.listObserverIds().isEmpty()) {
      try (AdminSession session = new AdminSession(endpoint)) {
        new MysqlLogins(session).killConnections(List.of(MysqlAccounts.CLONE_USER));
      } catch (SQLException e) {
        LOGGER.info("Cannot end an observer's clone for the voters {}: {}", liveIds, e.toString());
      }
    }
  }
}
