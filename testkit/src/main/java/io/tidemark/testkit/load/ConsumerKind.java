package io.tidemark.testkit.load;

import io.tidemark.testkit.load.Measurements.Timer;
import io.tidemark.testkit.workload.BenchSchema;
import io.tidemark.testkit.workload.Job;
import io.tidemark.testkit.workload.Traffic;
import java.util.List;
import java.util.Set;

/** What a consumer subscribes to, and the timer of its read-backs. */
public enum ConsumerKind {
  /** Every table that the transactions write. */
  ALL_ORDER_TABLES(Timer.READ_BACK, BenchSchema.MIXED_TABLES),

  /** Only the orders. */
  ORDERS(Timer.READ_BACK, List.of(BenchSchema.ORDERS)),

  /** Only the children of orders. */
  CHILDREN(
      Timer.READ_BACK, List.of(BenchSchema.ITEMS, BenchSchema.PAYMENTS, BenchSchema.SHIPMENTS)),

  /** Every table, with those of the jobs. */
  JOBS(Timer.JOB_READ_BACK, List.of("*")),

  /** Starts from the run's beginning when the measured time starts. */
  REPLAY(Timer.REPLAY_READ_BACK, BenchSchema.MIXED_TABLES),
  /** Stops during the warm-up, and resumes when the measured time starts. */
  RESUMED(Timer.REPLAY_READ_BACK, BenchSchema.MIXED_TABLES);

  private static final int JOB_CONSUMER_INTERVAL = 10;

  private final Timer timer;

  @SuppressWarnings("ImmutableEnumChecker") // Each list is unmodifiable.
  private final List<String> tables;

  ConsumerKind(Timer timer, List<String> tables) {
    this.timer = timer;
    this.tables = tables;
  }

  /** Returns whether a consumer audits the event sequence of {@code shard}. */
  static boolean isAuditor(LoadSettings settings, int consumerIndex, int shard) {
    return shard % settings.consumerCount() == consumerIndex;
  }

  static ConsumerKind selectKind(LoadSettings settings, int consumerIndex, int shard) {
    return isAuditor(settings, consumerIndex, shard)
        ? ALL_ORDER_TABLES
        : selectKind(settings, consumerIndex);
  }

  /** Returns whether a consumer's latencies have another timer than the live order consumers'. */
  static boolean isReportedApart(LoadSettings settings, int consumerIndex) {
    return selectKind(settings, consumerIndex).timer != Timer.READ_BACK;
  }

  private static ConsumerKind selectKind(LoadSettings settings, int consumerIndex) {
    Set<Traffic> traffic = settings.traffic();
    if (settings.getResumedIndex(consumerIndex) >= 0) {
      return RESUMED;
    } else if (consumerIndex % JOB_CONSUMER_INTERVAL == 3 && !Job.selectJobs(traffic).isEmpty()) {
      return JOBS;
    } else if (consumerIndex == 4 && traffic.contains(Traffic.REPLAY)) {
      return REPLAY;
    }
    return traffic.contains(Traffic.TABLE_CONSUMERS)
        ? List.of(ALL_ORDER_TABLES, ORDERS, CHILDREN).get(consumerIndex % 3)
        : ALL_ORDER_TABLES;
  }

  Timer getTimer() {
    return timer;
  }

  List<String> getTables() {
    return tables;
  }
}
