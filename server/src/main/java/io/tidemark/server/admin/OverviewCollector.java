package io.tidemark.server.admin;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.ClientTls;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.json.Json;
import java.io.IOException;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the overview of every node of the cluster. Thread-safe.
 *
 * <p>It paces its requests and runs them on one thread, because a burst of one thread per node
 * competes with this node's Raft threads.
 */
final class OverviewCollector implements AutoCloseable {
  static final String NODE_PATH = "/v1/console/node";
  static final String FAILOVERS_PATH = "/v1/console/failovers";

  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final long REQUEST_SPACING_MS = 3;

  /** How long a collection waits for a node whose previous request failed. */
  private static final long FAILED_NODE_TIMEOUT_MS = 200;

  private final Supplier<ClientConfig> configs;
  private final Map<String, NodeOverview> failuresByNodeId = new ConcurrentHashMap<>();
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("console", true));

  // Confined to the executor, and created on first use.
  private @Nullable HttpClient client;
  private @Nullable String trustedAuthorities;

  /** {@code configs} gives the current addresses and authorities. */
  OverviewCollector(Supplier<ClientConfig> configs) {
    this.configs = configs;
  }

  /** Returns one overview per node, in the order of the configuration. Does not block. */
  CompletableFuture<List<NodeOverview>> collectOverviews() {
    return CompletableFuture.completedFuture(configs.get())
        .thenComposeAsync(this::queryNodes, executor);
  }

  /**
   * Returns the changes that the reachable nodes of {@code shard} have recorded. Does not block.
   */
  CompletableFuture<List<PrimaryChange>> collectFailovers(int shard) {
    ClientConfig config = configs.get();
    CompletableFuture<Stream<PrimaryChange>> records =
        CompletableFuture.completedFuture(Stream.empty());
    for (ClientConfig.Node node : config.getNodes(shard)) {
      CompletableFuture<Stream<PrimaryChange>> nodeRecords =
          CompletableFuture.completedFuture(node)
              .thenComposeAsync(
                  target -> fetchJson(config, target, FAILOVERS_PATH, PrimaryChange[].class),
                  executor)
              .thenApply(Arrays::stream)
              .exceptionally(failure -> Stream.empty());
      records = records.thenCombine(nodeRecords, Stream::concat);
    }
    return records.thenApply(changes -> PrimaryChange.mergeRecords(changes.toList()));
  }

  private CompletableFuture<List<NodeOverview>> queryNodes(ClientConfig config) {
    List<CompletableFuture<NodeOverview>> results = new ArrayList<>();
    for (ClientConfig.Shard shard : config.shards()) {
      for (ClientConfig.Node node : shard.nodes()) {
        Executor delayed =
            CompletableFuture.delayedExecutor(
                results.size() * REQUEST_SPACING_MS, TimeUnit.MILLISECONDS, executor);
        results.add(
            CompletableFuture.completedFuture(node)
                .thenComposeAsync(target -> queryNode(config, shard.shard(), target), delayed));
      }
    }
    return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> results.stream().map(CompletableFuture::join).toList());
  }

  private CompletableFuture<NodeOverview> queryNode(
      ClientConfig config, int shard, ClientConfig.Node node) {
    NodeOverview previousFailure = failuresByNodeId.get(node.id());
    CompletableFuture<NodeOverview> result =
        fetchJson(config, node, NODE_PATH, NodeOverview.class)
            .handle(
                (overview, failure) -> {
                  if (failure == null) {
                    failuresByNodeId.remove(node.id());
                    return overview;
                  }
                  var down =
                      new NodeOverview(
                          AdminClient.createDownStatus(shard, node, describeFailure(failure)),
                          null);
                  failuresByNodeId.put(node.id(), down);
                  return down;
                });
    // A copy, so that a late response still clears the failure for the next collection.
    return previousFailure == null
        ? result
        : result
            .copy()
            .completeOnTimeout(previousFailure, FAILED_NODE_TIMEOUT_MS, TimeUnit.MILLISECONDS);
  }

  private static String describeFailure(Throwable failure) {
    Throwable cause = TidemarkException.unwrapFailure(failure);
    if (cause instanceof HttpTimeoutException || cause instanceof TimeoutException) {
      return "no response within " + TIMEOUT.toSeconds() + " s";
    }
    return cause instanceof ConnectException
        ? "the connection failed"
        : Objects.requireNonNullElse(cause.getMessage(), cause.toString());
  }

  private <T> CompletableFuture<T> fetchJson(
      ClientConfig config, ClientConfig.Node node, String path, Class<T> type) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(node.httpUrl()).resolve(path))
            .header("Authorization", "Bearer " + config.apiKey())
            .timeout(TIMEOUT)
            .build();
    return getClient(config)
        .sendAsync(request, HttpResponse.BodyHandlers.ofByteArray())
        .thenApply(response -> parseResponse(response, type))
        // The request's own timeout ends when the response's headers arrive.
        .orTimeout(2 * TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }

  private HttpClient getClient(ClientConfig config) {
    if (client == null || !Objects.equals(trustedAuthorities, config.caCertificate())) {
      trustedAuthorities = config.caCertificate();
      client =
          HttpClient.newBuilder()
              .version(HttpClient.Version.HTTP_1_1)
              .proxy(HttpClient.Builder.NO_PROXY)
              .sslContext(ClientTls.createSslContext(config))
              .executor(executor)
              .build();
    }
    return client;
  }

  private static <T> T parseResponse(HttpResponse<byte[]> response, Class<T> type) {
    try {
      if (response.statusCode() != HttpURLConnection.HTTP_OK) {
        throw new IOException("unexpected HTTP status " + response.statusCode());
      }
      return Json.MAPPER.readValue(response.body(), type);
    } catch (IOException e) {
      throw new CompletionException(e);
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
