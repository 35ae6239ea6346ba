package io.tidemark.testkit.load;

import io.tidemark.testkit.check.WriteOutcomes;
import io.tidemark.testkit.history.HistoryRecord;
import io.tidemark.testkit.history.WriteOutcome;
import io.tidemark.testkit.workload.Transaction;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/**
 * Sends one shard's scheduled transactions. Each connection's thread claims the next write and
 * sleeps until it is due, so a late write keeps its scheduled time. As with a pool, only an open
 * connection takes a write, and a refused write is retried on the next free one. A write with an
 * unknown outcome is not retried. Thread-safe.
 */
final class ShardWriter implements AutoCloseable {
  private static final long RETRY_DELAY_MS = 20;

  /** Includes the wait behind the handshakes of up to 1,000 other connections. */
  private static final int INITIAL_LOGIN_TIMEOUT_SECONDS = 120;

  /** How long after the end of the schedule an overloaded shard may work off its backlog. */
  private static final long BACKLOG_TIMEOUT_US = 10 * RunClock.SECOND_US;

  /** {@code sentUs} is the time of the first attempt. */
  private record Write(WriteSchedule.Slot slot, Transaction transaction, long sentUs) {}

  private final RunContext context;
  private final int shard;
  private final DataSource primary;
  private final Recorder recorder;
  private final List<WriterConnection> connections;
  private final WriteOutcomes.Builder outcomes = new WriteOutcomes.Builder();

  /** Holds at most one write per connection, oldest first. */
  private final Queue<Write> refusedWrites =
      new PriorityBlockingQueue<>(1, Comparator.comparingInt(write -> write.slot().writeId()));

  private volatile boolean isClosed;

  ShardWriter(RunContext context, int shard, DataSource primary, Recorder recorder) {
    this.context = context;
    this.shard = shard;
    this.primary = primary;
    this.recorder = recorder;
    connections =
        Stream.generate(() -> new WriterConnection(primary))
            .limit(context.settings().writerCount())
            .toList();
  }

  int getShard() {
    return shard;
  }

  void openConnections() throws IOException, InterruptedException, SQLException {
    int previousTimeoutSeconds = primary.getLoginTimeout();
    primary.setLoginTimeout(INITIAL_LOGIN_TIMEOUT_SECONDS);
    Tasks.runInParallel(connections, WriterConnection::openConnection);
    primary.setLoginTimeout(previousTimeoutSeconds);
  }

  /** Returns when every write of {@code schedule} has an outcome. */
  void runSchedule(WriteSchedule schedule) throws IOException, InterruptedException {
    Tasks.runInParallel(connections, connection -> runConnection(connection, schedule));
  }

  WriteOutcomes getOutcomes() {
    return outcomes.build();
  }

  @Override
  public void close() {
    isClosed = true;
    connections.forEach(WriterConnection::close);
  }

  private void runConnection(WriterConnection connection, WriteSchedule schedule)
      throws InterruptedException {
    while (!isClosed) {
      if (canSend(schedule) && !connection.tryOpenConnection()) {
        recorder.addCount(Measurements.Counter.WRITE_RETRY, 1);
        Thread.sleep(RETRY_DELAY_MS);
        continue;
      }
      Write refused = refusedWrites.poll();
      Write write = refused == null ? awaitNextWrite(schedule) : refused;
      if (write == null) {
        return;
      }
      WriteOutcome outcome =
          canSend(schedule)
              ? connection.sendTransaction(write.transaction())
              : WriteOutcome.REFUSED;
      if (outcome == WriteOutcome.REFUSED && canSend(schedule)) {
        recorder.addCount(Measurements.Counter.WRITE_RETRY, 1);
        refusedWrites.add(write);
      } else {
        recordOutcome(write, outcome);
      }
    }
  }

  private boolean canSend(WriteSchedule schedule) {
    return !isClosed && context.clock().getTimeUs() < schedule.getEndUs() + BACKLOG_TIMEOUT_US;
  }

  /** Returns the next write once it is due, or null after the end of {@code schedule}. */
  private @Nullable Write awaitNextWrite(WriteSchedule schedule) throws InterruptedException {
    WriteSchedule.Slot slot = schedule.claimSlot();
    if (slot == null) {
      return null;
    }
    Transaction transaction =
        context.workload().createTransaction(shard, slot.writeId(), slot.scheduledUs());
    context.clock().sleepUntil(slot.scheduledUs());
    return new Write(slot, transaction, context.clock().getTimeUs());
  }

  private void recordOutcome(Write write, WriteOutcome outcome) {
    WriteSchedule.Slot slot = write.slot();
    long sentUs = write.sentUs();
    long endUs = context.clock().getTimeUs();
    outcomes.add(slot.writeId(), outcome);
    if (outcome == WriteOutcome.ACKNOWLEDGED) {
      recorder.recordLatency(Measurements.Timer.COMMIT, shard, slot.scheduledUs(), endUs);
      recorder.recordLatency(Measurements.Timer.COMMIT_SERVICE, shard, sentUs, endUs);
    } else if (outcome == WriteOutcome.REFUSED) {
      recorder.addCount(Measurements.Counter.UNSENT_WRITE, 1);
      recorder.recordFailure(Measurements.Timer.COMMIT, shard, slot.scheduledUs());
      for (int count = context.settings().consumerCount(); count > 0; count--) {
        recorder.recordFailure(Measurements.Timer.READ_BACK, shard, slot.scheduledUs());
      }
    }
    if (context.history() != null) {
      context
          .history()
          .append(
              new HistoryRecord.Write(
                  shard, slot.writeId(), write.transaction().rows(), outcome, sentUs, endUs));
    }
  }
}
