package io.tidemark.server.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.server.consensus.ConsensusSettings;
import io.tidemark.server.consensus.PeerService;
import io.tidemark.server.consensus.raft.TestRaftGroup.Member;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class PeerServicesIT {
  @Test
  void emptyDiskLearnsCapabilitiesWhileOnePeerIsDown(@TempDir Path directory) throws Exception {
    try (var group = new TestRaftGroup(directory, ConsensusSettings.DEFAULTS)) {
      Member first = group.members.get(0);
      Member second = group.members.get(1);
      first.start();
      second.start();
      second.getConsensus().getLocalState().setHistoryId(7);
      group.waitUntil(
          () ->
              first.getConsensus().getMembers().peers().stream()
                  .anyMatch(peer -> peer.state().historyId() == 7));
      assertThat(isEnabled(first)).isFalse();

      group.members.get(2).start();
      group.waitUntil(() -> isEnabled(first));
      group.members.forEach(Member::stop);
      first.start();
      assertThat(isEnabled(first)).isTrue();
      second.deleteLog();
      second.start();
      group.waitUntil(() -> isEnabled(second));
    }
  }

  @Test
  void routesRequestsByServiceName(@TempDir Path directory) throws Exception {
    try (var group = new TestRaftGroup(directory, ConsensusSettings.DEFAULTS)) {
      group.startAll();
      group
          .members
          .get(1)
          .getConsensus()
          .registerService(
              "double",
              (peerId, request) ->
                  CompletableFuture.completedFuture(Arrays.copyOf(request, 2 * request.length)));
      group.waitUntil(
          () -> sendRequest(group, "double", 1).handle((body, error) -> error == null).get());

      int limit = PeerService.MAX_MESSAGE_BYTES;
      assertThat(sendRequest(group, "double", limit / 2).get()).hasSize(limit);
      assertThatThrownBy(sendRequest(group, "double", limit / 2 + 1)::get)
          .hasMessageContaining("exceed the limit");
      assertThatThrownBy(sendRequest(group, "missing", 1)::get)
          .hasMessageContaining("missing is not registered");
    }
  }

  private static boolean isEnabled(Member member) {
    return Files.exists(member.config.logDirectory().resolve("capabilities"));
  }

  private static CompletableFuture<byte[]> sendRequest(
      TestRaftGroup group, String serviceName, int sizeBytes) {
    String peerId = group.members.get(1).config.nodeId();
    return group
        .members
        .get(0)
        .getConsensus()
        .sendRequest(peerId, serviceName, new byte[sizeBytes], Duration.ofSeconds(30));
  }
}
