package io.tidemark.server.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.security.Principal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReplaySchedulerTest {
  private final List<List<ReplayRead>> batches = new ArrayList<>();
  private final List<CompletableFuture<Void>> loads = new ArrayList<>();
  private final List<Long> unansweredIds = new ArrayList<>();
  private final ReplayScheduler scheduler =
      new ReplayScheduler(
          new ReplayLoader() {
            @Override
            public boolean tryPrepareRead(ReplayRead read) {
              return !read.isFrequent;
            }

            @Override
            public CompletableFuture<?> loadBatch(List<ReplayRead> reads) {
              batches.add(reads);
              loads.add(new CompletableFuture<>());
              return loads.get(loads.size() - 1);
            }
          },
          2);

  @Test
  void boundsItsBatchesAndServesALateApiKeyInTheNextOne() {
    for (long id = 1; id <= 5_000; id++) {
      submitRead(TestShard.PRINCIPAL, id);
    }
    submitRead(new Principal("late", List.of("*"), false), 9_999);
    assertThat(batches).hasSize(2);

    loads.get(0).complete(null);

    assertThat(batches).hasSize(3);
    assertThat(batches.get(2))
        .hasSize(ReplayScheduler.MAX_BATCH_KEYS)
        .anyMatch(read -> read.position == 9_999);
  }

  @Test
  void failedLoadLeavesItsReadsToQueriesAndSkipsCancelledOnes() {
    submitRead(TestShard.PRINCIPAL, 1);
    submitRead(TestShard.PRINCIPAL, 2);
    submitRead(TestShard.PRINCIPAL, 3).cancel();
    submitRead(TestShard.PRINCIPAL, 4);

    loads.get(0).completeExceptionally(new IllegalStateException("the load failed"));

    assertThat(unansweredIds).containsExactly(1L);
    assertThat(batches.get(2)).extracting(read -> read.position).containsExactly(4L);
  }

  @Test
  void thirdEqualMissIsFrequent() {
    assertThat(submitRead(TestShard.PRINCIPAL, 1)).isNotNull();
    assertThat(submitRead(TestShard.PRINCIPAL, 1)).isNotNull();
    assertThat(submitRead(TestShard.PRINCIPAL, 1)).isNull();
    assertThat(submitRead(TestShard.PRINCIPAL, 2)).isNotNull();
  }

  private QueryScheduler.Registration submitRead(Principal principal, long id) {
    return scheduler.trySubmitRead(
        principal,
        TestShard.createRequests(TestShard.createKeys(id)),
        id,
        (rows, error) -> {
          if (rows == null && error == null) {
            unansweredIds.add(id);
          }
        });
  }
}
