package io.tidemark.cli.bench;

import io.tidemark.testkit.load.LoadSettings;
import io.tidemark.testkit.load.Scenario;
import io.tidemark.testkit.workload.Traffic;
import io.tidemark.testkit.workload.WorkloadKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that describe a benchmark's load, as a picocli mixin. Not thread-safe. */
final class LoadOptions {
  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "Shards under load. Default: all shards of --client-config, or 1.")
  private @Nullable Integer shardCount;

  @Option(
      names = "--rate",
      paramLabel = "R",
      defaultValue = "1458",
      description = "Mean transactions per second per shard. Default: ${DEFAULT-VALUE}.")
  private double ratePerSecond;

  @Option(
      names = "--consumers",
      paramLabel = "C",
      defaultValue = "30",
      description =
          "Consumers, each of which reads back every event of every shard. Default: ${DEFAULT-VALUE}.")
  private int consumerCount;

  @Option(
      names = "--consumer-api",
      paramLabel = "API",
      defaultValue = "subscription",
      description =
          "What each consumer uses, one of: ${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
  private LoadSettings.ConsumerApi consumerApi;

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      defaultValue = "15s",
      description = "The measured time. Default: ${DEFAULT-VALUE}.")
  private Duration duration;

  @Option(
      names = "--warmup",
      paramLabel = "TIME",
      defaultValue = "10s",
      description = "The time under load before that. Default: ${DEFAULT-VALUE}.")
  private Duration warmup;

  @Option(
      names = "--workload",
      paramLabel = "NAME",
      defaultValue = "orders",
      description = "One of: ${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
  private WorkloadKind workload;

  @Option(
      names = "--traffic",
      paramLabel = "PART",
      split = ",",
      description =
          "The parts of --workload mixed, from: ${COMPLETION-CANDIDATES}. Default: cascades to replay.")
  private Set<Traffic> traffic = new TreeSet<>();

  @Option(
      names = "--orders",
      paramLabel = "N",
      defaultValue = "200000",
      description = "Orders loaded into each shard before the run. Default: ${DEFAULT-VALUE}.")
  private int orderCount;

  @Option(
      names = "--key-skew",
      paramLabel = "X",
      description =
          "The Zipf exponent of the updated orders; 0 is uniform. Default: ${DEFAULT-VALUE}.")
  private double keySkew = LoadSettings.DEFAULT_KEY_SKEW;

  @Option(
      names = "--shard-skew",
      paramLabel = "X",
      defaultValue = "0.25",
      description =
          "The shards' rates fall evenly from (1 + X) R to (1 - X) R. Default: ${DEFAULT-VALUE}.")
  private double shardSkew;

  @Option(
      names = "--hot-shard-rate",
      paramLabel = "R",
      description = "Replaces the rate of shard 0.")
  private @Nullable Double hotShardRatePerSecond;

  @Option(
      names = "--writers",
      paramLabel = "N",
      description = "MySQL connections per shard. Default: R / 10, from 8 to 128.")
  private @Nullable Integer writerCount;

  @Option(
      names = "--cold-reads",
      paramLabel = "MODE",
      defaultValue = "none",
      description =
          "With each read-back, also read a row that no event has cached: the same row in all consumers (shared) or a random one (random). Default: ${DEFAULT-VALUE}.")
  private LoadSettings.ColdReads coldReads;

  @Option(
      names = "--cold-read-interval",
      paramLabel = "N",
      defaultValue = "1",
      description = "With --cold-reads: only for one transaction in N. Default: ${DEFAULT-VALUE}.")
  private int coldReadInterval;

  @Option(
      names = "--resumed-consumers",
      paramLabel = "N",
      description =
          "So many of the consumers stop at evenly spread times of the warm-up, and resume together when it ends. Each has an API key of its own.")
  private int resumedConsumerCount;

  @Option(
      names = "--keys-only",
      description =
          "Subscribe without rows, and check each answer's version against the number of its key's events. Requires --workload single-row.")
  private boolean keysOnly;

  @Option(
      names = "--watch-shards",
      paramLabel = "S",
      split = ",",
      description =
          "Report these shards' latency per second apart from the others', to see the effect of a fault in them.")
  private Set<Integer> watchedShards = new TreeSet<>();

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Selects the transactions. Default: random.")
  private long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

  /** {@code throttled-jobs} alone modifies the default parts. */
  private Set<Traffic> selectTraffic() {
    Set<Traffic> parts = new TreeSet<>(traffic);
    if (workload == WorkloadKind.MIXED && Set.of(Traffic.THROTTLED_JOBS).containsAll(parts)) {
      parts.addAll(Traffic.DEFAULTS);
    }
    return parts;
  }

  /** Returns the settings, or throws {@link IllegalArgumentException} for an invalid option. */
  LoadSettings createSettings(int defaultShardCount, int maxShardCount) {
    int count = Objects.requireNonNullElse(shardCount, defaultShardCount);
    if (count < 1 || count > maxShardCount) {
      throw new IllegalArgumentException(
          "--shards is " + count + "; expected 1 to " + maxShardCount);
    }
    if (!(shardSkew >= 0 && shardSkew < 1)) {
      throw new IllegalArgumentException(
          "--shard-skew is " + shardSkew + "; expected at least 0 and less than 1");
    }
    List<Double> rates = new ArrayList<>();
    for (int shard = 0; shard < count; shard++) {
      rates.add(ratePerSecond * (count == 1 ? 1 : 1 + shardSkew * (1 - 2.0 * shard / (count - 1))));
    }
    if (hotShardRatePerSecond != null) {
      rates.set(0, hotShardRatePerSecond);
    }
    return new LoadSettings(
        workload,
        selectTraffic(),
        rates,
        consumerCount,
        warmup.toMillis(),
        duration.toMillis(),
        orderCount,
        keySkew,
        Objects.requireNonNullElse(
            writerCount, LoadSettings.getDefaultWriterCount(Collections.max(rates))),
        coldReads,
        keysOnly,
        watchedShards,
        seed,
        new Scenario(resumedConsumerCount, coldReadInterval),
        consumerApi);
  }
}
