package io.tidemark.it.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientOptions;
import io.tidemark.it.routing.ReadBackConsumers.Period;
import io.tidemark.it.routing.RoutedCluster.SlowableServer;
import io.tidemark.it.support.TestCluster;
import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Slows down one replica or gateway, which keeps responding, under consumers that check all. */
@Timeout(300)
class SlowServerIT {
  private static final int CONSUMER_COUNT = 6;
  private static final int PERIOD_MS = 1000;

  private static RoutedCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = new RoutedCluster(TestCluster.builder(), 2, "-Xmx256m -XX:TieredStopAtLevel=1");
    cluster.startWriters(100);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({
    "STOPPED_200_OF_400_MS, false, false",
    "LAG_OF_100_MS, false, false",
    "HALF_OF_THE_BANDWIDTH, false, false",
    "LAG_OF_100_MS, true, false",
    "STOPPED_200_OF_400_MS, true, true"
  })
  void consumersLeaveTheSlowServerAndNeverUseThePrimary(
      ServerFault fault, boolean usesGateways, boolean redundantStreams) throws Exception {
    List<SlowableServer> servers = usesGateways ? cluster.gateways : cluster.listReplicas();
    String primaryId = cluster.cluster.waitForPrimary(0).id();
    var config = cluster.createConfig(usesGateways ? servers : List.of());
    ClientOptions options = ClientOptions.DEFAULTS.withRedundantStreams(redundantStreams);
    try (var consumers = new ReadBackConsumers(config, options, CONSUMER_COUNT, 1)) {
      Period control = consumers.measurePeriod(PERIOD_MS);
      SlowableServer slow =
          Collections.max(
              servers, Comparator.comparingDouble(server -> control.computeShare(server.id)));
      long initialBytes = slow.getSentBytes();
      Thread.sleep(PERIOD_MS);
      long bytesPerSecond = slow.getSentBytes() - initialBytes;
      // A link that is too small may keep the clients that it can carry.
      double maxShare =
          fault == ServerFault.HALF_OF_THE_BANDWIDTH ? control.computeShare(slow.id) / 2 : 0;

      AutoCloseable injectedFault = fault.inject(slow, bytesPerSecond);
      try (injectedFault) {
        cluster.cluster.waitUntil(
            "the consumers have left " + slow.id,
            () -> consumers.measurePeriod(PERIOD_MS).computeShare(slow.id) <= maxShare);
      }

      assertThat(consumers.violations).isEmpty();
      assertThat(consumers.answeringServers).doesNotContain(primaryId);
    }
  }

  @Test
  void primaryAnswersWhileTheOnlyReachableReplicaHasNoLeader() throws Exception {
    List<SlowableServer> replicas = cluster.listReplicas();
    String primaryId = cluster.cluster.waitForPrimary(0).id();
    try (var consumers =
        new ReadBackConsumers(cluster.createConfig(List.of()), ClientOptions.DEFAULTS, 1, 1)) {
      replicas.get(0).setCutOffFromClients(true);
      replicas.get(1).setCutOffFromPeers(true);
      cluster.cluster.waitUntil(
          "the primary answers or a read fails",
          () -> consumers.answeringServers.contains(primaryId) || !consumers.violations.isEmpty());
      assertThat(consumers.violations).isEmpty();
    } finally {
      replicas.get(0).setCutOffFromClients(false);
      replicas.get(1).setCutOffFromPeers(false);
      cluster.cluster.waitUntilHealthy();
    }
  }
}
