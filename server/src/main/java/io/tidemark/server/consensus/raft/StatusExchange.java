package io.tidemark.server.consensus.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.json.Json;
import io.tidemark.server.consensus.Capability;
import io.tidemark.server.consensus.PeerStatus;
import io.tidemark.server.consensus.recovery.PeerReport;
import io.tidemark.server.consensus.recovery.RecoveryRule;
import io.tidemark.server.log.store.EntryId;
import io.tidemark.server.security.NodeTls;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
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

  /**
   * A request of format 1 is empty, and its server ignores any body. Its response begins with 0 or
   * 1. Format 2 prefixes both with this byte, and the response also with a {@link NodeDescription}.
   */
  private static final byte FORMAT_VERSION = 2;

  private static final String RECOVERING_ATTRIBUTE = "recovering";
  private static final String LOSS_TERM_ATTRIBUTE = "loss_term";
  private static final String GENESIS_ID_ATTRIBUTE = "genesis_id";

  /** Followed by a peer's id. The value is its generation in the sender's configuration. */
  private static final String GENERATION_ATTRIBUTE_PREFIX = "generation.";

  private record LocalStatus(NodeRole role, boolean canRecoverLocally, boolean isStarting) {}

  private record ReceivedStatus(
      long visiblePosition,
      boolean canRecoverLocally,
      NodeRole role,
      Map<String, String> attributes,
      long timeNs) {
    long getGenesisId() {
      return Long.parseLong(attributes.getOrDefault(GENESIS_ID_ATTRIBUTE, "0"));
    }

    PeerStatus toPeerStatus(String peerId) {
      long ageMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - timeNs);
      return new PeerStatus(
          peerId, role, canRecoverLocally, visiblePosition, ageMillis, attributes);
    }
  }

  private final RaftContext context;
  private final RaftSupervisor supervisor;
  private final NodeTls tls;
  private final Map<String, ReceivedStatus> statusesByPeer = new ConcurrentSkipListMap<>();
  private final Map<String, String> localAttributes = new ConcurrentHashMap<>();
  private volatile LocalStatus localStatus =
      new LocalStatus(NodeRole.RECOVERING, /* canRecoverLocally= */ false, /* isStarting= */ true);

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

  void setLocalStatus(NodeRole role, boolean canRecoverLocally) {
    localStatus = new LocalStatus(role, canRecoverLocally, /* isStarting= */ false);
  }

  void setLocalAttribute(String name, String value) {
    localAttributes.put(name, value);
  }

  List<PeerStatus> getPeers() {
    return statusesByPeer.entrySet().stream()
        .map(entry -> entry.getValue().toPeerStatus(entry.getKey()))
        .toList();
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

  byte[] encodeLocalStatus(byte[] request) {
    LocalStatus status = localStatus;
    // Read before the attributes, which are thus at least as new as this position.
    long visiblePosition = context.watermarks().visible().get();
    PeerReport report = supervisor.getReport();
    ByteBuf output = Unpooled.buffer();
    if (request.length > 0) {
      Map<String, String> attributes = new HashMap<>(localAttributes);
      tls.getPeerGenerations()
          .forEach(
              (peerId, generation) ->
                  attributes.put(GENERATION_ATTRIBUTE_PREFIX + peerId, generation.toString()));
      if (status.isStarting()) {
        attributes.put(PeerStatus.STARTING_ATTRIBUTE, "true");
      }
      if (report != null) {
        attributes.put(RECOVERING_ATTRIBUTE, Boolean.toString(report.isRecovering()));
        attributes.put(LOSS_TERM_ATTRIBUTE, Long.toString(report.lossTerm()));
        attributes.put(GENESIS_ID_ATTRIBUTE, Long.toString(context.log().getGenesisId()));
      }
      byte[] description =
          Json.toBytes(
              new NodeDescription(
                  CapabilityNegotiator.SUPPORTED_NAMES,
                  context.capabilities().getEnabledNames(),
                  attributes));
      output.writeByte(FORMAT_VERSION).writeInt(description.length).writeBytes(description);
    }
    output.writeBoolean(report != null);
    if (report != null) {
      output.writeLong(report.term());
      output.writeLong(report.lastId().term()).writeLong(report.lastId().index());
    }
    output.writeLong(visiblePosition);

    output.writeBoolean(status.canRecoverLocally()).writeCharSequence(status.role().name(), UTF_8);
    return ByteBufUtil.getBytes(output);
  }

  private CompletableFuture<@Nullable PeerReport> pollPeer(String peerId) {
    RecoveryRule recovery = supervisor.getRecovery();
    long round = recovery == null ? 0 : recovery.getRound();
    return context
        .transport()
        .sendRequest(peerId, MessageType.STATUS, new byte[] {FORMAT_VERSION}, POLL_TIMEOUT)
        .<@Nullable PeerReport>thenApply(
            body -> {
              ByteBuf input = Unpooled.wrappedBuffer(body);
              NodeDescription description = decodeDescription(input);
              PeerReport report = decodeReport(input, description.attributes());
              ReceivedStatus status = decodeStatus(input, description.attributes());
              statusesByPeer.put(peerId, status);
              context.capabilities().recordDescription(peerId, description);
              if (description.supported().contains(Capability.PEER_SERVICES.name())) {
                context.transport().openServiceLink(peerId);
              }
              if (hasOtherGenesis(status)) {
                if (recovery != null && isGenesisOfAllPeers(status.getGenesisId())) {
                  context
                      .tracker()
                      .setDiverged("the log belongs to another history than both peers' logs");
                }
                return null;
              }
              fenceReplacedPeers(description.attributes());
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
  private void fenceReplacedPeers(Map<String, String> attributes) {
    for (String peerId : context.config().peerIds()) {
      String generation = attributes.get(GENERATION_ATTRIBUTE_PREFIX + peerId);
      if (generation != null) {
        tls.setMinGeneration(peerId, Integer.parseInt(generation));
      }
    }
  }

  /** The terms and entries of such a peer say nothing about this node's log. */
  private boolean hasOtherGenesis(ReceivedStatus status) {
    long localId = context.log().getGenesisId();
    return localId != 0 && status.getGenesisId() != 0 && status.getGenesisId() != localId;
  }

  private boolean isGenesisOfAllPeers(long genesisId) {
    return statusesByPeer.values().stream()
            .filter(status -> status.getGenesisId() == genesisId)
            .count()
        == context.config().peerIds().size();
  }

  private static NodeDescription decodeDescription(ByteBuf input) {
    if (input.getByte(0) != FORMAT_VERSION) {
      return NodeDescription.EMPTY;
    }
    int length = input.skipBytes(1).readInt();
    return Json.fromBytes(ByteBufUtil.getBytes(input.readSlice(length)), NodeDescription.class);
  }

  private static @Nullable PeerReport decodeReport(ByteBuf input, Map<String, String> attributes) {
    return input.readBoolean()
        ? new PeerReport(
            input.readLong(),
            new EntryId(input.readLong(), input.readLong()),
            Boolean.parseBoolean(attributes.get(RECOVERING_ATTRIBUTE)),
            Long.parseLong(attributes.getOrDefault(LOSS_TERM_ATTRIBUTE, "0")))
        : null;
  }

  private static ReceivedStatus decodeStatus(ByteBuf input, Map<String, String> attributes) {
    return new ReceivedStatus(
        input.readLong(),
        input.readBoolean(),
        NodeRole.valueOf(input.toString(UTF_8)),
        attributes,
        System.nanoTime());
  }
}
