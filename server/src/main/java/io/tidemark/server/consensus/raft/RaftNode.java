package io.tidemark.server.consensus.raft;

import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import io.tidemark.server.consensus.NodeCapability;
import io.tidemark.server.consensus.recovery.VoteStore;
import io.tidemark.server.consensus.transport.PeerTransport;
import io.tidemark.server.log.ApplyResult;
import io.tidemark.server.log.LogWriter;
import io.tidemark.server.log.store.EntryId;
import io.tidemark.server.log.store.SegmentStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** One running JRaft node, from its start to a storage error or shutdown. Thread-safe. */
final class RaftNode {
  private static final int MAX_PENDING_COMMANDS = 1024;
  private static final int MAX_ENTRIES_APPLIED_ON_EVENT_LOOP = 64;

  /** Larger appends go to the disk thread, so that a follower receives more during their fsync. */
  private static final int MAX_APPEND_BYTES_ON_EVENT_LOOP = 64 << 10;

  private final RaftContext context;
  private final SegmentStore store;
  private final VoteStore votes;
  private final NodeImpl node;
  private final JraftInternals internals;
  private final JraftRequestHandler requestHandler;
  private final List<JraftQueue<Object>> queues;
  private final FsyncDeferral fsyncDeferral = new FsyncDeferral();
  private final Set<Proposal> pendingCommands = ConcurrentHashMap.newKeySet();
  private volatile TermWriter writer = TermWriter.createClosed(0);

  /** The newest commit that a leader has announced. */
  private volatile EntryId announcedId = EntryId.NONE;

  /** Starts the node as a follower. */
  RaftNode(RaftContext context, SegmentStore store, VoteStore votes) throws IOException {
    this.context = context;
    this.store = store;
    this.votes = votes;
    String groupId = JraftThreads.getGroupId();
    node = new NodeImpl(groupId, RaftContext.toPeerId(context.config().nodeId()));
    NodeManager.getInstance().addAddress(node.getServerId().getEndpoint());
    LogStateMachine stateMachine = new LogStateMachine(context, this);
    JraftOptions options = new JraftOptions(context, store, votes);
    options.setFsm(stateMachine);
    if (!node.init(options)) {
      node.shutdown();
      throw new IOException("JRaft did not start; its log messages name the cause");
    }
    internals = new JraftInternals(node);
    internals.setTimerInterval(options.getTimerIntervalMs());
    internals.addAppliedListener(stateMachine::handleApplied);
    var divergence = new DivergenceCheck(context, internals, store, votes, () -> writer.getTerm());
    requestHandler = new JraftRequestHandler(context, node, internals, divergence, votes);
    queues = createQueues(context.transport());
    queues.forEach(JraftQueue::start);
  }

  private List<JraftQueue<Object>> createQueues(PeerTransport transport) {
    JraftQueue.Source<Object> proposals = internals.detachProposalQueue();
    return List.of(
        // The event loop that owns the outbound connections appends a proposal and sends it.
        new JraftQueue<>(
            "raft-proposal",
            proposals.withHandler(JraftThreads.inlineWorkerTasks(proposals.handler())),
            transport::submitTask,
            event -> true,
            () -> {}),
        // A follower receives, fsyncs and acknowledges an entry on one thread.
        new JraftQueue<>(
            "raft-disk",
            internals.detachDiskQueue(),
            transport::submitToCurrentInboundLoop,
            event -> internals.isSmallAppend(event, MAX_APPEND_BYTES_ON_EVENT_LOOP),
            this::deferLeaderFsync),
        new JraftQueue<>(
            "raft-apply",
            internals.detachApplyQueue(),
            transport::submitToCurrentLoop,
            event -> internals.isSmallCommit(event, MAX_ENTRIES_APPLIED_ON_EVENT_LOOP),
            () -> {}));
  }

  private void deferLeaderFsync() {
    if (context.tracker().getState().isLeader() && fsyncDeferral.isNextFsyncDeferred()) {
      long lastIndex = getLastId().index();
      try {
        Thread.sleep(FsyncDeferral.DELAY.toMillis()); // Each new entry would end a park.
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
      fsyncDeferral.recordOutcome(context.log().getAppliedId().index() >= lastIndex);
    }
  }

  EntryId getLastId() {
    return internals.getLastId();
  }

  long getStartedTerm(long index) {
    return internals.getStartedTerm(index);
  }

  /** Handles a peer's Raft request. Called on an event loop. */
  CompletableFuture<byte[]> handleRequest(byte type, byte[] body) {
    CompletableFuture<byte[]> response = requestHandler.handleRequest(type, body);
    // The slower follower can learn of a commit before it receives the entry.
    internals.commitIfPresent(announcedId);
    return response;
  }

  /** Handles a leader's notice that it has committed {@code id}. Called on an event loop. */
  void handleCommitNotice(EntryId id) {
    if (id.term() >= votes.getVote().term()) {
      announcedId = id;
      context.tracker().recordLeaderCommit(id);
      internals.commitIfPresent(id);
    }
  }

  /** Handles the notice of {@link #announceQuorumLoss}. Called on an event loop. */
  void handleQuorumLossNotice(byte[] body) {
    long term = ByteBuffer.wrap(body).getLong();
    JraftThreads.getWorkers().execute(() -> suspectLeaderOf(term, /* isCandidate= */ false));
  }

  /** Called after this node has applied the first entry of {@code term}. */
  void beginLeading(long term) {
    if (term == writer.getTerm()) {
      // JRaft resumes the term after a failed transfer, but the term's writer is closed.
      JraftThreads.getWorkers().execute(() -> internals.stepDownLeader(term));
      return;
    }
    writer =
        new TermWriter(
            term,
            proposal -> proposal.submitTo(node, term),
            this::getStoredIndex,
            () ->
                context
                    .capabilities()
                    .getEnabledNames()
                    .contains(NodeCapability.LOG_FORMAT_3.name()));
    context.tracker().recordLeaderCommit(context.log().getAppliedId());
    context.tracker().setLeader(term, context.config().nodeId());
  }

  void endLeading() {
    String reason = "this node no longer leads term " + writer.getTerm();
    writer.close(reason);
    pendingCommands.forEach(command -> command.fail(reason));
  }

  /** Spares followers that still received this leader's heartbeats another election timeout. */
  void announceQuorumLoss() {
    byte[] body = ByteBuffer.allocate(Long.BYTES).putLong(writer.getTerm()).array();
    PeerTransport transport = context.transport();
    transport.submitTask(() -> transport.broadcastNotice(MessageType.QUORUM_LOSS_NOTICE, body));
  }

  LogWriter getWriter(long term) {
    TermWriter current = writer;
    return current.getTerm() == term ? current : TermWriter.createClosed(term);
  }

  CompletableFuture<byte[]> proposeCommand(byte[] payload) {
    return proposeCommand(payload, writer.getTerm());
  }

  CompletableFuture<byte[]> proposeCommand(byte[] payload, long term) {
    Proposal proposal = new Proposal(payload);
    if (pendingCommands.size() >= MAX_PENDING_COMMANDS) {
      proposal.fail(MAX_PENDING_COMMANDS + " commands are already pending");
    } else {
      pendingCommands.add(proposal);
      proposal.getResult().whenComplete((result, error) -> pendingCommands.remove(proposal));
      proposal.submitTo(node, term);
    }
    return proposal.getResult().thenApply(ApplyResult::commandResult);
  }

  boolean transferLeadership(String nodeId) {
    return context.config().peerIds().contains(nodeId)
        && node.transferLeadershipTo(RaftContext.toPeerId(nodeId)).isOk();
  }

  void stepDown() {
    internals.stepDownLeader(votes.getVote().term());
  }

  /**
   * Acts as if the leader of {@code term} had transferred leadership to this node. JRaft ignores
   * that in any other term.
   */
  void startElection(long term) {
    String serverId = node.getServerId().toString();
    TimeoutNowRequest request =
        TimeoutNowRequest.newBuilder()
            .setGroupId(node.getGroupId())
            .setServerId(serverId)
            .setPeerId(serverId)
            .setTerm(term)
            .build();
    requestHandler.handleRequest(MessageType.TIMEOUT_NOW, request.toByteArray());
  }

  /** Gives up on the leader, unless an election has already ended {@code term}. May block. */
  void suspectLeaderOf(long term, boolean isCandidate) {
    if (votes.getVote().term() == term) {
      internals.expireElectionTimeout(isCandidate);
    }
  }

  long getStoredIndex() {
    return store.getLastId().index();
  }

  /**
   * Leaves a lost term, resumes delayed appends and follows the log's base. Called periodically.
   */
  void maintain() throws IOException {
    if (node.getNodeState() == State.STATE_ERROR) {
      throw new IOException("JRaft has stopped after an error");
    }
    // A recovery can find a loss after this node has joined a term, as when a peer then dies.
    long lossTerm = votes.getLossTerm();
    if (lossTerm > 0 && votes.getVote().term() <= lossTerm) {
      internals.advanceTerm(lossTerm + 1);
    }
    writer.submitDelayed();
    EntryId baseId = context.log().getBaseId();
    if (store.hasEntry(baseId)) {
      internals.advanceFirstIndex(baseId.index());
    }
  }

  /** Stops the node. When this returns, it no longer touches the store or the log. */
  void stop() throws InterruptedException {
    node.shutdown();
    node.join();
    queues.forEach(JraftQueue::stop);
    endLeading();
  }
}
