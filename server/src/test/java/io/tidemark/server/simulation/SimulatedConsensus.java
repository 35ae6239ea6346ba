package io.tidemark.server.simulation;

import io.tidemark.server.consensus.Consensus;
import io.tidemark.server.consensus.ConsensusState;
import io.tidemark.server.consensus.LocalMemberState;
import io.tidemark.server.consensus.MemberState;
import io.tidemark.server.consensus.NodeCapability;
import io.tidemark.server.consensus.PeerService;
import io.tidemark.server.consensus.PeerStatus;
import io.tidemark.server.consensus.ShardMembers;
import io.tidemark.server.consensus.recovery.PeerReport;
import io.tidemark.server.consensus.recovery.RecoveryRule;
import io.tidemark.server.log.LogWriter;
import io.tidemark.server.log.store.EntryId;
import io.tidemark.server.simulation.Machine.Link;
import io.tidemark.server.watermark.Watermarks;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The {@link Consensus} contract on top of the Raft model. Like JRaft, it applies with a delay. */
final class SimulatedConsensus implements Consensus {
  private static final long POLL_INTERVAL_US = 100_000;
  private static final int RETAINED_TRANSACTION_COUNT = 60;

  private record Report(
      String nodeId, MemberState state, long durablePosition, long visiblePosition) {}

  private record ReceivedStatus(Report report, long requestTimeUs, long timeUs) {
    PeerStatus toPeerStatus(long nowUs) {
      return new PeerStatus(
          report.nodeId(),
          report.state(),
          report.durablePosition(),
          report.visiblePosition(),
          (nowUs - timeUs) / 1000,
          timeUs - requestTimeUs);
    }
  }

  final RaftModel raft;
  private final Machine machine;
  private final SimulatedProcess process;
  private final Watermarks watermarks;
  private final RaftStorageModel storage;
  private final SimulatedLog log;
  private final List<Runnable> listeners = new ArrayList<>();
  private final Map<String, ReceivedStatus> statusesByPeer = new TreeMap<>();
  private final Map<EntryId, CompletableFuture<Void>> proposals = new TreeMap<>();
  private ConsensusState state = new ConsensusState(0, null, false, true, false, null);
  private long catchUpIndex = Long.MAX_VALUE;

  private long writerTerm;

  private final LocalMemberState localState = new LocalMemberState();
  private boolean isApplyScheduled;

  SimulatedConsensus(Machine machine, SimulatedProcess process, Watermarks watermarks) {
    this.machine = machine;
    this.process = process;
    this.watermarks = watermarks;
    storage = new RaftStorageModel(machine, process);
    log = new SimulatedLog(machine.raftDisk);
    raft = new RaftModel(machine, process, storage, this::scheduleApply);
    raft.commitIndex = machine.raftDisk.baseIndex;
    applyEntries();
    watermarks.durable().addListener(this::sendCommitNotice);
    watermarks.primaryVisible().addListener(this::sendCommitNotice);
    process.repeatAction(
        POLL_INTERVAL_US,
        () -> {
          machine.links.forEach(this::pollPeer);
          sendCommitNotice();
          log.expireUpTo(watermarks.visible().get() - RETAINED_TRANSACTION_COUNT);
        });
  }

  /** Appends a genesis or a transaction, as the writer of {@code term} would. */
  CompletableFuture<Void> appendContent(long term, Object content) {
    if (!raft.acceptsProposals() || raft.getTerm() != term) {
      return CompletableFuture.failedFuture(new IllegalStateException("not the leader"));
    }
    CompletableFuture<Void> result = new CompletableFuture<>();
    proposals.put(new EntryId(term, raft.proposeEntry(content)), result);
    return result;
  }

  /** Returns the term of the writer that was opened last. */
  long getWriterTerm() {
    return writerTerm;
  }

  @Override
  public ConsensusState getState() {
    return state;
  }

  @Override
  public SimulatedLog getLog() {
    return log;
  }

  @Override
  public boolean isCurrentWithin(Duration maxStaleness) {
    throw new UnsupportedOperationException("the simulation has no API keys");
  }

  @Override
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  /** The role state machine calls only {@code appendGenesis}. */
  @Override
  public LogWriter openWriter(long term) {
    writerTerm = term;
    return (LogWriter)
        Proxy.newProxyInstance(
            LogWriter.class.getClassLoader(),
            new Class<?>[] {LogWriter.class},
            (proxy, method, arguments) -> appendContent(term, arguments[0]));
  }

  @Override
  public boolean transferLeadership(String nodeId) {
    if (!raft.acceptsProposals()) {
      return false;
    }
    machine.history.incrementCount("transfers");
    raft.startTransfer(nodeId);
    scheduleApply();
    return true;
  }

  @Override
  public void stepDown() {
    if (raft.acceptsProposals()) {
      raft.stepDown();
    }
  }

  @Override
  public void startElection(long term) {
    machine.history.incrementCount("elections against slow primaries");
    raft.startElection(term);
  }

  @Override
  public LocalMemberState getLocalState() {
    return localState;
  }

  @Override
  public ShardMembers getMembers() {
    long nowUs = machine.scheduler.getTimeUs();
    return new ShardMembers(
        statusesByPeer.values().stream().map(received -> received.toPeerStatus(nowUs)).toList());
  }

  @Override
  public void forceRecover() {
    throw new AssertionError("no schedule needs an operator");
  }

  @Override
  public CompletableFuture<byte[]> submitCommand(String stateName, byte[] command) {
    throw new AssertionError("commands are not modelled");
  }

  @Override
  public boolean isEnabled(NodeCapability capability) {
    return true;
  }

  @Override
  public void registerService(String serviceName, PeerService service) {
    throw new AssertionError("peer services are not modelled");
  }

  @Override
  public CompletableFuture<byte[]> sendRequest(
      String peerId, String serviceName, byte[] request, Duration timeout) {
    throw new AssertionError("peer services are not modelled");
  }

  private EntryId getAppliedId() {
    return RaftDisk.getId(storage.entries, log.getAppliedIndex());
  }

  private void scheduleApply() {
    if (!isApplyScheduled) {
      isApplyScheduled = true;
      process.scheduleAction(machine.scheduler.drawLatencyUs(100), this::applyEntries);
    }
  }

  private void applyEntries() {
    isApplyScheduled = false;
    if (raft.commitIndex > storage.entries.size()) {
      machine.scheduler.checkInvariant(Invariant.COMMITTED_LOGS_AGREE, false, machine.id);
      return;
    }
    while (log.getAppliedIndex() < raft.commitIndex) {
      Entry entry = storage.entries.get(log.getAppliedIndex());
      log.applyEntry(entry);
      machine.history.recordCommit(machine.id, log.getAppliedIndex(), entry);
      watermarks.durable().advance(log.getLastPosition());
      CompletableFuture<Void> proposal = proposals.remove(getAppliedId());
      if (proposal != null) {
        proposal.complete(null);
      }
    }
    ConsensusState previous = state;
    state = buildState();
    if (!state.equals(previous)) {
      listeners.forEach(Runnable::run);
    }
    if (!state.isLeader()) {
      proposals.values().forEach(proposal -> proposal.cancel(false));
      proposals.clear();
    }
  }

  private ConsensusState buildState() {
    EntryId appliedId = getAppliedId();
    boolean isLeader = raft.acceptsProposals() && appliedId.term() == raft.getTerm();
    if (isLeader) {
      catchUpIndex = Math.min(catchUpIndex, appliedId.index());
    }
    String leaderId = machine.id.equals(raft.leaderId) && !isLeader ? null : raft.leaderId;
    boolean isRecovering = storage.recovery != null;
    return new ConsensusState(
        leaderId == null ? state.term() : raft.getTerm(),
        leaderId,
        isLeader,
        isRecovering,
        !isRecovering && appliedId.index() >= catchUpIndex,
        null);
  }

  private void sendCommitNotice() {
    if (state.isLeader() && raft.getTerm() == state.term()) {
      EntryId id = getAppliedId();
      long position = watermarks.primaryVisible().get();
      machine.links.forEach(
          link -> link.sendMessage(peer -> peer.consensus.handleCommitNotice(id, position)));
    }
  }

  private void handleCommitNotice(EntryId id, long primaryVisiblePosition) {
    if (storage.isParticipating() && id.term() >= raft.getTerm()) {
      catchUpIndex = Math.min(catchUpIndex, id.index());
      raft.commitIfPresent(id);
      watermarks.primaryVisible().advance(primaryVisiblePosition);
    }
  }

  private void pollPeer(Link link) {
    RecoveryRule recovery = storage.recovery;
    long requestTimeUs = machine.scheduler.getTimeUs();
    long round = recovery == null ? 0 : recovery.getRound();
    link.sendMessage(
        peer -> {
          PeerReport report = peer.consensus.storage.getReport();
          Report status = peer.consensus.captureStatus();
          link.getReverse()
              .sendMessage(
                  node -> {
                    long nowUs = machine.scheduler.getTimeUs();
                    statusesByPeer.put(
                        link.target.id, new ReceivedStatus(status, requestTimeUs, nowUs));
                    if (recovery != null) {
                      recovery.recordReport(round, link.target.id, report);
                    }
                  });
        });
  }

  private Report captureStatus() {
    return new Report(
        machine.id, localState.getState(), watermarks.durable().get(), watermarks.visible().get());
  }

  @Override
  public CompletableFuture<Void> confirmLeadership(long term) {
    throw new UnsupportedOperationException("the simulation has no consumer groups");
  }

  /** The simulation never loses two disks at once. */
  @Override
  public CompletableFuture<?> forkLogAfterLoss(long term) {
    return CompletableFuture.completedFuture(null);
  }
}
