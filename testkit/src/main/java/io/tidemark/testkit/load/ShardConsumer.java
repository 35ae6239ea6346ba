package io.tidemark.testkit.load;

import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.ReadResult;
import io.tidemark.protocol.RetryableException;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.EncodedValues;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.testkit.check.LogAuditor;
import io.tidemark.testkit.check.Promise;
import io.tidemark.testkit.check.ReadBackChecker;
import io.tidemark.testkit.history.HistoryRecord;
import io.tidemark.testkit.history.HistoryWriter;
import io.tidemark.testkit.history.RowId;
import io.tidemark.testkit.load.Measurements.Counter;
import io.tidemark.testkit.load.Measurements.Timer;
import io.tidemark.testkit.workload.BenchSchema;
import io.tidemark.testkit.workload.OrderVersions;
import io.tidemark.testkit.workload.RelatedRows;
import io.tidemark.testkit.workload.Traffic;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One consumer's handling of one shard: it reads every event's row back and checks the answer.
 *
 * <p>One consumer per shard also audits the event sequence. The others only hash it; equal hashes
 * extend the audit to them without per-key state. Confined to its reader's thread, except where a
 * method says otherwise.
 */
final class ShardConsumer {
  /** A history has the events and reads of this many consumers. */
  private static final int RECORDED_CONSUMER_COUNT = 4;

  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** With {@link Traffic#OLD_READS}, one in this many events causes a read of a customer. */
  private static final int OLD_READ_INTERVAL = 20;

  /** The shards of a consumer that have equal selections share a subscription. */
  record Selection(ConsumerKind kind, boolean keysOnly) {}

  private record PendingRead(
      RowId rowId,
      long position,
      @Nullable Object expected,
      ReadBackChecker.Version<Object> version,
      long scheduledUs,
      long receivedUs) {}

  private final RunContext context;
  private final RowReader reader;
  private final Recorder recorder;
  private final int consumerIndex;
  private final String name;
  private final int shard;
  private final ConsumerKind kind;
  private final boolean readsOldRows;
  private final @Nullable RelatedRows relatedRows;
  private final ReadBackChecker<Object> checker;

  /** Null if events have their rows, in which case {@link #checker} compares rows, not versions. */
  private final @Nullable OrderVersions versions;

  private final @Nullable LogAuditor auditor;
  private final @Nullable HistoryWriter history;
  private final CRC32C rowChecksum = new CRC32C();
  private final CompletableFuture<StreamDigest> finished = new CompletableFuture<>();
  private final Map<String, long[]> readCountsByNode = new ConcurrentHashMap<>();

  /** The copies of migrations that a read has found to be gone. Their names are never reused. */
  private final Set<String> droppedTables = new HashSet<>();

  private long eventCount;
  private long hash;
  private long pendingColdReadCount;
  private boolean hasEnded;
  private volatile boolean isAbandoned;

  /** A delete has no new row, so it takes its time from the order that precedes it. */
  private long transactionScheduledUs;

  /** With keys-only events, the position whose answer set {@link #transactionScheduledUs}. */
  private long timedPosition;

  ShardConsumer(
      RunContext context, RowReader reader, Recorder recorder, int consumerIndex, int shard) {
    this.context = context;
    this.reader = reader;
    this.recorder = recorder;
    this.consumerIndex = consumerIndex;
    this.shard = shard;
    Selection selection = createSelection(context, consumerIndex, shard);
    kind = selection.kind();
    readsOldRows =
        kind.getTimer() == Timer.READ_BACK
            && context.settings().traffic().contains(Traffic.OLD_READS);
    relatedRows =
        context.settings().traffic().contains(Traffic.RELATED_READS)
            ? RelatedRows.of(context.schema())
            : null;
    name = HistoryRecord.JAVA_CONSUMER_PREFIX + consumerIndex;
    checker = new ReadBackChecker<>(shard, context.violations());
    auditor =
        ConsumerKind.isAuditor(context.settings(), consumerIndex, shard)
            ? new LogAuditor(
                shard,
                writeId -> context.workload().createTransaction(shard, writeId, 0).rows(),
                context.violations())
            : null;
    history = consumerIndex < RECORDED_CONSUMER_COUNT ? context.history() : null;
    versions = selection.keysOnly() ? new OrderVersions(context.settings().orderCount()) : null;
    appendRecord(new HistoryRecord.Subscribe(name, shard));
  }

  static Selection createSelection(RunContext context, int consumerIndex, int shard) {
    LoadSettings settings = context.settings();
    boolean needsRows =
        ConsumerKind.isAuditor(settings, consumerIndex, shard)
            || (consumerIndex < RECORDED_CONSUMER_COUNT && context.history() != null);
    return new Selection(
        ConsumerKind.selectKind(settings, consumerIndex, shard), settings.keysOnly() && !needsRows);
  }

  void handleBatch(EventBatch batch) {
    long receivedUs = context.clock().getTimeUs();
    for (ChangeEvent event : batch.events()) {
      if (hasEnded || !event.table().database().equals(context.schema().database())) {
        continue;
      }
      Key key = event.key();
      if (key == null) {
        if (event.operation() == Operation.CASCADE) {
          applyCascade(event);
        }
        continue;
      }
      Row row = event.after() == null ? event.before() : event.after();
      RowId rowId =
          new RowId(event.table().table(), row == null ? key.getLong(0) : BenchSchema.getId(row));
      if (!rowId.table().equals(BenchSchema.MARKERS)) {
        readBack(event, rowId, receivedUs);
        checkSequence(event, rowId, receivedUs);
      } else if (rowId.id() == BenchSchema.END_MARKER_ID) {
        hasEnded = true;
        appendRecord(new HistoryRecord.StreamEnd(name, shard));
      }
    }
    // No write follows the end marker, so it decides every answer.
    checker.advancePosition(hasEnded ? Long.MAX_VALUE : batch.resumeToken().position() - 1);
    finishIfDone();
  }

  /** Completes after the end marker, once every read is decided. Any thread may call this. */
  CompletableFuture<StreamDigest> whenFinished() {
    return finished;
  }

  /** Adds this consumer's results to {@code result}, once it has finished or been closed. */
  void reportResult(WorkerResult result) {
    result.measurements().addCount(Counter.EVENT, eventCount);
    readCountsByNode.forEach(
        (node, count) -> result.readCountsByNode().merge(node, count[0], Long::sum));
    if (!finished.isDone()) {
      result.measurements().addCount(Counter.INCOMPLETE_STREAM, 1);
      return;
    }
    result.streamDigests().add(finished.join());
    if (auditor != null) {
      result.logSummaries().add(auditor.finishLog());
    }
  }

  private void applyCascade(ChangeEvent event) {
    if (event.before() == null || event.after() != null) {
      context.violations().add(Promise.SAVED_EVENTS, shard, event + " names no deleted order");
      return;
    }
    List<RowId> children =
        BenchSchema.listChildren(event.table().table(), event.before().getLong("order_id"));
    for (RowId child : children) {
      checker.releaseVersion(checker.addEvent(child, event.token().position(), null));
    }
    if (auditor != null) {
      auditor.addCascade(children);
    }
  }

  private void checkSequence(ChangeEvent event, RowId rowId, long receivedUs) {
    Token token = event.token();
    eventCount++;
    rowChecksum.reset();
    updateChecksum(event.key());
    if (!context.settings().keysOnly()) {
      updateChecksum(event.before());
      updateChecksum(event.after());
    }
    hash = ((hash + token.position()) * HASH_MULTIPLIER + token.index()) * HASH_MULTIPLIER;
    hash = (hash + rowChecksum.getValue()) * HASH_MULTIPLIER;
    if (auditor != null || history != null) {
      var record =
          new HistoryRecord.Event(
              name,
              shard,
              token.position(),
              token.index(),
              event.transaction().eventCount(),
              rowId,
              BenchSchema.toImage(event.before()),
              BenchSchema.toImage(event.after()),
              receivedUs);
      appendRecord(record);
      if (auditor != null) {
        auditor.addEvent(record);
      }
    }
  }

  private void updateChecksum(@Nullable EncodedValues values) {
    if (values != null) {
      rowChecksum.update(values.getArray(), values.getOffset(), values.getLength());
    }
  }

  private void readBack(ChangeEvent event, RowId rowId, long receivedUs) {
    if (event.after() != null) {
      transactionScheduledUs = BenchSchema.getScheduledUs(event.after());
    }
    Object expected = versions == null ? event.after() : (Object) versions.countEvent(rowId.id());
    long position = event.token().position();
    var read =
        new PendingRead(
            rowId,
            position,
            expected,
            checker.addEvent(rowId, position, expected),
            transactionScheduledUs,
            receivedUs);
    if (droppedTables.contains(rowId.table())) {
      // Like a service, it takes the row from the event instead of repeating the failed read.
      checker.releaseVersion(read.version());
      recorder.recordLatency(kind.getTimer(), shard, read.scheduledUs(), receivedUs);
      return;
    }
    readRow(event, rowId)
        .whenComplete(
            (result, error) -> {
              if (error != null) {
                checker.releaseVersion(read.version());
                if (!isMigratedTable(rowId, error)) {
                  recordFailure(kind.getTimer(), read.scheduledUs(), error);
                } else {
                  droppedTables.add(rowId.table());
                  recorder.recordLatency(
                      kind.getTimer(), shard, read.scheduledUs(), context.clock().getTimeUs());
                }
              } else {
                checkAnswer(read, result);
              }
              finishIfDone();
            });
    if ((context.settings().coldReads() != LoadSettings.ColdReads.NONE
            && position % context.settings().scenario().coldReadInterval() == 0)
        || (readsOldRows && position % OLD_READ_INTERVAL == 0)) {
      readCustomer(event.token(), transactionScheduledUs);
    }
  }

  /** With {@link Traffic#RELATED_READS}, an order is read and checked with its children. */
  private CompletableFuture<ReadResult> readRow(ChangeEvent event, RowId rowId) {
    RelatedRows related = relatedRows;
    if (related == null || !rowId.table().equals(BenchSchema.ORDERS)) {
      return reader.readAsync(
          event.token(), event.table(), List.of(Objects.requireNonNull(event.key())));
    }
    return reader
        .readAsync(event.token(), related.createRequests(Objects.requireNonNull(event.key())))
        .thenApply(
            result -> {
              if (!related.isConsistent(result, rowId.id())) {
                context
                    .violations()
                    .add(
                        Promise.FRESH_READS,
                        shard,
                        "the related rows of " + rowId + " are no committed state: " + result);
              }
              return result.results().get(0);
            });
  }

  /** Returns whether {@code error} rightly says that a migration has renamed the table. */
  private static boolean isMigratedTable(RowId rowId, Throwable error) {
    return rowId.table().startsWith(BenchSchema.LEDGER_COPY_PREFIX)
        && TidemarkException.unwrapFailure(error) instanceof TidemarkException failure
        && failure.getCode() == ErrorCode.UNKNOWN_TABLE;
  }

  private void checkAnswer(PendingRead read, ReadResult result) {
    long endUs = context.clock().getTimeUs();
    Row row = result.getFirstRow();
    Object actual =
        versions == null ? row : (Object) OrderVersions.readVersion(row, read.rowId().id());
    checker.checkAnswer(read.version(), actual, result.token().position());
    long scheduledUs = read.scheduledUs();
    if (versions != null) {
      // A newer row would understate the latency, so its read takes the time of an earlier event.
      if (row != null && Objects.equals(actual, read.expected())) {
        transactionScheduledUs = BenchSchema.getScheduledUs(row);
        timedPosition = read.position();
      }
      if (timedPosition <= read.position()) {
        scheduledUs = transactionScheduledUs;
      }
    }
    if (kind.getTimer() == Timer.READ_BACK) {
      recorder.recordLatency(Timer.EVENT, shard, scheduledUs, read.receivedUs());
    }
    recorder.recordLatency(kind.getTimer(), shard, scheduledUs, endUs);
    countAnswer(result);
    if (history != null) {
      history.append(
          new HistoryRecord.Read(
              name,
              shard,
              read.position(),
              List.of(read.rowId()),
              Collections.singletonList(BenchSchema.toImage(row)),
              result.token().position(),
              result.nodeId(),
              read.receivedUs(),
              endUs));
    }
  }

  private void readCustomer(Token token, long scheduledUs) {
    int customerCount = context.settings().orderCount();
    long index =
        switch (context.settings().coldReads()) {
          case SHARED -> eventCount;
          case RANDOM -> ThreadLocalRandom.current().nextLong();
          case NONE -> (token.position() * HASH_MULTIPLIER) >>> Integer.SIZE;
        };
    Key key = Key.of(1L + Math.floorMod(index, customerCount));
    pendingColdReadCount++;
    reader
        .readAsync(token, context.schema().getTable(BenchSchema.CUSTOMERS), List.of(key))
        .whenComplete(
            (result, error) -> {
              if (error != null) {
                recordFailure(Timer.COLD_READ, scheduledUs, error);
              } else if (BenchSchema.isCustomer(result.getFirstRow(), key)) {
                countAnswer(result);
                recorder.recordLatency(
                    Timer.COLD_READ, shard, scheduledUs, context.clock().getTimeUs());
              } else {
                context
                    .violations()
                    .add(
                        Promise.FRESH_READS,
                        shard,
                        "read of customer " + key + " returned " + result.getFirstRow());
              }
              pendingColdReadCount--;
              finishIfDone();
            });
  }

  private void countAnswer(ReadResult result) {
    readCountsByNode.computeIfAbsent(result.nodeId(), node -> new long[1])[0]++;
  }

  private void recordFailure(Timer timer, long scheduledUs, Throwable error) {
    recorder.recordFailure(timer, shard, scheduledUs);
    Throwable cause = TidemarkException.unwrapFailure(error);
    boolean isRetryable = cause instanceof RetryableException;
    recorder.addCount(Counter.FAILED_READ, 1);
    appendRecord(
        new HistoryRecord.Refusal(
            name, shard, String.valueOf(cause), isRetryable, context.clock().getTimeUs()));
    if (!isRetryable && !isAbandoned) {
      context.violations().add(Promise.FRESH_READS, shard, "a read failed permanently: " + cause);
    }
  }

  /** Declares that the client is about to be closed, which fails pending reads. Thread-safe. */
  void abandonReads() {
    isAbandoned = true;
  }

  private void finishIfDone() {
    if (hasEnded && !isAbandoned && checker.getUndecidedCount() == 0 && pendingColdReadCount == 0) {
      finished.complete(new StreamDigest(consumerIndex, shard, kind, eventCount, hash));
    }
  }

  private void appendRecord(HistoryRecord record) {
    if (history != null) {
      history.append(record);
    }
  }
}
