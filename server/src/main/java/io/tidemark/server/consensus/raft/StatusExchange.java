package io.tidemark.server.consensus.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.NodeRole;
import io.tidemark.server.consensus.PeerStatus;
import io.tidemark.server.consensus.recovery.PeerReport;
import io.tidemark.server.consensus.recovery.RecoveryRule;
import io.tidemark.server.log.store.EntryId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Polls the peers for their roles and their recovery reports, which also keeps the connections
 * alive. Thread-safe.
 */
final class StatusExchange {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(2);

  private record LocalStatus(NodeRole role, boolean hasBase) {}

  private record ReceivedStatus(long visiblePosition, boolean hasBase, NodeRole role, long timeNs) {
    PeerStatus toPeerStatus(String peerId) {
      long ageMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - timeNs);
      return new PeerStatus(peerId, role, hasBase, visiblePosition, ageMillis);
    }
  }

  private final RaftContext context;
  private final RaftSupervisor supervisor;
  private final Map<String, ReceivedStatus> statusesByPeer = new ConcurrentSkipListMap<>();
  private volatile LocalStatus localStatus = new LocalStatus(NodeRole.RECOVERING, false);

  StatusExchange(RaftContext context, RaftSupervisor supervisor) {
    this.context = context;
    this.supervisor = supervisor;
  }

  void start() {
    context
        .transport()
        .scheduleTask(() -> context.config().peerIds().forEach(this::pollPeer), POLL_INTERVAL);
  }

  void setLocalStatus(NodeRole role, boolean hasBase) {
    localStatus = new LocalStatus(role, hasBase);
  }

  List<PeerStatus> getPeers() {
    return statusesByPeer.entrySet().stream()
        .map(entry -> entry.getValue().toPeerStatus(entry.getKey()))
        .toList();
  }

  byte[] encodeLocalStatus() {
    LocalStatus status = localStatus;
    PeerReport report = supervisor.getReport();
    ByteBuf output = Unpooled.buffer().writeBoolean(report != null);
    if (report != null) {
      output.writeLong(report.term());
      output.writeLong(report.lastId().term()).writeLong(report.lastId().index());
    }
    output.writeLong(context.watermarks().visible().get());

    output.writeBoolean(status.hasBase()).writeCharSequence(status.role().name(), UTF_8);
    return ByteBufUtil.getBytes(output);
  }

  private void pollPeer(String peerId) {
    RecoveryRule recovery = supervisor.getRecovery();
    long round = recovery == null ? 0 : recovery.getRound();
    context
        .transport()
        .sendRequest(peerId, MessageType.STATUS, new byte[0], POLL_TIMEOUT)
        .thenAccept(
            body -> {
              ByteBuf input = Unpooled.wrappedBuffer(body);
              PeerReport report = decodeReport(input);
              statusesByPeer.put(peerId, decodeStatus(input));
              if (recovery != null && report != null) {
                recovery.recordReport(round, peerId, report);
              }
            });
  }

  private static @Nullable PeerReport decodeReport(ByteBuf input) {
    return input.readBoolean()
        ? new PeerReport(input.readLong(), new EntryId(input.readLong(), input.readLong()))
        : null;
  }

  private static ReceivedStatus decodeStatus(ByteBuf input) {
    return new ReceivedStatus(
        input.readLong(),
        input.readBoolean(),
        NodeRole.valueOf(input.toString(UTF_8)),
        System.nanoTime());
  }
}
