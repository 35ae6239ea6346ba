package io.tidemark.server.consensus.raft;

import static io.tidemark.server.log.TestTransactions.GENESIS;
import static io.tidemark.server.log.TestTransactions.SERVER_UUID;
import static io.tidemark.server.log.TestTransactions.createTransaction;

import io.tidemark.mysql.binlog.TransactionKind;
import io.tidemark.mysql.binlog.TransactionMetadata;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.mysql.gtid.Gtid;
import io.tidemark.server.consensus.ConsensusSettings;
import io.tidemark.server.consensus.raft.TestRaftGroup.Member;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.LogCursor;
import io.tidemark.server.log.LogWriter;
import io.tidemark.server.watermark.Watermark;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;

/**
 * Measures the replicated log without MySQL, on three nodes in one process. The argument {@code
 * latency} selects only the open-loop measurement. See docs/log-format.md for the command.
 */
public final class RaftBenchmark {
  private static final int TRANSACTION_BYTES = 800;
  private static final int ENTRIES_PER_SECOND = 1458;

  private final TestRaftGroup group;
  private final Member leader;
  private final Member follower;
  private final LogWriter writer;
  private long lastNumber;

  private RaftBenchmark(TestRaftGroup group) throws Exception {
    this.group = group;
    group.startAll();
    leader = group.waitForLeader();
    follower = group.getOthers(leader).get(0);
    leader.watermarks.setPrimary(true);
    writer = leader.getWriter();
    writer.appendGenesis(GENESIS).get();
  }

  public static void main(String[] arguments) throws Exception {
    Path directory = Files.createTempDirectory("tidemark-raft");
    ConsensusSettings defaults = ConsensusSettings.DEFAULTS;
    // The transactions have commit times near the epoch, which must not expire.
    ConsensusSettings settings =
        new ConsensusSettings(
            defaults.electionTimeout(),
            defaults.segmentBytes(),
            defaults.retentionBytes(),
            Duration.ofDays(100_000),
            defaults.tailBytes());
    try (TestRaftGroup group = new TestRaftGroup(directory, settings)) {
      RaftBenchmark benchmark = new RaftBenchmark(group);
      appendInClosedLoop(30_000, 8, index -> benchmark.appendTransaction());
      benchmark.measureLatency("warm-up", 3);
      benchmark.measureLatency("latency", 8);
      if (!Arrays.asList(arguments).contains("latency")) {
        benchmark.measureThroughput();
        benchmark.measureReads();
        benchmark.measureLargeTransaction();
      }
    } finally {
      DurableFiles.deleteRecursively(directory);
    }
  }

  private void measureLatency(String label, int durationSeconds) throws Exception {
    group.waitUntil(() -> follower.watermarks.durable().get() == lastNumber);
    int count = durationSeconds * ENTRIES_PER_SECOND;
    long startCpuNs = getCpuTimeNs();
    long startNs = System.nanoTime();
    LatencyRecorder onLeader = new LatencyRecorder(leader, startNs, count);
    LatencyRecorder onFollower = new LatencyRecorder(follower, startNs, count);
    for (int index = 0; index < count; index++) {
      while (getScheduledTimeNs(startNs, index) - System.nanoTime() > 0) {
        LockSupport.parkNanos(getScheduledTimeNs(startNs, index) - System.nanoTime());
      }
      appendTransaction();
    }
    group.waitUntil(() -> follower.watermarks.durable().get() == lastNumber);
    double coreCount = (double) (getCpuTimeNs() - startCpuNs) / (System.nanoTime() - startNs);
    System.out.printf(
        "%s: leader %s, follower %s, %.3f cores%n",
        label, onLeader.finish(), onFollower.finish(), coreCount);
  }

  private void measureThroughput() throws Exception {
    int count = 1_000_000;
    long startNs = System.nanoTime();
    appendInClosedLoop(count, 1024, index -> appendTransaction());
    System.out.printf("maximum rate: %.0f entries/s%n", count / getSecondsSince(startNs));
  }

  private void measureReads() throws Exception {
    follower.stop();
    follower.deleteLog();
    System.out.printf("refill of %d entries: %.2f s%n", lastNumber, measureFollowerStart());
    follower.stop();
    System.out.printf("restart: %.2f s%n", measureFollowerStart());

    CommittedLog log = follower.getLog();
    long startNs = System.nanoTime();
    LogCursor cursor = log.openCursor(0);
    while (cursor.getPosition() < lastNumber) {
      cursor.poll();
    }
    System.out.printf("replay: %.0f transactions/s%n", lastNumber / getSecondsSince(startNs));

    long[] numbers = new SplittableRandom(1).longs(200, 1, lastNumber).toArray();
    startNs = System.nanoTime();
    for (long number : numbers) {
      if (log.findPosition(new Gtid(SERVER_UUID, number)) != number) {
        throw new AssertionError("wrong position for GTID number " + number);
      }
    }
    System.out.printf("random seek: %.2f ms%n", 1000 * getSecondsSince(startNs) / numbers.length);
  }

  private void measureLargeTransaction() throws Exception {
    int sizeBytes = 1 << 30;
    byte[] chunk = new byte[LogWriter.TARGET_ENTRY_BYTES];
    long startNs = System.nanoTime();
    appendInClosedLoop(
        sizeBytes / chunk.length, 32, index -> writer.appendChunk(index == 0, chunk));
    Gtid gtid = new Gtid(SERVER_UUID, ++lastNumber);
    TransactionMetadata info =
        new TransactionMetadata(gtid, TransactionKind.ROWS, null, 0, sizeBytes);
    writer.appendLastChunk(info, new byte[0]).get();
    System.out.printf("1 GiB transaction: %.2f s%n", getSecondsSince(startNs));
  }

  private double measureFollowerStart() throws Exception {
    long startNs = System.nanoTime();
    follower.start();
    group.waitUntil(() -> follower.getState().isCaughtUp());
    return getSecondsSince(startNs);
  }

  private CompletableFuture<Long> appendTransaction() {
    return writer.appendTransactions(List.of(createTransaction(++lastNumber, TRANSACTION_BYTES)));
  }

  private static void appendInClosedLoop(
      int count, int maxInFlight, IntFunction<CompletableFuture<?>> append) throws Exception {
    Semaphore permits = new Semaphore(maxInFlight);
    CompletableFuture<?> last = CompletableFuture.completedFuture(null);
    for (int index = 0; index < count; index++) {
      permits.acquire();
      last = append.apply(index).whenComplete((result, error) -> permits.release());
    }
    last.get();
  }

  private static long getScheduledTimeNs(long startNs, int index) {
    return startNs + index * 1_000_000_000L / ENTRIES_PER_SECOND;
  }

  private static double getSecondsSince(long startNs) {
    return (System.nanoTime() - startNs) / 1e9;
  }

  private static long getCpuTimeNs() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  /** Records the time from each entry's scheduled append until one node sees it as durable. */
  private static final class LatencyRecorder implements Runnable {
    private final Watermark durable;
    private final long startPosition;
    private final long startNs;
    private final long[] latenciesNs;
    private int count;

    LatencyRecorder(Member member, long startNs, int expectedCount) {
      this.durable = member.watermarks.durable();
      this.startPosition = durable.get();
      this.startNs = startNs;
      this.latenciesNs = new long[expectedCount];
      durable.addListener(this);
    }

    @Override
    public synchronized void run() {
      for (; count < durable.get() - startPosition; count++) {
        latenciesNs[count] = System.nanoTime() - getScheduledTimeNs(startNs, count);
      }
    }

    synchronized String finish() {
      durable.removeListener(this);
      Arrays.sort(latenciesNs, 0, count);
      return "p50 %.3f p99 %.3f ms"
          .formatted(latenciesNs[count / 2] / 1e6, latenciesNs[count * 99 / 100] / 1e6);
    }
  }
}
