package io.tidemark.testkit.load;

import io.tidemark.testkit.check.WriteOutcomes;
import io.tidemark.testkit.history.HistoryRecord;
import io.tidemark.testkit.history.WriteOutcome;
import io.tidemark.testkit.workload.Transaction;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import javax.sql.DataSource;

/**
 * Sends one shard's scheduled transactions. Each connection's thread claims the next write and
 * sleeps until it is due, so a late write keeps its scheduled time. A refused write is retried; one
 * with an unknown outcome is not. Thread-safe.
 */
final class ShardWriter implements AutoCloseable {
  private static final long RETRY_DELAY_MS = 20;

  /** Includes the wait behind the handshakes of up to 1,000 other connections. */
  private static final int INITIAL_LOGIN_TIMEOUT_SECONDS = 120;

  /** How long after the end of the schedule an overloaded shard may work off its backlog. */
  private static final long BACKLOG_TIMEOUT_US = 10 * RunClock.SECOND_US;

  private final RunContext context;
  private final int shard;
  private final DataSource primary;
  private final Recorder recorder;
  private final List<WriterConnection> connections;
  private final WriteOutcomes.Builder outcomes = new WriteOutcomes.Builder();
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
    Tasks.runInParallel(
        connections,
        connection -> {
          for (var slot = schedule.claimSlot();
              slot != null && !isClosed;
              slot = schedule.claimSlot()) {
            sendWrite(connection, slot, schedule);
          }
        });
  }

  WriteOutcomes getOutcomes() {
    return outcomes.build();
  }

  @Override
  public void close() {
    isClosed = true;
    connections.forEach(WriterConnection::close);
  }

  private void sendWrite(
      WriterConnection connection, WriteSchedule.Slot slot, WriteSchedule schedule)
      throws InterruptedException {
    RunClock clock = context.clock();
    Transaction transaction =
        context.workload().createTransaction(shard, slot.writeId(), slot.scheduledUs());
    clock.sleepUntil(slot.scheduledUs());
    long sentUs = clock.getTimeUs();
    WriteOutcome outcome = WriteOutcome.REFUSED;
    while (!isClosed && clock.getTimeUs() < schedule.getEndUs() + BACKLOG_TIMEOUT_US) {
      outcome = connection.sendTransaction(transaction);
      if (outcome != WriteOutcome.REFUSED) {
        break;
      }
      recorder.addCount(Measurements.Counter.WRITE_RETRY, 1);
      Thread.sleep(RETRY_DELAY_MS);
    }
    long endUs = clock.getTimeUs();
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
                  shard, slot.writeId(), transaction.rows(), outcome, sentUs, endUs));
    }
  }
}
