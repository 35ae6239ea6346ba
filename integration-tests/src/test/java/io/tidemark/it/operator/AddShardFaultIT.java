package io.tidemark.it.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.operator.FaultedCommand.Fault;
import io.tidemark.it.support.TestCluster;
import java.io.IOException;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** {@code cluster add-shard} under load, with a fault at each step. */
@Tag("long")
@Timeout(600)
class AddShardFaultIT {
  /** A shard cannot be removed, so a new cluster follows one with this many. */
  private static final int MAX_SHARD_COUNT = 4;

  private static LoadedCluster loaded;
  private static TestCluster cluster;

  private enum Step {
    CONNECTED,
    RESERVED,
    SEED_STARTED,
    /** The new shard's leader reports to the home shard, which activates it. */
    ELECTED
  }

  @BeforeEach
  void provideCluster() throws Exception {
    if (loaded != null && cluster.getConfig().shards().size() >= MAX_SHARD_COUNT) {
      stopCluster();
    }
    if (loaded == null) {
      // The builder reserves the ports of one more shard, in case a command adds two.
      loaded =
          LoadedCluster.start(
              TestCluster.builder()
                  .shardCount(MAX_SHARD_COUNT + 1)
                  .configure(config -> config.withShards(config.shards().subList(0, 1))),
              1);
      cluster = loaded.cluster();
    }
  }

  @AfterAll
  static void stopCluster() throws Exception {
    LoadedCluster previous = loaded;
    loaded = null;
    if (previous != null) {
      previous.close();
    }
  }

  /** The subject is the seed, which has no process at the first steps, and is the first primary. */
  static Stream<Arguments> listCases() {
    return FaultedCommand.listCases(Step.values())
        .filter(
            arguments -> {
              var fault = (Fault) arguments.get()[1];
              boolean hasSeed = ((Step) arguments.get()[0]).compareTo(Step.SEED_STARTED) >= 0;
              return !fault.hitsPrimary() && (hasSeed || !fault.hitsSubject());
            });
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void addsOneShard(Step step, Fault fault) throws Exception {
    int shard = cluster.getConfig().shards().size();
    String seedId = "s" + shard + "-a";
    try (var command =
        new FaultedCommand(cluster, "add-shard-" + step + "-" + fault, "cluster", "add-shard")) {
      command.pauseAtStep(
          switch (step) {
            case CONNECTED -> command::hasConnection;
            case RESERVED -> () -> FaultedCommand.fetchTopology(cluster).shards().size() > shard;
            case SEED_STARTED -> () -> hasReachedTerm(seedId, 0);
            case ELECTED -> () -> hasReachedTerm(seedId, 1);
          });
      command.injectFault(fault, shard, seedId);
      command.completeCommand();
    }

    loaded.verifyRecovery();
    assertThat(cluster.getConfig().shards()).hasSize(shard + 1);
    cluster.waitUntil(
        "shard " + shard + " is active",
        () -> FaultedCommand.fetchTopology(cluster).listRoutedShards().size() == shard + 1);
    try (var load = new ReadBackLoad(cluster, shard, "counters")) {
      load.waitForProgress();
    }
  }

  /** Returns whether {@code nodeId} responds, and has reached {@code term}. */
  private static boolean hasReachedTerm(String nodeId, long term) throws IOException {
    return FaultedCommand.isListed(cluster, nodeId)
        && Objects.requireNonNullElse(
                FaultedCommand.createAdminClient(cluster).fetchStatus(nodeId).term(), -1L)
            >= term;
  }
}
