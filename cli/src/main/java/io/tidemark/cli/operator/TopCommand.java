package io.tidemark.cli.operator;

import io.tidemark.cli.support.BaseCommand;
import io.tidemark.cli.support.ClientConfigOption;
import io.tidemark.cli.support.CommandException;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.RegisteredGateway;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.json.Json;
import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.admin.TopologyClient;
import io.tidemark.server.admin.UsageClient;
import io.tidemark.server.admission.UsageReport;
import io.tidemark.server.topology.Topology;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code top} command. Not thread-safe. */
@Command(
    name = "top",
    description = "Show reads, events and bytes by API key, and the rows with the most lock waits.")
public final class TopCommand extends BaseCommand {
  @Mixin private ClientConfigOption clientConfig;

  @Option(
      names = "--shard",
      paramLabel = "S",
      description = "Only this shard's nodes, and the gateways that serve it among others.")
  private @Nullable Integer shard;

  @Option(
      names = "--interval",
      paramLabel = "TIME",
      defaultValue = "2s",
      description = "The measured time. Default: ${DEFAULT-VALUE}.")
  private Duration interval;

  @Option(names = "--json", description = "Print JSON instead of tables.")
  private boolean isJson;

  @Override
  protected void run() throws IOException, InterruptedException {
    checkUsage(interval.toMillis() >= 100, "--interval must be at least 100ms");
    AdminClient client = new AdminClient(clientConfig.load());
    UsageClient usageClient = new UsageClient(client);
    Map<String, String> urlsByServer = listServers(client);

    Map<String, UsageReport> starts = fetchAll(urlsByServer, usageClient::fetchUsage);
    long endNs = System.nanoTime() + interval.toNanos();
    urlsByServer.keySet().retainAll(starts.keySet());
    if (starts.isEmpty()) {
      throw new CommandException("no node or gateway reported its usage");
    }
    Map<String, String> urlsByPrimary = new LinkedHashMap<>();
    for (NodeStatus node : shard == null ? client.fetchStatuses() : client.fetchStatuses(shard)) {
      if (node.role() == NodeRole.PRIMARY) {
        urlsByPrimary.put(node.id(), client.getNode(node.id()).httpUrl());
      }
    }
    var lockWaits = fetchAll(urlsByPrimary, usageClient::fetchLockWaits);
    Thread.sleep(Math.max(0, (endNs - System.nanoTime()) / 1_000_000));

    TopReport report =
        TopReport.create(starts, fetchAll(urlsByServer, usageClient::fetchUsage), lockWaits);
    printResult(isJson ? Json.MAPPER.writeValueAsString(report) : report.formatTables());
  }

  private Map<String, String> listServers(AdminClient client) throws InterruptedException {
    Map<String, String> urlsByServer = new LinkedHashMap<>();
    List<ClientConfig.Node> nodes =
        shard == null ? client.getNodes() : client.getConfig().getNodes(shard);
    nodes.forEach(node -> urlsByServer.put(node.id(), node.httpUrl()));
    for (RegisteredGateway gateway :
        new TopologyClient(client).fetchTopology().map(Topology::gateways).orElse(List.of())) {
      if (shard != null && !gateway.servesShard(shard)) {
        continue;
      }
      String url = gateway.httpUrl();
      if (url == null) {
        printProgress("Warning: gateway " + gateway.id() + " has no HTTP listener and is omitted");
      } else {
        urlsByServer.put(gateway.id(), url);
      }
    }
    return urlsByServer;
  }

  /** Sends the requests concurrently, and omits the servers that fail. */
  private <T> Map<String, T> fetchAll(
      Map<String, String> urlsByServer, Function<String, CompletableFuture<T>> request)
      throws InterruptedException {
    Map<String, CompletableFuture<T>> futures = new LinkedHashMap<>();
    urlsByServer.forEach((server, url) -> futures.put(server, request.apply(url)));
    Map<String, T> results = new LinkedHashMap<>();
    for (var future : futures.entrySet()) {
      try {
        results.put(future.getKey(), future.getValue().get());
      } catch (ExecutionException e) {
        String cause = Objects.requireNonNullElse(e.getCause(), e).getMessage();
        printProgress("Warning: " + future.getKey() + " is omitted: " + cause);
      }
    }
    return results;
  }
}
