package io.tidemark.kafka;

import io.tidemark.protocol.ShardFailedException;
import io.tidemark.protocol.TidemarkException;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.connect.source.SourceRecord;
import org.jspecify.annotations.Nullable;

/**
 * Polls a task's shards in turn. A shard that fails permanently keeps its offset, and the other
 * shards continue. Not thread-safe, except {@link #recordDrop}.
 */
final class RecordPoller implements AutoCloseable {
  private static final long POLL_TIMEOUT_MS = 500;

  private final List<ShardSource> readers;
  private final ShardFailures failures;
  private final Semaphore readable = new Semaphore(0);
  private int nextReaderIndex;

  RecordPoller(List<ShardSource> readers, ShardFailures failures) {
    this.readers = List.copyOf(readers);
    this.failures = failures;
    readers.forEach(reader -> reader.setReadableListener(readable::release));
  }

  List<SourceRecord> pollRecords() throws InterruptedException {
    failures.logFailuresIfDue();
    readable.drainPermits();
    for (int count = 0; count < readers.size(); count++) {
      ShardSource reader = readers.get(nextReaderIndex);
      nextReaderIndex = (nextReaderIndex + 1) % readers.size();
      List<SourceRecord> records = failures.hasFailed(reader.getShard()) ? null : pollShard(reader);
      if (records != null) {
        return records;
      }
    }
    var unused = readable.tryAcquire(POLL_TIMEOUT_MS, TimeUnit.MILLISECONDS);
    return List.of();
  }

  void recordDrop(SourceRecord record) {
    readers.forEach(reader -> reader.recordDrop(record));
  }

  @Override
  public void close() {
    failures.close();
  }

  private @Nullable List<SourceRecord> pollShard(ShardSource reader) {
    try {
      return reader.pollRecords();
    } catch (RuntimeException e) {
      if (e instanceof TidemarkException error
          && !(ShardFailedException.classifyStreamError(reader.getShard(), error)
              instanceof ShardFailedException)) {
        throw e;
      }
      reader.closeSubscriptions();
      failures.recordFailure(reader.getShard(), e);
      return null;
    }
  }
}
