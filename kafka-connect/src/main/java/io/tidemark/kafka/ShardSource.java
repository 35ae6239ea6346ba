package io.tidemark.kafka;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tidemark.client.Subscription;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.StartPosition;
import java.util.List;
import java.util.function.Function;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads one shard's records. A shard without a stored offset sends its first marker, and then waits
 * until the worker has stored that record's offset. A restart would otherwise choose a later start,
 * and skip the changes of rows that were already sent. Not thread-safe, except {@link #recordDrop}.
 */
final class ShardSource {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardSource.class);
  private static final long STORAGE_CHECK_INTERVAL_NS = MILLISECONDS.toNanos(500);

  private final Subscription subscription;
  private final ShardConverter converter;
  private final ShardOffsets offsets;
  private final OffsetStorageReader storage;
  private @Nullable Subscription logSubscription;
  private @Nullable KeylessChangeMerger merger;
  private boolean isStartStored;
  private boolean isStartSent;
  private long nextStorageCheckNs = System.nanoTime();

  /** Creates a reader from {@code start}; {@code subscriber} opens the shard of {@code offsets}. */
  ShardSource(
      Function<StartPosition, Subscription> subscriber,
      StartPosition start,
      ShardConverter converter,
      ShardOffsets offsets,
      OffsetStorageReader storage) {
    subscription = subscriber.apply(start);
    if (start instanceof StartPosition.AfterCursor resume
        && !offsets.getStreamedTables().isEmpty()) {
      logSubscription = subscriber.apply(new StartPosition.AfterToken(resume.getLogToken()));
      merger =
          new KeylessChangeMerger(
              resume.cursor(),
              offsets.getStreamedTables(),
              subscription::pollBatch,
              logSubscription::pollBatch);
    }
    this.converter = converter;
    this.offsets = offsets;
    this.storage = storage;
    isStartStored = offsets.isStartStored(storage);
  }

  int getShard() {
    return offsets.getShard();
  }

  Subscription getSubscription() {
    return subscription;
  }

  void setReadableListener(Runnable listener) {
    subscription.setReadableListener(listener);
    if (logSubscription != null) {
      logSubscription.setReadableListener(listener);
    }
  }

  void closeSubscriptions() {
    subscription.close();
    closeLogSubscription();
  }

  /** Returns the records of the next batch, or null if no batch is available or may be sent. */
  @Nullable List<SourceRecord> pollRecords() {
    if (isWaitingForStorage()) {
      return converter.repeatFirstMarker();
    }
    EventBatch batch = pollBatch();
    if (batch == null) {
      return null;
    }
    if (!isStartStored) {
      isStartSent = true;
      LOGGER.info("Shard {} waits until the worker has stored its first offset", getShard());
    }
    return converter.convertBatch(batch);
  }

  /** Notes that the worker dropped {@code record}, whose offset it then does not store. */
  void recordDrop(SourceRecord record) {
    converter.recordDrop(record);
  }

  private @Nullable EventBatch pollBatch() {
    EventBatch batch = merger == null ? subscription.pollBatch() : merger.pollBatch();
    if (batch != null && batch.snapshot() == null) {
      closeLogSubscription();
    }
    return batch;
  }

  private void closeLogSubscription() {
    if (logSubscription != null) {
      logSubscription.close();
      logSubscription = null;
      merger = null;
    }
  }

  private boolean isWaitingForStorage() {
    if (isStartStored || !isStartSent) {
      return false;
    }
    if (System.nanoTime() - nextStorageCheckNs >= 0) {
      isStartStored = offsets.isStartStored(storage);
      nextStorageCheckNs = System.nanoTime() + STORAGE_CHECK_INTERVAL_NS;
    }
    return !isStartStored;
  }
}
