package io.tidemark.server.consensus.raft;

import io.micrometer.core.instrument.MeterRegistry;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.consensus.Consensus;
import io.tidemark.server.consensus.ConsensusConfig;
import io.tidemark.server.consensus.ConsensusMetrics;
import io.tidemark.server.consensus.ConsensusState;
import io.tidemark.server.consensus.LocalMemberState;
import io.tidemark.server.consensus.NodeCapability;
import io.tidemark.server.consensus.PeerService;
import io.tidemark.server.consensus.ServiceRegistry;
import io.tidemark.server.consensus.ShardMembers;
import io.tidemark.server.consensus.StateTracker;
import io.tidemark.server.consensus.recovery.PeerReport;
import io.tidemark.server.consensus.recovery.RecoveryRule;
import io.tidemark.server.consensus.transport.PeerTransport;
import io.tidemark.server.log.CommittedEntries;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.EntryCodec;
import io.tidemark.server.log.ForkStore;
import io.tidemark.server.log.LogWriter;
import io.tidemark.server.log.PersistentLog;
import io.tidemark.server.log.ReplicatedState;
import io.tidemark.server.security.NodeTls;
import io.tidemark.server.watermark.Watermarks;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Consensus by SOFAJRaft, over the segmented log and the peer transport. Thread-safe. */
public final class RaftConsensus implements Consensus, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftConsensus.class);
  private static final int MAX_COMMAND_BYTES = 1 << 20;
  private static final Duration FORWARD_TIMEOUT = Duration.ofSeconds(5);
  private static final CompletableFuture<byte[]> NO_RESPONSE =
      CompletableFuture.completedFuture(new byte[0]);

  private final RaftContext context;
  private final RaftSupervisor supervisor;
  private final StatusExchange statusExchange;
  private final CommitNotifier commitNotifier;
  private final PeerServices services;
  private final LeaderWatchdog watchdog;
  private final AtomicBoolean isClosed = new AtomicBoolean();

  private RaftConsensus(RaftContext context, NodeTls tls) {
    this.context = context;
    this.supervisor = new RaftSupervisor(context, this::getMembers);
    this.statusExchange = new StatusExchange(context, supervisor, tls);
    this.services = new PeerServices(context.transport());
    ConsensusConfig config = context.config();
    this.watchdog =
        new LeaderWatchdog(config.nodeId(), config.peerIds(), config.settings().electionTimeout());
    this.commitNotifier = new CommitNotifier(context, supervisor);
  }

  /**
   * Opens the log and joins the Raft group in the background.
   *
   * @param states the replicated states by name; all nodes must register the same ones
   * @throws IOException if the listener cannot bind, or the log has an unsupported format
   */
  public static RaftConsensus start(
      ConsensusConfig config,
      NodeTls tls,
      Watermarks watermarks,
      Map<String, ReplicatedState> states,
      MeterRegistry registry)
      throws IOException {
    var capabilities = new CapabilityNegotiator(config.logDirectory(), config.peerIds().size());
    PersistentLog log =
        new PersistentLog(
            config.logDirectory(),
            config.settings().toLogSettings(),
            states,
            InstantSource.system());
    PeerTransport transport = new PeerTransport(config, tls);
    StateTracker tracker = new StateTracker(config.nodeId());
    var pauses = new PauseDetector(config.settings().electionTimeout(), System::nanoTime);
    RaftConsensus consensus =
        new RaftConsensus(
            new RaftContext(
                config, log, transport, tracker, capabilities, pauses, watermarks, registry),
            tls);
    try {
      // Binding first keeps a second process of this node away from the log.
      transport.start(consensus::handleMessage);
      consensus.statusExchange.start();
      consensus.commitNotifier.start();
      transport.scheduleTask(consensus::checkLeader, LeaderWatchdog.CHECK_INTERVAL);
      transport.scheduleTask(pauses::recordTick, pauses.getTickInterval());
      consensus.supervisor.start();
      ConsensusMetrics.register(registry, consensus, log);
      return consensus;
    } catch (IOException | RuntimeException e) {
      consensus.close();
      throw e;
    }
  }

  @Override
  public ConsensusState getState() {
    return context.tracker().getState();
  }

  @Override
  public boolean isCurrentWithin(Duration maxStaleness) {
    return context.tracker().isCurrentWithin(maxStaleness);
  }

  @Override
  public CommittedLog getLog() {
    return context.log().getCommittedLog();
  }

  /** Returns the committed log as entries. */
  public CommittedEntries getCommittedEntries() {
    return context.log().getCommittedEntries();
  }

  @Override
  public void addListener(Runnable listener) {
    context.tracker().addListener(listener);
  }

  @Override
  public LogWriter openWriter(long term) {
    RaftNode node = supervisor.getNode();
    return node == null ? TermWriter.createClosed(term) : node.getWriter(term);
  }

  @Override
  public boolean transferLeadership(String nodeId) {
    RaftNode node = supervisor.getNode();
    return node != null && node.transferLeadership(nodeId);
  }

  @Override
  public CompletableFuture<Void> confirmLeadership(long term) {
    return statusExchange.confirmTerm(term);
  }

  @Override
  public CompletableFuture<?> forkLogAfterLoss(long term) {
    // Every quorum has a node that knows of the loss, and its confirmation carries that report.
    return confirmLeadership(term)
        .thenCompose(
            unused -> {
              PeerReport report =
                  Objects.requireNonNull(supervisor.getReport(), "Raft has stopped");
              long forkTerm = getLog().getLineage().getLastForkTerm();
              if (report.lossTerm() == 0 || forkTerm > report.lossTerm() || forkTerm == term) {
                return NO_RESPONSE;
              }

              LOGGER.warn(
                  "A recovery may have lost writes; the log forks after position {}",
                  getLog().getLastPosition());
              return proposeCommand(
                  context
                      .log()
                      .encodeCommand(
                          ForkStore.STATE_NAME,
                          ForkStore.encodeCommand(term, System.currentTimeMillis())));
            });
  }

  @Override
  public void stepDown() {
    RaftNode node = supervisor.getNode();
    if (node != null) {
      node.stepDown();
    }
  }

  @Override
  public void startElection(long term) {
    RaftNode node = supervisor.getNode();
    if (node != null) {
      node.startElection(term);
    }
  }

  @Override
  public LocalMemberState getLocalState() {
    return statusExchange.getLocalState();
  }

  @Override
  public ShardMembers getMembers() {
    return statusExchange.getMembers();
  }

  @Override
  public void forceRecover() {
    RecoveryRule recovery = supervisor.getRecovery();
    if (recovery != null) {
      LOGGER.warn("Recovery is forced; writes that only a silent peer holds will be lost");
      recovery.force();
    }
  }

  @Override
  public CompletableFuture<byte[]> submitCommand(String stateName, byte[] command) {
    if (command.length > MAX_COMMAND_BYTES) {
      return CompletableFuture.failedFuture(
          TidemarkException.of(
              ErrorCode.REQUEST_TOO_LARGE,
              "the command's "
                  + command.length
                  + " bytes exceed the limit of "
                  + MAX_COMMAND_BYTES));
    }
    byte[] payload = context.log().encodeCommand(stateName, command);
    ConsensusState state = getState();
    if (state.leaderId() == null || state.isLeader()) {
      return proposeCommand(payload);
    }
    return context
        .transport()
        .sendRequest(state.leaderId(), MessageType.COMMAND, payload, FORWARD_TIMEOUT)
        .exceptionally(
            error -> {
              throw Proposal.createUnavailableError(String.valueOf(error.getMessage()));
            });
  }

  @Override
  public CompletableFuture<byte[]> submitCommandInTerm(
      String stateName, byte[] command, long term) {
    RaftNode node = supervisor.getNode();
    return node == null
        ? Consensus.super.submitCommandInTerm(stateName, command, term)
        : node.proposeCommand(context.log().encodeCommand(stateName, command), term);
  }

  @Override
  public boolean isEnabled(NodeCapability capability) {
    return context.capabilities().getEnabledNames().contains(capability.name());
  }

  @Override
  public void registerService(String serviceName, PeerService service) {
    services.getRegistry().registerService(serviceName, service);
  }

  @Override
  public CompletableFuture<byte[]> sendRequest(
      String peerId, String serviceName, byte[] request, Duration timeout) {
    return services.sendRequest(peerId, serviceName, request, timeout);
  }

  /** Returns the registered services, which observers call outside Raft. */
  public ServiceRegistry getServices() {
    return services.getRegistry();
  }

  /** Leaves the group. A leader first asks its most current follower to take over. */
  @Override
  public void close() {
    if (isClosed.getAndSet(true)) {
      return;
    }
    commitNotifier.stop();
    try {
      supervisor.stop();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      context.transport().close();
    }
  }

  private CompletableFuture<byte[]> handleMessage(String peerId, byte type, byte[] body) {
    return switch (type) {
      case MessageType.STATUS ->
          CompletableFuture.completedFuture(statusExchange.encodeLocalStatus());
      case MessageType.SERVICE_REQUEST -> services.handleRequest(peerId, body);
      case MessageType.COMMIT_NOTICE -> {
        commitNotifier.handleNotice(body);
        yield NO_RESPONSE;
      }
      case MessageType.QUORUM_LOSS_NOTICE -> {
        RaftNode node = supervisor.getNode();
        if (node != null) {
          node.handleQuorumLossNotice(body);
        }
        yield NO_RESPONSE;
      }
      case MessageType.COMMAND -> proposeCommand(body);
      default -> {
        RaftNode node = supervisor.getNode();
        yield node == null
            ? CompletableFuture.failedFuture(new IOException("Raft is not running: " + getState()))
            : node.handleRequest(type, body);
      }
    };
  }

  private CompletableFuture<byte[]> proposeCommand(byte[] payload) {
    if (!EntryCodec.isCommand(payload)) {
      throw new IllegalArgumentException("the forwarded payload is not a command");
    }
    RaftNode node = supervisor.getNode();
    return node != null && getState().isLeader()
        ? node.proposeCommand(payload)
        : CompletableFuture.failedFuture(Proposal.createUnavailableError("no leader is known"));
  }

  private void checkLeader() {
    RaftNode node = supervisor.getNode();
    if (node == null) {
      return;
    }
    ConsensusState state = getState();
    long nowNs = System.nanoTime();
    if (watchdog.hasLeaderExited(state, context.transport()::isRefusedBy, nowNs)) {
      boolean isCandidate = watchdog.isFirstCandidate();
      JraftThreads.getWorkers().execute(() -> node.suspectLeaderOf(state.term(), isCandidate));
    }
    long storedIndex = node.getStoredIndex();
    if (watchdog.isDiskStalled(storedIndex, context.log().getAppliedId().index(), nowNs)
        && state.isLeader()) {
      LOGGER.warn("Stepping down, because the disk has stalled after entry {}", storedIndex);
      node.stepDown();
    }
  }
}
