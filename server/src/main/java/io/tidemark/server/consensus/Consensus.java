package io.tidemark.server.consensus;

import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.LogWriter;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * This node's membership in its shard's Raft group. It advances the {@code durable} watermark on
 * every node, and copies the leader's {@code primaryVisible} watermark to the followers.
 * Thread-safe; no method waits for the network.
 */
public interface Consensus {
  /** Returns false on an observer, which follows the committed log and never leads. */
  default boolean isVoter() {
    return true;
  }

  /** Returns the current state. */
  ConsensusState getState();

  /**
   * Returns whether this node has applied all that was committed more than {@code maxStaleness}
   * ago.
   */
  boolean isCurrentWithin(Duration maxStaleness);

  /** Returns the committed log, the same object for the life of the process. */
  CommittedLog getLog();

  /** Registers a callback that runs after each change of the state. It must not block. */
  void addListener(Runnable listener);

  /**
   * Returns the writer of {@code term}, whose appends fail unless this node leads that term. All
   * calls for one term return the same writer, so after a failure, call {@link #stepDown()}.
   */
  LogWriter openWriter(long term);

  /**
   * Starts to transfer leadership to {@code nodeId}, and returns whether the transfer started. Once
   * it has started, this node never leads the current term again, even if the transfer fails.
   */
  boolean transferLeadership(String nodeId);

  /**
   * Completes once a quorum has confirmed, after this call, that no later term than {@code term}
   * has a leader. Fails if it does not. Callbacks must not block.
   */
  CompletableFuture<Void> confirmLeadership(long term);

  /**
   * Forks the log if a recovery may have lost committed transactions since its last fork. The
   * leader of {@code term} must await success before it appends a transaction.
   */
  CompletableFuture<?> forkLogAfterLoss(long term);

  /** Gives up leadership, if this node has it, which forces an election in a new term. */
  void stepDown();

  /**
   * Makes a follower in {@code term} start an election at once, which ends that term although its
   * leader is alive.
   */
  void startElection(long term);

  /** Returns what this node reports to its peers, the same object for the life of the process. */
  LocalMemberState getLocalState();

  /** Returns the last reports of the voters other than this node. */
  ShardMembers getMembers();

  /**
   * Lets a recovering node go on with the reports of the peers that have answered. Acknowledged
   * writes that only the missing peer holds are lost.
   */
  void forceRecover();

  /**
   * Commits a command for the {@link io.tidemark.server.log.ReplicatedState} registered as {@code
   * stateName}, and yields its result. A follower forwards the command to the leader. A failed
   * future means that the outcome is unknown. Callbacks must not block.
   */
  CompletableFuture<byte[]> submitCommand(String stateName, byte[] command);

  /**
   * Like {@link #submitCommand}, but fails unless this node appends the command as the leader of
   * {@code term}. It is for a command whose precondition a change of leader can invalidate.
   */
  default CompletableFuture<byte[]> submitCommandInTerm(
      String stateName, byte[] command, long term) {
    return CompletableFuture.failedFuture(
        new IllegalStateException("this node does not lead term " + term));
  }

  /**
   * Returns whether all nodes of the shard support {@code capability}. Once true, it stays true,
   * also after a restart while a peer is down. Listeners run when it becomes true.
   */
  boolean isEnabled(NodeCapability capability);

  /** Serves the peers' requests to {@code serviceName} from now on. */
  void registerService(String serviceName, PeerService service);

  /**
   * Sends a request to a peer's service, on a connection that Raft does not use. The future fails
   * with an {@code IOException} if the peer is unreachable, lacks the service or fails, or after
   * {@code timeout}. Callbacks must not block.
   */
  CompletableFuture<byte[]> sendRequest(
      String peerId, String serviceName, byte[] request, Duration timeout);
}
