package io.tidemark.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.GroupStatus;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.json.Json;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class GroupAdminTest {
  private final CompletableFuture<List<GroupStatus>> accepted =
      CompletableFuture.completedFuture(List.of());
  private final CompletableFuture<List<GroupStatus>> expired =
      CompletableFuture.failedFuture(TidemarkException.of(ErrorCode.POSITION_EXPIRED, "expired"));

  @Test
  void heartbeatListsAFailedShardBesideTheOthers() {
    GroupAdmin.Report report = GroupAdmin.mergeResults(Map.of(0, accepted, 1, expired), true);

    assertThat(Json.toBytes(report))
        .asString(UTF_8)
        .contains("\"failed_shards\":[{\"shard\":1,\"code\":\"POSITION_EXPIRED\"");
  }

  @Test
  void otherRequestsAndAHeartbeatWithoutAnyShardFail() {
    assertThatThrownBy(() -> GroupAdmin.mergeResults(Map.of(0, accepted, 1, expired), false))
        .hasRootCauseMessage("expired");
    assertThatThrownBy(() -> GroupAdmin.mergeResults(Map.of(0, expired, 1, expired), true))
        .hasRootCauseMessage("expired");
  }
}
