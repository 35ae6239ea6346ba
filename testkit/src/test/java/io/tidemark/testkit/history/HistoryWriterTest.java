package io.tidemark.testkit.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.history.HistoryRecord.GroupEvent;
import io.tidemark.testkit.load.Tasks;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryWriterTest {
  private static final int THREAD_COUNT = 8;
  private static final int RECORDS_PER_THREAD = 5000;

  @Test
  void keepsEveryRecordOfConcurrentThreadsInOrder(@TempDir Path directory) throws Exception {
    Path file = directory.resolve("history.ndjson");
    try (HistoryWriter writer = new HistoryWriter(file)) {
      Tasks.runInParallel(
          IntStream.range(0, THREAD_COUNT).boxed().toList(),
          shard -> {
            for (int position = 0; position < RECORDS_PER_THREAD; position++) {
              writer.append(new GroupEvent(shard, position, new RowId("orders", 1)));
            }
          });
    }

    long[] recordCounts = new long[THREAD_COUNT];
    History.ofFile(file)
        .forEachRecord(
            record -> {
              GroupEvent event = (GroupEvent) record;
              assertThat(event.position()).isEqualTo(recordCounts[event.shard()]++);
            });
    assertThat(recordCounts).containsOnly(RECORDS_PER_THREAD);
  }
}
