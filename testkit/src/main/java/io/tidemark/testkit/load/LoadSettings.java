package io.tidemark.testkit.load;

import io.tidemark.protocol.Token;
import io.tidemark.testkit.workload.BenchSchema;
import io.tidemark.testkit.workload.Traffic;
import io.tidemark.testkit.workload.Workload;
import io.tidemark.testkit.workload.WorkloadKind;
import java.text.NumberFormat;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/**
 * The parameters of a run. The constructor rejects invalid values with {@link
 * IllegalArgumentException}. Immutable.
 *
 * @param traffic the parts of the mixed workload; empty for the other workloads
 * @param ratesPerSecond transactions per second for each shard, from shard 0
 * @param consumerCount consumers, each of which subscribes to all those shards
 * @param warmupMs the time under load before the measurement starts; answers are checked in it too
 * @param orderCount orders per shard that exist before the run
 * @param keySkew the Zipf exponent of the choice of an order; 0 is uniform
 * @param writerCount MySQL connections per shard
 * @param keysOnly whether events omit their rows, except for the consumer that audits their shard
 * @param watchedShards shards that get a timeline apart from the other shards'
 */
public record LoadSettings(
    WorkloadKind workload,
    Set<Traffic> traffic,
    List<Double> ratesPerSecond,
    int consumerCount,
    long warmupMs,
    long durationMs,
    int orderCount,
    double keySkew,
    int writerCount,
    ColdReads coldReads,
    boolean keysOnly,
    Set<Integer> watchedShards,
    long seed,
    Scenario scenario,
    ConsumerApi consumerApi) {
  /** The Zipf exponent of YCSB. */
  public static final double DEFAULT_KEY_SKEW = 0.99;

  private static final long MAX_DURATION_MS = Duration.ofHours(1).toMillis();
  private static final int MAX_RATE_PER_SECOND = 200_000;

  /** Whether each read-back is accompanied by a read of a row that no event has cached. */
  public enum ColdReads {
    /** No such reads. */
    NONE,
    /** All consumers read the same customer for an event. */
    SHARED,
    /** Each consumer reads a random customer. */
    RANDOM;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** How the consumers whose latency is {@code read_back_ms} receive events and read rows. */
  public enum ConsumerApi {
    /** A Java subscription. */
    SUBSCRIPTION,
    /** A Java consumer group each, with a batch handler. */
    GROUP,
    /** The HTTP API of a replica. */
    HTTP;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** Creates settings whose consumers are Java subscriptions. */
  public LoadSettings(
      WorkloadKind workload,
      Set<Traffic> traffic,
      List<Double> ratesPerSecond,
      int consumerCount,
      long warmupMs,
      long durationMs,
      int orderCount,
      double keySkew,
      int writerCount,
      ColdReads coldReads,
      boolean keysOnly,
      Set<Integer> watchedShards,
      long seed) {
    this(
        workload,
        traffic,
        ratesPerSecond,
        consumerCount,
        warmupMs,
        durationMs,
        orderCount,
        keySkew,
        writerCount,
        coldReads,
        keysOnly,
        watchedShards,
        seed,
        Scenario.DEFAULT,
        ConsumerApi.SUBSCRIPTION);
  }

  /** Validates the fields. */
  public LoadSettings {
    ratesPerSecond = List.copyOf(ratesPerSecond);
    watchedShards = Set.copyOf(watchedShards);
    checkRange("the number of shards", ratesPerSecond.size(), 1, Token.MAX_SHARD + 1);
    for (double rate : ratesPerSecond) {
      checkRange("a shard's rate", rate, 0.1, MAX_RATE_PER_SECOND);
    }
    for (int shard : watchedShards) {
      checkRange("a watched shard", shard, 0, ratesPerSecond.size() - 1);
    }
    checkRange("the number of consumers", consumerCount, 0, 10_000);
    checkRange("the warm-up in ms", (double) warmupMs, 0, (double) MAX_DURATION_MS);
    checkRange("the duration in ms", (double) durationMs, 1000, (double) MAX_DURATION_MS);
    checkRange("the number of orders", orderCount, 1, 10_000_000);
    checkRange("the key skew", keySkew, 0, 10);
    checkRange("the number of writers", writerCount, 1, 1000);
    checkRange(
        "the number of resumed consumers",
        scenario.resumedConsumerCount(),
        0,
        Math.max(0, consumerCount - 1));
    traffic = Set.copyOf(traffic);
    if (traffic.isEmpty() == (workload == WorkloadKind.MIXED)) {
      throw new IllegalArgumentException(
          "the workload is %s and the traffic is %s; only %s has traffic parts, and at least one"
              .formatted(workload, traffic, WorkloadKind.MIXED));
    }
    if (consumerApi == ConsumerApi.HTTP && keysOnly) {
      throw new IllegalArgumentException("the consumer API is http, which has no keys-only events");
    }
    if (keysOnly && (workload != WorkloadKind.SINGLE_ROW || coldReads != ColdReads.NONE)) {
      throw new IllegalArgumentException(
          "the workload is %s and cold reads are %s; keys-only events require %s and %s"
              .formatted(workload, coldReads, WorkloadKind.SINGLE_ROW, ColdReads.NONE));
    }
  }

  /** Returns an orders workload with equal shards, a small table and no warm-up. */
  public static LoadSettings createSmall(
      int shardCount, double ratePerSecond, int consumerCount, Duration duration, long seed) {
    return new LoadSettings(
        WorkloadKind.ORDERS,
        Set.of(),
        Collections.nCopies(shardCount, ratePerSecond),
        consumerCount,
        0,
        duration.toMillis(),
        20_000,
        DEFAULT_KEY_SKEW,
        getDefaultWriterCount(ratePerSecond),
        ColdReads.NONE,
        /* keysOnly= */ false,
        Set.of(),
        seed);
  }

  /** Returns enough connections for 100 ms of transactions, between 8 and 128. */
  public static int getDefaultWriterCount(double ratePerSecond) {
    return (int) Math.max(8, Math.min(128, ratePerSecond / 10));
  }

  /** Returns the number of shards under load. */
  public int countShards() {
    return ratesPerSecond.size();
  }

  /** Returns the index of a consumer among the resumed ones, or a negative number. */
  int getResumedIndex(int consumerIndex) {
    return consumerIndex - consumerCount + scenario.resumedConsumerCount();
  }

  /** Returns the generator of this run's transactions. */
  public Workload createWorkload() {
    return new Workload(workload, traffic, seed, orderCount, keySkew);
  }

  Map<String, Integer> listInitialRowCounts() {
    return Map.of(
        BenchSchema.ORDERS,
        orderCount,
        BenchSchema.CUSTOMERS,
        coldReads == ColdReads.NONE && !traffic.contains(Traffic.OLD_READS) ? 0 : orderCount);
  }

  static void checkRange(String name, double value, double minimum, double maximum) {
    if (!(value >= minimum && value <= maximum)) {
      NumberFormat format = NumberFormat.getInstance(Locale.ROOT);
      throw new IllegalArgumentException(
          "%s is %s; expected %s to %s"
              .formatted(
                  name, format.format(value), format.format(minimum), format.format(maximum)));
    }
  }
}
