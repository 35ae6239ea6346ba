package io.tidemark.server.admin;

import io.tidemark.client.ClientConfig;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One node in the format of Prometheus's HTTP service discovery. Immutable. */
public record PrometheusTarget(List<String> targets, Map<String, String> labels) {
  /** The path at which every node lists all nodes. */
  public static final String DISCOVERY_PATH = "/v1/topology/prometheus";

  static List<PrometheusTarget> listTargets(List<ClientConfig.Shard> shards) {
    return shards.stream()
        .flatMap(shard -> shard.nodes().stream().map(node -> of(shard.shard(), node)))
        .toList();
  }

  private static PrometheusTarget of(int shard, ClientConfig.Node node) {
    URI url = URI.create(node.httpUrl());
    Map<String, String> labels =
        new TreeMap<>(
            Map.of(
                "__scheme__",
                url.getScheme(),
                "shard",
                Integer.toString(shard),
                "node",
                node.id()));
    if (node.zone() != null) {
      labels.put("zone", node.zone());
    }
    return new PrometheusTarget(List.of(url.getAuthority()), labels);
  }
}
