package io.tidemark.server.admin;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.RegisteredGateway;
import io.tidemark.server.topology.Topology;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One node or gateway in the format of Prometheus's HTTP service discovery. Immutable. */
public record PrometheusTarget(List<String> targets, Map<String, String> labels) {
  /** The path at which every node lists all nodes and gateways. */
  public static final String DISCOVERY_PATH = "/v1/topology/prometheus";

  /** Replaces the job's name, so that the alerts on a shard's nodes do not count gateways. */
  private static final String GATEWAY_JOB = "tidemark-gateway";

  static List<PrometheusTarget> listTargets(Topology topology) {
    List<PrometheusTarget> targets = new ArrayList<>();
    for (ClientConfig.Shard shard : topology.listClientShards()) {
      for (ClientConfig.Node node : shard.nodes()) {
        var labels =
            new HashMap<>(Map.of("shard", Integer.toString(shard.shard()), "node", node.id()));
        if (node.isObserver()) {
          labels.put("is_voter", "false");
        }
        targets.add(of(node.httpUrl(), node.zone(), labels));
      }
    }
    for (RegisteredGateway gateway : topology.gateways()) {
      if (gateway.httpUrl() != null) {
        targets.add(
            of(
                gateway.httpUrl(),
                gateway.zone(),
                Map.of("job", GATEWAY_JOB, "node", gateway.id())));
      }
    }
    return targets;
  }

  private static PrometheusTarget of(
      String httpUrl, @Nullable String zone, Map<String, String> nameLabels) {
    URI url = URI.create(httpUrl);
    Map<String, String> labels = new TreeMap<>(nameLabels);
    labels.put("__scheme__", url.getScheme());
    if (zone != null) {
      labels.put("zone", zone);
    }
    return new PrometheusTarget(List.of(url.getAuthority()), labels);
  }
}
