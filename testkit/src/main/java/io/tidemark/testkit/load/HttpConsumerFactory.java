package io.tidemark.testkit.load;

import io.netty.channel.EventLoopGroup;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.ClientTls;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.internal.transport.NettyTransport;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.testkit.cluster.NodeHttp;
import io.tidemark.testkit.workload.BenchSchema;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;

/** Spreads HTTP consumers over I/O threads and each shard's current replicas. Not thread-safe. */
final class HttpConsumerFactory implements AutoCloseable {
  private static final Duration HEALTH_TIMEOUT = Duration.ofSeconds(30);

  private record IoThread(EventLoopGroup eventLoop, JsonDecoder decoder) {}

  private final String apiKey;
  private final SSLContext sslContext;
  private final Consumer<Throwable> onFailure;
  private final Map<TableName, TableSchema> schemas = new HashMap<>();
  private final List<List<URI>> replicasByShard = new ArrayList<>();
  private final Map<Integer, IoThread> threadsByIndex = new HashMap<>();

  HttpConsumerFactory(
      ClientConfig config,
      BenchSchema schema,
      List<Token> startTokens,
      Consumer<Throwable> onFailure)
      throws IOException, InterruptedException {
    this.apiKey = config.apiKey();
    this.sslContext = ClientTls.createSslContext(config);
    this.onFailure = onFailure;
    loadSchemas(config, schema, startTokens.get(0));
    NodeHttp http = new NodeHttp(config);
    for (int shard = 0; shard < startTokens.size(); shard++) {
      replicasByShard.add(findReplicas(http, config.shards().get(shard)));
    }
  }

  HttpConsumer createConsumer(int consumerIndex, int threadIndex, int shard)
      throws InterruptedException {
    IoThread thread =
        threadsByIndex.computeIfAbsent(
            threadIndex,
            unused ->
                new IoThread(
                    NettyTransport.createEventLoopGroup(1, "bench-http"),
                    new JsonDecoder(schemas)));
    List<URI> replicas = replicasByShard.get(shard);
    URI replica = replicas.get(consumerIndex % replicas.size());
    return new HttpConsumer(
        new HttpChannels(thread.eventLoop(), replica, sslContext, apiKey, onFailure),
        thread.decoder());
  }

  @Override
  public void close() {
    for (IoThread thread : threadsByIndex.values()) {
      thread.eventLoop().shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
    }
  }

  private void loadSchemas(ClientConfig config, BenchSchema schema, Token token)
      throws InterruptedException {
    List<String> names = new ArrayList<>(BenchSchema.MIXED_TABLES);
    names.addAll(List.of(BenchSchema.MARKERS, BenchSchema.CUSTOMERS));
    try (TidemarkClient client = TidemarkClient.connect(config)) {
      for (String name : names) {
        TableName table = schema.getTable(name);
        try {
          schemas.put(table, client.read(token, table, List.of()).schema());
        } catch (TidemarkException e) {
          // Only the mixed workload has all tables.
          if (e.getCode() != ErrorCode.UNKNOWN_TABLE) {
            throw e;
          }
        }
      }
    }
  }

  private static List<URI> findReplicas(NodeHttp http, ClientConfig.Shard shard)
      throws IOException, InterruptedException {
    List<URI> replicas = new ArrayList<>();
    for (ClientConfig.Node node : shard.nodes()) {
      var health = http.sendGet(node, "/health/replica", HEALTH_TIMEOUT, BodyHandlers.discarding());
      if (health.statusCode() == 200) {
        replicas.add(URI.create(node.httpUrl()));
      }
    }
    if (replicas.isEmpty()) {
      throw new IOException("shard " + shard.shard() + " has no replica for HTTP consumers");
    }
    return replicas;
  }
}
