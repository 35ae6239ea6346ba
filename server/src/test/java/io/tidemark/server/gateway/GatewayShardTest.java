package io.tidemark.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.TransactionInfo;
import io.tidemark.server.read.TestShard;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class GatewayShardTest {
  private final ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor();
  private final Queue<Runnable> cacheUpdates = new ArrayDeque<>();
  private final GatewayShard shard =
      new GatewayShard(
          0,
          /* upstream= */ null,
          /* relays= */ null,
          new RecentEvents(1 << 20, null),
          TestShard.createSettings(1 << 20, 1 << 20, 100),
          scheduler,
          cacheUpdates::add,
          /* streamMetrics= */ null,
          new SimpleMeterRegistry());

  @AfterEach
  void stopScheduler() {
    scheduler.shutdownNow();
  }

  @Test
  void reportsReceivedDdlUntilTheCacheHasAppliedIt() {
    shard.applyBatch(new EventBatch(List.of(), Token.endOf(1, 0, 4), null));
    cacheUpdates.remove().run();

    shard.applyBatch(new EventBatch(List.of(createTruncation(5)), Token.endOf(1, 0, 6), null));
    assertThat(shard.getLastDdlPosition()).isEqualTo(5);

    cacheUpdates.remove().run();
    assertThat(shard.getLastDdlPosition()).isZero();
  }

  private static ChangeEvent createTruncation(long position) {
    return new ChangeEvent(
        new Token(1, 0, position, 0),
        Operation.TRUNCATE,
        TestShard.TABLE,
        null,
        null,
        null,
        null,
        "TRUNCATE orders",
        new TransactionInfo("", 0, 1));
  }
}
