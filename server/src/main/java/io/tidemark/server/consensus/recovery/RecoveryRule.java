package io.tidemark.server.consensus.recovery;

import io.tidemark.server.log.store.EntryId;
import java.time.InstantSource;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a node may do after it has started with an old or empty disk.
 *
 * <p>Each vote that the node has forgotten is in a term that some peer has reached, and each entry
 * that it has forgotten and that can count as committed is in some peer's log. So the node stays
 * silent until all peers have reported, spends its vote in their highest term, and supports no
 * candidate behind their best log until it has that log itself.
 *
 * <p>It takes two consecutive rounds of reports. After one follower's report, the leader can commit
 * an entry with that follower's acknowledgment and this node's old one, crash before its own fsync,
 * and then report without the entry. The follower's second report has it.
 *
 * <p>If a peer is silent or recovering too, the forgotten entries may be in no log. The node then
 * reports a possible loss, and spends its vote in a {@linkplain TermEpochs new epoch}, so that a
 * new leader forks the log and no absent node can undo that.
 *
 * <p>Rounds continue until recovery ends, because an uncommitted entry that was reported can vanish
 * from all logs. Thread-safe; it has no network or storage.
 */
public final class RecoveryRule {
  /** When forced, a round gives up on silent peers after another one has answered this often. */
  private static final int FORCED_ROUND_REPORT_COUNT = 10;

  private final String nodeId;
  private final Set<String> peerIds;
  private final InstantSource clock;
  private final Map<String, Integer> reportCounts = new HashMap<>();
  private long round;
  private long highestTerm;
  private EntryId roundBestId = EntryId.NONE;
  private @Nullable EntryId previousRoundBestId;
  private @Nullable EntryId requiredId;
  private boolean isForced;
  private long lastIncompleteRound = Long.MIN_VALUE;
  private long lossTerm;

  /** Starts the recovery of {@code nodeId}, whose disk has reached {@code localTerm}. */
  public RecoveryRule(
      String nodeId, Collection<String> peerIds, long localTerm, InstantSource clock) {
    this.clock = clock;
    this.nodeId = nodeId;
    this.peerIds = Set.copyOf(peerIds);
    this.highestTerm = localTerm;
  }

  /** Returns the round to which a report that is requested now belongs. */
  public synchronized long getRound() {
    return round;
  }

  /** Records the response to a request that was sent in {@code requestRound}. */
  public synchronized void recordReport(long requestRound, String peerId, PeerReport report) {
    if (requestRound != round) {
      return;
    }
    highestTerm = Math.max(highestTerm, report.term());
    roundBestId = selectBetter(roundBestId, report.lastId());
    if (report.isRecovering()) {
      lastIncompleteRound = round;
    }
    int reportCount = reportCounts.merge(peerId, 1, Integer::sum);
    if (reportCounts.keySet().containsAll(peerIds)
        || (isForced && reportCount >= FORCED_ROUND_REPORT_COUNT)) {
      completeRound();
    }
  }

  /** Accepts the loss of whatever only the silent peers hold. */
  public synchronized void force() {
    isForced = true;
  }

  /**
   * Returns whether the node may take part in Raft, once it has stored {@link #getRecoveryVote}.
   */
  public synchronized boolean canParticipate() {
    return requiredId != null;
  }

  /** Returns a vote that replaces every vote that the node may have forgotten. */
  public synchronized Vote getRecoveryVote() {
    return new Vote(Math.max(highestTerm, lossTerm == 0 ? 0 : lossTerm + 1), nodeId);
  }

  /** Returns the last term in which this recovery may have lost committed entries, or 0. */
  public synchronized long getLossTerm() {
    return lossTerm;
  }

  /**
   * Returns whether a log that ends at {@code lastId} holds all that the node may have forgotten.
   * The node supports only candidates with such a log, and has recovered once it has synced one.
   */
  public synchronized boolean isCompleteLog(EntryId lastId) {
    return requiredId != null && lastId.isAtLeast(requiredId);
  }

  private void completeRound() {
    if (!reportCounts.keySet().containsAll(peerIds)) {
      lastIncompleteRound = round;
    }
    if (previousRoundBestId != null) {
      EntryId bestId = selectBetter(previousRoundBestId, roundBestId);
      if (requiredId == null || requiredId.isAtLeast(bestId)) {
        if (lastIncompleteRound >= round - 1 && !bestId.equals(requiredId)) {
          startEpoch(bestId);
        }
        requiredId = bestId;
      }
    }
    previousRoundBestId = roundBestId;
    roundBestId = EntryId.NONE;
    reportCounts.clear();
    round++;
  }

  private void startEpoch(EntryId bestId) {
    long firstTerm = TermEpochs.startEpoch(highestTerm, clock.instant());
    if (!bestId.equals(EntryId.NONE)) {
      lossTerm = firstTerm - 1;
    } else if (TermEpochs.getFirstTerm(highestTerm) == 0) {
      // A new log needs no fork, but a disk of the log that it replaces can return.
      highestTerm = firstTerm;
    }
  }

  private static EntryId selectBetter(EntryId first, EntryId second) {
    return first.isAtLeast(second) ? first : second;
  }
}
