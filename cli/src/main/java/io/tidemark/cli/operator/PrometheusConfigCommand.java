package io.tidemark.cli.operator;

import io.tidemark.cli.support.BaseCommand;
import io.tidemark.cli.support.ClientConfigOption;
import io.tidemark.client.ClientConfig;
import io.tidemark.server.config.ConfigValue;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code prometheus-config} command. Not thread-safe. */
@Command(
    name = "prometheus-config",
    description = "Print a Prometheus configuration that scrapes every node.")
public final class PrometheusConfigCommand extends BaseCommand {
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
    job.put("authorization", Map.of("credentials_file", keyFile));
    List<Map<String, Object>> targets = new ArrayList<>();
    for (ClientConfig.Shard shard : config.shards()) {
      for (ClientConfig.Node node : shard.nodes()) {
        targets.add(describeTarget(shard.shard(), node));
        if (node.usesTls()) {
          job.put("tls_config", Map.of("ca_file", authorityFile));
        }
      }
    }
    job.put("static_configs", targets);
    printResult(ConfigValue.formatYaml(Map.of("scrape_configs", List.of(job))).stripTrailing());
  }

  private static Map<String, Object> describeTarget(int shard, ClientConfig.Node node) {
    URI url = URI.create(node.httpUrl());
    Map<String, String> labels =
        Map.of("__scheme__", url.getScheme(), "shard", Integer.toString(shard), "node", node.id());
    return new TreeMap<>(
        Map.of("targets", List.of(url.getAuthority()), "labels", new TreeMap<>(labels)));
  }
}
