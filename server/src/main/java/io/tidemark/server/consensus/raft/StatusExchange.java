package io.tidemark.server.consensus.raft;

import io.tidemark.server.consensus.LocalMemberState;
import io.tidemark.server.consensus.PeerStatus;
import io.tidemark.server.consensus.ShardMembers;
import io.tidemark.server.consensus.recovery.PeerReport;
import io.tidemark.server.consensus.recovery.RecoveryRule;
import io.tidemark.server.security.NodeTls;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Polls the peers for their roles, capabilities and recovery reports, which also keeps the
 * connections alive. Thread-safe.
 */
final class StatusExchange {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(2);

  private record ReceivedStatus(StatusResponse response, long requestTimeNs, long timeNs) {
    PeerStatus toPeerStatus(String peerId) {
      long ageMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - timeNs);
      return new PeerStatus(
          peerId,
          response.state(),
          response.durablePosition(),
          response.visiblePosition(),
          ageMillis,
          TimeUnit.NANOSECONDS.toMicros(timeNs - requestTimeNs));
    }
  }

  private final RaftContext context;
  private final RaftSupervisor supervisor;
  private final NodeTls tls;
  private final Map<String, ReceivedStatus> statusesByPeer = new ConcurrentSkipListMap<>();
  private final LocalMemberState localState = new LocalMemberState();

  StatusExchange(RaftContext context, RaftSupervisor supervisor, NodeTls tls) {
    this.context = context;
    this.supervisor = supervisor;
    this.tls = tls;
  }

  void start() {
    context
        .transport()
        .scheduleTask(() -> context.config().peerIds().forEach(this::pollPeer), POLL_INTERVAL);
  }

  LocalMemberState getLocalState() {
    return localState;
  }

  ShardMembers getMembers() {
    return new ShardMembers(
        statusesByPeer.entrySet().stream()
            .map(entry -> entry.getValue().toPeerStatus(entry.getKey()))
            .toList());
  }

  /**
   * Polls the peers now, and completes once one of them and this node are still in {@code term}.
   */
  CompletableFuture<Void> confirmTerm(long term) {
    var result = new CompletableFuture<Void>();
    Consumer<@Nullable PeerReport> confirm =
        report -> {
          if (isInTerm(report, term) && isInTerm(supervisor.getReport(), term)) {
            result.complete(null);
          }
        };
    CompletableFuture.allOf(
            context.config().peerIds().stream()
                .map(peerId -> pollPeer(peerId).thenAccept(confirm))
                .toArray(CompletableFuture[]::new))
        .whenComplete(
            (unused, error) ->
                result.completeExceptionally(
                    Proposal.createUnavailableError("no quorum confirmed term " + term)));
    return result;
  }

  private static boolean isInTerm(@Nullable PeerReport report, long term) {
    return report != null && !report.isRecovering() && report.term() == term;
  }

  byte[] encodeLocalStatus() {
    // Read before the state, which is thus at least as new as this position.
    long visiblePosition = context.watermarks().visible().get();
    PeerReport report = supervisor.getReport();
    return new StatusResponse(
            localState.getState(),
            context.watermarks().durable().get(),
            visiblePosition,
            report,
            report == null ? 0 : context.log().getGenesisId(),
            tls.getPeerGenerations(),
            CapabilityNegotiator.SUPPORTED_NAMES,
            context.capabilities().getEnabledNames())
        .toByteArray();
  }

  private CompletableFuture<@Nullable PeerReport> pollPeer(String peerId) {
    RecoveryRule recovery = supervisor.getRecovery();
    long round = recovery == null ? 0 : recovery.getRound();
    long requestTimeNs = System.nanoTime();
    return context
        .transport()
        .sendRequest(
            peerId, MessageType.STATUS, new byte[] {StatusResponse.FORMAT_VERSION}, POLL_TIMEOUT)
        .<@Nullable PeerReport>thenApply(
            body -> {
              StatusResponse response = StatusResponse.fromByteArray(body);
              statusesByPeer.put(
                  peerId, new ReceivedStatus(response, requestTimeNs, System.nanoTime()));
              context
                  .capabilities()
                  .recordPeer(
                      peerId, response.supportedCapabilities(), response.enabledCapabilities());
              if (hasOtherGenesis(response)) {
                if (recovery != null && isGenesisOfAllPeers(response.genesisId())) {
                  context
                      .tracker()
                      .setDiverged("the log belongs to another history than both peers' logs");
                }
                return null;
              }
              fenceReplacedPeers(response.generationsByPeer());
              PeerReport report = response.report();
              if (report != null) {
                supervisor.raiseLossTerm(report.lossTerm());
              }
              if (recovery != null && report != null) {
                recovery.recordReport(round, peerId, report);
              }
              return report;
            });
  }

  /**
   * This node's configuration can be as old as its disk. A recovery needs two rounds of reports, so
   * it cannot complete with a machine that the other peer knows to be replaced.
   */
  private void fenceReplacedPeers(Map<String, Integer> generationsByPeer) {
    for (String peerId : context.config().peerIds()) {
      Integer generation = generationsByPeer.get(peerId);
      if (generation != null) {
        tls.setMinGeneration(peerId, generation);
      }
    }
  }

  /** The terms and entries of such a peer say nothing about this node's log. */
  private boolean hasOtherGenesis(StatusResponse response) {
    long localId = context.log().getGenesisId();
    return localId != 0 && response.genesisId() != 0 && response.genesisId() != localId;
  }

  private boolean isGenesisOfAllPeers(long genesisId) {
    return statusesByPeer.values().stream()
            .filter(status -> status.response().genesisId() == genesisId)
            .count()
        == context.config().peerIds().size();
  }
}
