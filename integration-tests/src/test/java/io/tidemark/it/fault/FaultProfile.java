package io.tidemark.it.fault;

import io.tidemark.it.support.TestCluster;
import io.tidemark.testkit.load.LoadSettings;
import io.tidemark.testkit.workload.WorkloadKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The faults, cluster settings and load of a campaign. docs/testing.md describes them. */
enum FaultProfile {
  NODES,
  CLIENTS,
  EVICTION,
  PRODUCTION,
  SQL,
  REPAIR,
  SLOW,
  /** Every second consumer discovers registered gateways. */
  POOLS,
  ARCHIVE,
  /** One shard, whose primary returns to its preferred zone after 1 s. */
  ZONES,
  /** Each shard has an observer at a round trip of 80 ms. */
  OBSERVERS,
  /** One shard with an observer, TLS, an archive and a {@link FeatureLoad}. */
  FEATURES;
  private static final int SHARD_COUNT = 2;
  private static final int RATE_PER_SECOND = 200;
  private static final double PRODUCTION_RATE_PER_SECOND = 1458;
  private static final int CONSUMER_COUNT = 3;

  /** As in docs/sizing.md. With the default, one row would take 105 serial commits a second. */
  private static final double PRODUCTION_KEY_SKEW = 0.6;

  /** Returns a mutable list. Its order and size determine the plan of each seed. */
  List<Scenario> listScenarios() {
    if (this == REPAIR) {
      return RepairFaults.listScenarios();
    }
    if (this == SLOW) {
      return Scenarios.listSlowMachines();
    }
    if (this == POOLS) {
      return new ArrayList<>(
          Stream.concat(ClientScenarios.listPoolFaults().stream(), Scenarios.listAll().stream())
              .toList());
    }
    if (this == ZONES) {
      return ZoneScenarios.listAll();
    }
    if (this == OBSERVERS) {
      return new ArrayList<>(
          Stream.concat(ObserverScenarios.listAll().stream(), Scenarios.listAll().stream())
              .toList());
    }
    List<Scenario> scenarios = new ArrayList<>();
    if (this == FEATURES) {
      scenarios.addAll(ObserverScenarios.listAll());
    }
    if (this != CLIENTS) {
      scenarios.addAll(Scenarios.listAll());
    }
    if (this == SQL) {
      // That scenario expects an event at every position, and XA PREPARE has none.
      scenarios.removeIf(scenario -> scenario.name().equals("stalled-consumer"));
    } else if (this != NODES && this != ARCHIVE) {
      scenarios.addAll(ClientScenarios.listAll());
      scenarios.addAll(Scenarios.listAdditional());
    }
    return scenarios;
  }

  /** At the production rate, each fault adds about 200 MB to the history. */
  int getFaultsPerCluster() {
    return switch (this) {
      case PRODUCTION -> 10;
      // A shard's third handover waits a minute, and its fourth two.
      case SLOW -> 3;
      // Each move doubles the wait for the next.
      case ZONES -> 5;
      default -> 20;
    };
  }

  /** Returns the counts that a campaign must report, or else its load has missed a case. */
  List<String> listRequiredCounts() {
    List<String> names =
        new ArrayList<>(
            List.of(
                "sql_reads_after_wait",
                "jdbc_reads",
                "multi_key_reads",
                "gateway_multi_key_reads",
                "multi_key_related_reads",
                "gateway_multi_key_related_reads"));
    names.addAll(
        switch (this) {
          case SQL -> List.of("confirmed receipts", "keys read", "table copies compared");
          case REPAIR ->
              List.of(
                  "faults_in_quarantine",
                  "unlogged_reads",
                  "unlogged_http_reads",
                  "unlogged_sql_reads",
                  "unlogged_snapshot_batches");
          case ARCHIVE -> List.of("counter_reads", "restored_tables");
          case FEATURES ->
              List.of(
                  "counter_reads",
                  "restored_tables",
                  "delta_events",
                  "node_unchanged_rows",
                  "gateway_unchanged_rows",
                  "node_zstd_saved_bytes",
                  "gateway_zstd_saved_bytes");
          default -> List.of("counter_reads");
        });
    if (!hasExtendedChecks()) {
      // Elsewhere, reads of uncached tables suspend the batching that leaves MySQL behind the
      // cache.
      // So do the counters' reads on shard 0.
      if (getShardCount() > 1) {
        names.add("queries_behind_cache");
      }
    } else {
      Collections.addAll(names, "key_events", "single_server_reads");
      if (Runtime.version().feature() >= 21) {
        names.add("zgc_nodes");
      }
    }
    return names;
  }

  /** Runs {@code scenarios} on a new cluster, and fails the test if a promise was broken. */
  FaultRun.Result runCluster(List<Scenario> scenarios, long seed) throws Exception {
    try (FaultCluster cluster = new FaultCluster(createBuilder())) {
      if (scenarios.stream().anyMatch(Scenario::needsLoopDisks)) {
        cluster.mountDisks();
      }
      boolean hasSchemaChanges = this != SQL && this != REPAIR;
      FaultRun run = new FaultRun(cluster, createLoad(seed), hasSchemaChanges);
      if (!hasSchemaChanges) {
        run.setWrapper(this == SQL ? new RandomSqlFaults() : new RepairFaults(cluster));
      }
      if (this == POOLS) {
        cluster.startPools();
      } else if (!hasExtendedChecks()) {
        cluster.startGateway();
      } else {
        cluster.startClientNetwork(listJavaOptions());
        run.enableExtendedChecks();
      }
      if (this == ARCHIVE || this == FEATURES) {
        run.enableArchiveCheck();
      }
      if (this == FEATURES) {
        run.enableFeatureChecks();
      }
      return run.runScenarios(scenarios);
    }
  }

  private int getShardCount() {
    return this == ZONES || this == FEATURES ? 1 : SHARD_COUNT;
  }

  private boolean hasExtendedChecks() {
    return !Set.of(NODES, SLOW, POOLS, ZONES, OBSERVERS, ARCHIVE).contains(this);
  }

  private TestCluster.Builder createBuilder() {
    int scale = this == PRODUCTION ? 8 : 1;
    // The log retains a few minutes, so later faults also meet snapshots and clones.
    TestCluster.Builder builder =
        TestCluster.builder()
            .shardCount(getShardCount())
            .setting("consensus.segment_bytes", 2 * scale + "MiB")
            .setting("consensus.retention_bytes", 48 * scale + "MiB")
            .mysqlOption("innodb_redo_log_capacity", 32 * scale + "M")
            .mysqlOption("innodb_buffer_pool_size", "128M");
    if (hasExtendedChecks()) {
      builder.nodeJavaOptions(listJavaOptions().toArray(String[]::new));
    }
    if (this == FEATURES) {
      // Events are compressed only over TLS.
      builder.clientTls();
    }
    if (this == OBSERVERS || this == FEATURES) {
      builder.configure(ObserverScenarios::addObservers);
    }
    if (this == ARCHIVE || this == FEATURES) {
      ArchiveCheck.enableArchive(builder);
    }
    if (this == ZONES) {
      builder
          .setting("placement.primary_zones", "b")
          .setting("placement.balance_after", "1s")
          .setting("role.slow_primary_timeout", "0s");
    }
    return this == EVICTION ? builder.setting("read.cache_bytes", "16KiB") : builder;
  }

  /** From Java 21, the launcher selects ZGC for this heap size. */
  private List<String> listJavaOptions() {
    return List.of(
        "-Xmx1g",
        "-XX:ActiveProcessorCount=4",
        "-XX:TieredStopAtLevel=" + (this == PRODUCTION ? 4 : 1));
  }

  private LoadSettings createLoad(long seed) {
    LoadSettings small =
        LoadSettings.createSmall(
            getShardCount(), RATE_PER_SECOND, CONSUMER_COUNT, FaultRun.MAX_DURATION, seed);
    if (this != PRODUCTION) {
      return small;
    }
    return new LoadSettings(
        WorkloadKind.SINGLE_ROW,
        Set.of(),
        Collections.nCopies(SHARD_COUNT, PRODUCTION_RATE_PER_SECOND),
        small.consumerCount(),
        small.warmupMs(),
        small.durationMs(),
        small.orderCount(),
        PRODUCTION_KEY_SKEW,
        LoadSettings.getDefaultWriterCount(PRODUCTION_RATE_PER_SECOND),
        small.coldReads(),
        small.keysOnly(),
        Set.of(),
        seed);
  }
}
