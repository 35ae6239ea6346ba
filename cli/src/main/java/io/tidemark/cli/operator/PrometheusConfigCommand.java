package io.tidemark.cli.operator;

import io.tidemark.cli.support.BaseCommand;
import io.tidemark.cli.support.ClientConfigOption;
import io.tidemark.client.ClientConfig;
import io.tidemark.server.admin.PrometheusTarget;
import io.tidemark.server.config.ConfigValue;
import io.tidemark.server.config.ShardSpec;
import java.io.IOException;
import java.net.URI;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code prometheus-config} command. Not thread-safe. */
@Command(
    name = "prometheus-config",
    description = "Print a Prometheus configuration that discovers and scrapes every node.")
public final class PrometheusConfigCommand extends BaseCommand {
  private static final int MAX_SEED_COUNT = 6;

  @Mixin private ClientConfigOption clientConfig;

  @Option(
      names = "--key-file",
      paramLabel = "FILE",
      defaultValue = "/etc/prometheus/tidemark-key",
      description = "Where Prometheus finds an API key. Default: ${DEFAULT-VALUE}.")
  private String keyFile;

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      defaultValue = "/etc/prometheus/tidemark-ca.pem",
      description =
          "Where Prometheus finds a copy of credentials/ca.pem. Default: ${DEFAULT-VALUE}.")
  private String authorityFile;

  @Override
  protected void run() throws IOException, InterruptedException {
    ClientConfig config = clientConfig.load();
    Map<String, Object> job = new LinkedHashMap<>();
    job.put("job_name", "tidemark");
    job.put("scrape_interval", "15s");
    List<ClientConfig.Node> seeds = selectSeeds(config);
    addCredentials(job, seeds);
    job.put("http_sd_configs", seeds.stream().map(this::describeDiscovery).toList());
    printResult(ConfigValue.formatYaml(Map.of("scrape_configs", List.of(job))).stripTrailing());
  }

  /** Returns nodes of as many shards and zones as possible. Prometheus merges their lists. */
  private static List<ClientConfig.Node> selectSeeds(ClientConfig config) {
    Set<ClientConfig.Node> seeds = new LinkedHashSet<>();
    for (int round = 0; round < ShardSpec.NODES_PER_SHARD; round++) {
      for (ClientConfig.Shard shard : config.shards()) {
        seeds.add(shard.nodes().get((shard.shard() + round) % shard.nodes().size()));
      }
    }
    return seeds.stream().limit(MAX_SEED_COUNT).toList();
  }

  private Map<String, Object> describeDiscovery(ClientConfig.Node seed) {
    Map<String, Object> discovery = new LinkedHashMap<>();
    discovery.put(
        "url", URI.create(seed.httpUrl()).resolve(PrometheusTarget.DISCOVERY_PATH).toString());
    discovery.put("refresh_interval", "15s");
    addCredentials(discovery, List.of(seed));
    return discovery;
  }

  private void addCredentials(Map<String, Object> section, List<ClientConfig.Node> nodes) {
    // The service discovery of Prometheus 2.42 has no default type.
    section.put(
        "authorization", new TreeMap<>(Map.of("type", "Bearer", "credentials_file", keyFile)));
    if (nodes.stream().anyMatch(ClientConfig.Node::usesTls)) {
      section.put("tls_config", Map.of("ca_file", authorityFile));
    }
  }
}
