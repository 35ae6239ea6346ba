package io.tidemark.server.consensus.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.mysql.control.MysqlVersion;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.json.Json;
import io.tidemark.server.consensus.Demotion;
import io.tidemark.server.consensus.ForcedSwitchover;
import io.tidemark.server.consensus.HandoverStatus;
import io.tidemark.server.consensus.LocalMemberState;
import io.tidemark.server.consensus.MachineHealth;
import io.tidemark.server.consensus.recovery.PeerReport;
import io.tidemark.server.log.store.EntryId;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StatusResponseTest {
  /** The attributes as commit e2265c8d writes and reads them. */
  private static final Map<String, String> RELEASED_ATTRIBUTES =
      Map.ofEntries(
          Map.entry("usable_data", "true"),
          Map.entry("mysql_version", "8.4.2"),
          Map.entry("history", "-7"),
          Map.entry("accepted_loss_position", "12"),
          Map.entry("quarantine_rank", "3"),
          Map.entry("may_lack_changes", "true"),
          Map.entry("clone_due", "true"),
          Map.entry("accepts_loss", "true"),
          Map.entry("forced_switchover_target", "b"),
          Map.entry("forced_switchover_tables", "`shop`.`orders`"),
          Map.entry("demotion", "4:MySQL failed: timeout"),
          Map.entry("recovering", "true"),
          Map.entry("loss_term", "2"),
          Map.entry("genesis_id", "9"),
          Map.entry("generation.b", "6"));

  @Test
  void readsAndWritesTheReleasedFormat() {
    var state = new LocalMemberState();
    state.setRole(NodeRole.REPLICA, true);
    state.setUsableData(true);
    state.setMysqlVersion(new MysqlVersion(8, 4, 2));
    state.setHistoryId(-7);
    state.setAcceptedLossPosition(12);
    state.setQuarantine(3, true);
    state.setCloneDue(true);
    state.setLossAccepted(true);
    state.setForcedSwitchover(new ForcedSwitchover("b", Set.of("`shop`.`orders`")));
    state.setDemotion(new Demotion(4, "MySQL failed: timeout"));
    var response =
        new StatusResponse(
            state.getState(),
            50,
            50,
            new PeerReport(5, new EntryId(4, 70), true, 2),
            9,
            Map.of("b", 6),
            Set.of("FORKS"),
            Set.of());
    byte[] releasedFields =
        ByteBufUtil.getBytes(
            Unpooled.buffer()
                .writeBoolean(true)
                .writeLong(5)
                .writeLong(4)
                .writeLong(70)
                .writeLong(50)
                .writeBoolean(true)
                .writeBytes("REPLICA".getBytes(UTF_8)));
    byte[] releasedJson =
        Json.toBytes(
            Map.of(
                "supported",
                List.of("FORKS"),
                "enabled",
                List.of(),
                "attributes",
                RELEASED_ATTRIBUTES));
    ByteBuf releasedBody =
        Unpooled.buffer()
            .writeByte(2)
            .writeInt(releasedJson.length)
            .writeBytes(releasedJson)
            .writeBytes(releasedFields);

    assertThat(StatusResponse.fromByteArray(ByteBufUtil.getBytes(releasedBody)))
        .isEqualTo(response);

    ByteBuf body = Unpooled.wrappedBuffer(response.toByteArray());
    assertThat(body.readByte()).isEqualTo((byte) 2);
    byte[] json = ByteBufUtil.getBytes(body.readSlice(body.readInt()));
    assertThat(Json.fromBytes(json, NodeDescription.class).attributes())
        .isEqualTo(RELEASED_ATTRIBUTES);
    assertThat(ByteBufUtil.getBytes(body)).isEqualTo(releasedFields);
  }

  @Test
  void preservesHealthAndHandovers() {
    var state = new LocalMemberState();
    state.setHealth(new MachineHealth(0.25, 0.5, 0.125, 300, 20_000));
    state.setHandover(new HandoverStatus(4, List.of(new HandoverStatus.Handover("a", 3, 1000))));
    var response =
        new StatusResponse(state.getState(), 9, 7, null, 0, Map.of(), Set.of(), Set.of());

    assertThat(StatusResponse.fromByteArray(response.toByteArray())).isEqualTo(response);
  }

  @Test
  void preservesTheStateOfAStartingNode() {
    var response =
        new StatusResponse(
            new LocalMemberState().getState(), 0, -1, null, 0, Map.of(), Set.of(), Set.of());

    assertThat(StatusResponse.fromByteArray(response.toByteArray())).isEqualTo(response);
  }
}
