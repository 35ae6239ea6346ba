package io.tidemark.server.delivery;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.server.change.CommittedChanges;
import io.tidemark.server.limit.LargeRowAdmission;
import io.tidemark.server.limit.MemoryBudget;
import io.tidemark.server.log.LoggedTransaction;
import io.tidemark.server.security.Principal;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** Decodes batches of large transactions from the log, on the replay threads. Thread-safe. */
final class LargeTransactionDecoder implements LargeTransactionCache.Source {
  /** Small enough that its JSON form is below {@link BatchEncoder#HUMONGOUS_BYTES}. */
  static final int TARGET_BATCH_BYTES = 160 << 10;

  /** A row of this stored size is decoded without a permit of the {@link LargeRowAdmission}. */
  static final long MAX_SMALL_ROW_BYTES = MemoryBudget.LARGE_ARRAY_BYTES;

  private static final int MAX_STATISTICS_COUNT = 4_096;

  /** What earlier passes over a transaction have found. */
  private static final class Statistics {
    volatile int eventCount = -1;
    volatile boolean hasLargeRows;
  }

  private final LargeRowAdmission admission;
  private final DecodeFailures failures;
  private final ReplayQueue queue;
  private final SuspendedDecoders decoders = new SuspendedDecoders();
  private final Cache<Long, Statistics> statisticsByPosition =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_STATISTICS_COUNT).build();
  private final LongAdder decodedEventCount = new LongAdder();

  LargeTransactionDecoder(MemoryBudget memory, DecodeFailures failures, ReplayQueue queue) {
    this.admission = memory.getLargeRows();
    this.failures = failures;
    this.queue = queue;
  }

  @Override
  public CompletableFuture<EncodedBatch> readBatch(
      LargeTransaction transaction,
      Token afterToken,
      Principal principal,
      Consumer<EncodedBatch> store) {
    var task = new Task(Objects.requireNonNull(transaction.source()), store);
    var key = new BatchKey(afterToken, EventFormat.BINARY);
    return queue.supplyAsync(
        principal,
        () -> {
          try {
            return task.decodeBatch(key);
          } catch (RuntimeException | Error e) {
            throw failures.handleFailure(e, key.getFirstPosition());
          }
        });
  }

  long getDecodedEventCount() {
    return decodedEventCount.sum();
  }

  /**
   * Records that {@code decodedCount} of the {@code eventCount} events of {@code position} were
   * decoded elsewhere.
   */
  void recordDecoding(long position, int decodedCount, int eventCount) {
    getStatistics(position).eventCount = eventCount;
    decodedEventCount.add(decodedCount);
  }

  private Statistics getStatistics(long position) {
    return statisticsByPosition.get(position, unused -> new Statistics());
  }

  private final class Task {
    private final LoggedTransaction transaction;
    private final Statistics statistics;
    private final Consumer<EncodedBatch> store;

    Task(LoggedTransaction transaction, Consumer<EncodedBatch> store) {
      this.transaction = transaction;
      this.statistics = getStatistics(transaction.getPosition());
      this.store = store;
    }

    private EncodedBatch decodeBatch(BatchKey key) {
      if (!statistics.hasLargeRows) {
        try {
          return readBatch(key, MAX_SMALL_ROW_BYTES);
        } catch (TidemarkException e) {
          if (!(e.getCause() instanceof OversizedEventException)) {
            throw e;
          }
          statistics.hasLargeRows = true;
        }
      }
      admission.acquirePermit(0);
      try {
        return readBatch(key, Long.MAX_VALUE);
      } finally {
        admission.releasePermit();
      }
    }

    private EncodedBatch readBatch(BatchKey key, long maxRowBytes) {
      ReplayDecoder decoder = decoders.takeDecoder(key);
      if (decoder != null && decoder.getMaxRowBytes() != maxRowBytes) {
        decoder.close();
        decoder = null;
      }
      if (decoder == null) {
        decoder =
            ReplayDecoder.openLargeTransaction(
                transaction, key.afterToken(), getEventCount(), maxRowBytes, failures);
      }
      EncodedBatch batch = decoder.readBatch(TARGET_BATCH_BYTES, EventFilter.ALL);
      decoders.suspendDecoder(key.moveAfter(batch), decoder);
      decodedEventCount.add(batch.getEventCount());
      store.accept(batch);
      return batch;
    }

    private int getEventCount() {
      if (statistics.eventCount < 0) {
        statistics.eventCount =
            Math.toIntExact(
                CommittedChanges.countChanges(transaction, failures.getThreadDecoder()));
      }
      return statistics.eventCount;
    }
  }
}
