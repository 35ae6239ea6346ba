package io.tidemark.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.tidemark.server.security.Principal;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Random;
import java.util.stream.LongStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class FairSchedulerTest {
  private static final int MAX_TASK_NS = 5_000_000;

  private long timeNs;
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final FairScheduler scheduler = new FairScheduler(channel.eventLoop(), () -> timeNs);

  @Property(tries = 50, seed = "1")
  void keepsTheTimesOfBusyKeysWithinOneTask(@ForAll Random random) {
    long[] usedNs = new long[2 + random.nextInt(4)];
    long totalNsPerKey = 20L * MAX_TASK_NS;
    LongSummaryStatistics spreadsNs = new LongSummaryStatistics();
    for (int index = 0; index < usedNs.length; index++) {
      int keyIndex = index;
      Principal principal = new Principal("key" + index, List.of(), false);
      int taskNs = MAX_TASK_NS / (1 + random.nextInt(100));
      for (long queuedNs = 0; queuedNs < totalNsPerKey; queuedNs += taskNs) {
        scheduler.submitTask(
            principal,
            () -> {
              timeNs += taskNs;
              usedNs[keyIndex] += taskNs;
              LongSummaryStatistics times = LongStream.of(usedNs).summaryStatistics();
              spreadsNs.accept(times.getMax() - times.getMin());
            });
      }
    }

    runAllTasks();

    assertThat(LongStream.of(usedNs)).allMatch(durationNs -> durationNs >= totalNsPerKey);
    assertThat(spreadsNs.getMax()).isLessThanOrEqualTo(MAX_TASK_NS);
  }

  @Example
  void runsContinuationsBeforeQueuedTasks() {
    List<String> order = new ArrayList<>();
    scheduler.submitTask(null, () -> scheduler.submitContinuation(null, () -> order.add("first")));
    scheduler.submitTask(null, () -> order.add("second"));

    runAllTasks();

    assertThat(order).containsExactly("first", "second");
  }

  private void runAllTasks() {
    while (channel.hasPendingTasks()) {
      channel.runPendingTasks();
    }
  }
}
