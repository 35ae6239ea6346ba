package io.tidemark.testkit.cluster;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.TidemarkClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Creates Java clients that cannot move away from one node or gateway. Thread-safe. */
public final class SingleServerClients {
  private static final ClientOptions OPTIONS =
      ClientOptions.DEFAULTS.withRequestTimeout(Duration.ofMillis(500));

  private SingleServerClients() {}

  /**
   * Returns a client with a short request timeout for each node of {@code shard} and for each
   * gateway of {@code config}. The caller closes them.
   */
  public static List<TidemarkClient> connectAll(ClientConfig config, int shard) {
    return Stream.concat(
            config.getNodes(shard).stream().map(node -> restrictToNode(config, shard, node)),
            config.gateways().stream().map(gateway -> config.withGateways(List.of(gateway))))
        .map(restricted -> TidemarkClient.connect(restricted, OPTIONS))
        .toList();
  }

  /** Returns a configuration in which {@code node} is the only copy of {@code shard}. */
  public static ClientConfig restrictToNode(
      ClientConfig config, int shard, ClientConfig.Node node) {
    List<ClientConfig.Shard> shards = new ArrayList<>(config.shards());
    shards.set(shard, new ClientConfig.Shard(shard, List.of(node)));
    return new ClientConfig(
            config.apiKey(), null, config.mysql(), config.caCertificate(), shards, List.of())
        .withFixedAddresses();
  }
}
