package io.tidemark.server.consensus.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.mysql.control.MysqlVersion;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.json.Json;
import io.tidemark.server.consensus.Demotion;
import io.tidemark.server.consensus.ForcedSwitchover;
import io.tidemark.server.consensus.MemberState;
import io.tidemark.server.consensus.recovery.PeerReport;
import io.tidemark.server.log.store.EntryId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A node's response to a status poll, and its encoding. New fields go into the {@link
 * NodeDescription}. Immutable.
 *
 * @param report null while the node's Raft storage has failed
 * @param genesisId the first history of its log, or 0
 * @param generationsByPeer the generations in its configuration
 */
record StatusResponse(
    MemberState state,
    long durablePosition,
    long visiblePosition,
    @Nullable PeerReport report,
    long genesisId,
    Map<String, Integer> generationsByPeer,
    Set<String> supportedCapabilities,
    Set<String> enabledCapabilities) {
  /** The body of a request, and the first byte of a response. */
  static final byte FORMAT_VERSION = 2;

  private static final String STARTING = "starting";
  private static final String USABLE_DATA = "usable_data";
  private static final String MYSQL_VERSION = "mysql_version";
  private static final String TIME_ZONE_CHECKSUM = "time_zone_checksum";
  private static final String HISTORY = "history";
  private static final String ACCEPTED_LOSS_POSITION = "accepted_loss_position";
  private static final String QUARANTINE_RANK = "quarantine_rank";
  private static final String MAY_LACK_CHANGES = "may_lack_changes";
  private static final String CLONE_DUE = "clone_due";
  private static final String OVERLOADED = "overloaded";
  private static final String ACCEPTS_LOSS = "accepts_loss";
  private static final String FORCED_TARGET = "forced_switchover_target";
  private static final String FORCED_TABLES = "forced_switchover_tables";
  private static final String DEMOTION = "demotion";
  private static final String RECOVERING = "recovering";
  private static final String LOSS_TERM = "loss_term";
  private static final String GENESIS_ID = "genesis_id";
  private static final String GENERATION_PREFIX = "generation.";

  /** No identifier contains this character. */
  private static final String TABLE_SEPARATOR = "\0";

  byte[] toByteArray() {
    byte[] description =
        Json.toBytes(
            new NodeDescription(
                supportedCapabilities,
                enabledCapabilities,
                encodeAttributes(),
                durablePosition,
                state.health(),
                state.handover(),
                state.placement()));
    ByteBuf output = Unpooled.buffer();
    output.writeByte(FORMAT_VERSION).writeInt(description.length).writeBytes(description);
    output.writeBoolean(report != null);
    if (report != null) {
      output.writeLong(report.term());
      output.writeLong(report.lastId().term()).writeLong(report.lastId().index());
    }
    output.writeLong(visiblePosition);
    output.writeBoolean(state.canRecoverLocally()).writeCharSequence(state.role().name(), UTF_8);
    return ByteBufUtil.getBytes(output);
  }

  static StatusResponse fromByteArray(byte[] body) {
    ByteBuf input = Unpooled.wrappedBuffer(body);
    int length = input.skipBytes(1).readInt();
    NodeDescription description =
        Json.fromBytes(ByteBufUtil.getBytes(input.readSlice(length)), NodeDescription.class);
    Map<String, String> attributes = description.attributes();
    PeerReport report =
        input.readBoolean()
            ? new PeerReport(
                input.readLong(),
                new EntryId(input.readLong(), input.readLong()),
                getBoolean(attributes, RECOVERING),
                getLong(attributes, LOSS_TERM))
            : null;
    long visiblePosition = input.readLong();
    boolean canRecoverLocally = input.readBoolean();
    return new StatusResponse(
        decodeState(NodeRole.valueOf(input.toString(UTF_8)), canRecoverLocally, description),
        Objects.requireNonNullElse(description.durablePosition(), visiblePosition),
        visiblePosition,
        report,
        getLong(attributes, GENESIS_ID),
        decodeGenerations(attributes),
        description.supported(),
        description.enabled());
  }

  private Map<String, String> encodeAttributes() {
    Map<String, String> attributes = new HashMap<>();
    BiConsumer<String, @Nullable Object> writer =
        (name, value) -> {
          if (value != null) {
            attributes.put(name, value.toString());
          }
        };
    writer.accept(STARTING, state.isStarting() ? "true" : null);
    writer.accept(USABLE_DATA, state.hasUsableData());
    writer.accept(MYSQL_VERSION, state.mysqlVersion());
    writer.accept(
        TIME_ZONE_CHECKSUM, state.timeZoneChecksum() == 0 ? null : state.timeZoneChecksum());
    writer.accept(HISTORY, state.historyId() == 0 ? null : state.historyId());
    writer.accept(ACCEPTED_LOSS_POSITION, state.acceptedLossPosition());
    writer.accept(QUARANTINE_RANK, state.quarantineRank());
    writer.accept(MAY_LACK_CHANGES, state.mayLackChanges());
    writer.accept(CLONE_DUE, state.isCloneDue());
    writer.accept(OVERLOADED, state.isOverloaded() ? "true" : null);
    writer.accept(ACCEPTS_LOSS, state.acceptsLoss());
    ForcedSwitchover switchover = state.forcedSwitchover();
    if (switchover != null) {
      writer.accept(FORCED_TARGET, switchover.targetId());
      writer.accept(FORCED_TABLES, String.join(TABLE_SEPARATOR, switchover.tableNames()));
    }
    Demotion demotion = state.demotion();
    writer.accept(DEMOTION, demotion == null ? null : demotion.term() + ":" + demotion.reason());
    if (report != null) {
      writer.accept(RECOVERING, report.isRecovering());
      writer.accept(LOSS_TERM, report.lossTerm());
      writer.accept(GENESIS_ID, genesisId);
    }
    generationsByPeer.forEach(
        (peerId, generation) -> writer.accept(GENERATION_PREFIX + peerId, generation));
    return attributes;
  }

  private static MemberState decodeState(
      NodeRole role, boolean canRecoverLocally, NodeDescription description) {
    Map<String, String> attributes = description.attributes();
    String version = attributes.get(MYSQL_VERSION);
    String demotion = attributes.get(DEMOTION);
    return new MemberState(
        role,
        attributes.containsKey(STARTING),
        canRecoverLocally,
        getBoolean(attributes, USABLE_DATA),
        version == null ? null : MysqlVersion.parse(version),
        getLong(attributes, TIME_ZONE_CHECKSUM),
        getLong(attributes, HISTORY),
        getLong(attributes, ACCEPTED_LOSS_POSITION),
        Math.toIntExact(getLong(attributes, QUARANTINE_RANK)),
        getBoolean(attributes, MAY_LACK_CHANGES),
        getBoolean(attributes, CLONE_DUE),
        getBoolean(attributes, OVERLOADED),
        getBoolean(attributes, ACCEPTS_LOSS),
        decodeForcedSwitchover(attributes),
        demotion == null ? null : decodeDemotion(demotion),
        description.health(),
        description.handover(),
        description.placement());
  }

  private static @Nullable ForcedSwitchover decodeForcedSwitchover(Map<String, String> attributes) {
    String targetId = attributes.getOrDefault(FORCED_TARGET, "");
    String[] tableNames = attributes.getOrDefault(FORCED_TABLES, "").split(TABLE_SEPARATOR, -1);
    return targetId.isEmpty()
        ? null
        : new ForcedSwitchover(targetId, Set.copyOf(List.of(tableNames)));
  }

  private static Demotion decodeDemotion(String value) {
    String[] fields = value.split(":", 2);
    return new Demotion(Long.parseLong(fields[0]), fields[1]);
  }

  private static Map<String, Integer> decodeGenerations(Map<String, String> attributes) {
    return attributes.entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(GENERATION_PREFIX))
        .collect(
            Collectors.toMap(
                entry -> entry.getKey().substring(GENERATION_PREFIX.length()),
                entry -> Integer.parseInt(entry.getValue())));
  }

  private static boolean getBoolean(Map<String, String> attributes, String name) {
    return Boolean.parseBoolean(attributes.get(name));
  }

  private static long getLong(Map<String, String> attributes, String name) {
    return Long.parseLong(attributes.getOrDefault(name, "0"));
  }
}
