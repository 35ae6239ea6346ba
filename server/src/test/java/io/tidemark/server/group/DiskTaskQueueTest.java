package io.tidemark.server.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.server.security.Principal;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DiskTaskQueueTest {
  @Test
  void acceptsAnotherKeyAfterItRefusesAGreedyKey() {
    Principal greedy = new Principal("greedy", List.of(), false);
    CompletableFuture<String> diskRead = new CompletableFuture<>();
    try (DiskTaskQueue queue = new DiskTaskQueue()) {
      for (int count = 0; count < DiskTaskQueue.MAX_TASK_COUNT / 2; count++) {
        queue.submitTask(greedy, diskRead::join);
      }
      assertThatThrownBy(() -> queue.submitTask(greedy, diskRead::join))
          .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);

      var result = queue.submitTask(new Principal("other", List.of(), false), diskRead::join);
      diskRead.complete("done");

      assertThat(result.join()).isEqualTo("done");
      assertThat(queue.submitTask(greedy, diskRead::join).join()).isEqualTo("done");
    }
  }
}
