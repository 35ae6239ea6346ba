package io.tidemark.testkit.replay;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.StartPosition;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLConnection;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** The interfaces of a running loopback cluster that holds an {@link OrderArchive}. Thread-safe. */
final class ArchiveCluster {
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(20);

  private final String launcher;
  private final Path configFile;
  private final ClientConfig config;

  /** The first two {@code arguments} are the launcher and the client configuration file. */
  ArchiveCluster(String[] arguments) throws IOException {
    launcher = arguments[0];
    configFile = Path.of(arguments[1]);
    config = ClientConfig.load(configFile);
  }

  List<ClientConfig.Node> getNodes() {
    return config.getNodes(0);
  }

  TidemarkClient connectClient(List<ClientConfig.Node> nodes) {
    return connectClient(nodes, config.apiKey());
  }

  TidemarkClient connectWithNewKey(ClientConfig.Node node) throws IOException {
    Process process =
        createCommand(
                "keys",
                "create",
                "replay-" + System.currentTimeMillis(),
                "--table=" + OrderArchive.TABLE)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    try (var output = process.inputReader()) {
      return connectClient(List.of(node), output.readLine());
    }
  }

  private static TidemarkClient connectClient(List<ClientConfig.Node> nodes, String apiKey) {
    return TidemarkClient.connect(
        new ClientConfig(
            apiKey, null, null, null, List.of(new ClientConfig.Shard(0, nodes)), List.of()));
  }

  /** Returns a replica once both have applied the log. */
  ClientConfig.Node waitForReplicas() throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(CATCH_UP_TIMEOUT);
    while (Instant.now().isBefore(deadline)) {
      List<ClientConfig.Node> replicas = getNodes().stream().filter(this::isReplica).toList();
      if (replicas.size() == 2) {
        return replicas.get(0);
      }
      Thread.sleep(100);
    }
    throw new IOException("shard 0 lacks a replica after " + CATCH_UP_TIMEOUT);
  }

  private boolean isReplica(ClientConfig.Node node) {
    try {
      openHttpResponse(node, "/health/replica").close();
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  InputStream openHttpResponse(ClientConfig.Node node, String path) throws IOException {
    URLConnection connection = URI.create(node.httpUrl() + path).toURL().openConnection();
    connection.setRequestProperty("Authorization", "Bearer " + config.apiKey());
    return connection.getInputStream();
  }

  ProcessBuilder createCommand(String... arguments) {
    List<String> command = new ArrayList<>(List.of(launcher));
    command.addAll(List.of(arguments));
    command.add("--client-config=" + configFile);
    return new ProcessBuilder(command);
  }

  ProcessBuilder createFreshConsumer(StartPosition from, long eventCount) {
    return new ProcessBuilder(
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "--enable-native-access=ALL-UNNAMED",
        "--class-path=" + System.getProperty("java.class.path"),
        FreshConsumer.class.getName(),
        configFile.toString(),
        from.toString(),
        Long.toString(eventCount));
  }

  /** Receives row events until {@code maxCount} or {@code deadline}, and returns their count. */
  long consumeRows(ClientConfig.Node node, StartPosition from, long maxCount, Instant deadline)
      throws InterruptedException {
    long rowCount = 0;
    try (TidemarkClient client = connectClient(List.of(node));
        Subscription subscription =
            client.subscribe(
                SubscriptionRequest.builder().table(OrderArchive.TABLE).from(from).build())) {
      while (rowCount < maxCount && Instant.now().isBefore(deadline)) {
        for (ChangeEvent event : subscription.poll(Duration.ofMillis(50))) {
          if (event.key() != null && event.key().getLong(0) >= 0) {
            rowCount++;
          }
        }
      }
    }
    return rowCount;
  }
}
