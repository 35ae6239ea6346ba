package io.tidemark.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.tidemark.client.ClientConfig;
import io.tidemark.mysql.control.AccountRole;
import io.tidemark.mysql.control.ServiceAccount;
import io.tidemark.protocol.json.Json;
import io.tidemark.server.config.Credentials;
import io.tidemark.server.consensus.Consensus;
import io.tidemark.server.security.ApiKeyRecord;
import io.tidemark.server.security.ApiKeys;
import io.tidemark.server.security.KeyQuota;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ServiceKeySynchronizerTest {
  private static final String SHARD_JSON =
      """
      {"shard": %1$d, "nodes": [{"id": "s%<d-a", "address": "127.0.0.1:%2$d",
       "mysql_address": "127.0.0.1:%<d", "http_url": "http://127.0.0.1:%<d"}]}\
      """;

  private final ServiceKeyStore store = new ServiceKeyStore(new ApiKeys(Credentials.generate()));
  private final AtomicBoolean isUpgraded = new AtomicBoolean();
  private final Semaphore commits = new Semaphore(0);

  @Test
  @SuppressWarnings("try") // The synchronizer works on its own threads.
  void copiesQuotasColumnListsAndAdminAccountsOnlyOnceTheShardIsUpgraded() throws Exception {
    var key = new ApiKeyRecord("search", ApiKeys.hashKey("secret"), List.of("*"));
    var listKey = ApiKeyRecord.create("dispatch", "other", List.of("shop.orders(id)"));
    var remote =
        new ServiceKeyList(
            List.of(listKey, key),
            Set.of(),
            List.of(ServiceAccount.create("dba", AccountRole.ADMIN, "a-long-enough-password")),
            List.of(new KeyQuota(key.sha256(), 1, 100, 0)));
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        ServiceKeyRoutes.KEYS_PATH,
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(Json.toBytes(remote));
          exchange.close();
        });
    server.start();
    int port = server.getAddress().getPort();
    ClientConfig config =
        Json.MAPPER.readValue(
            "{\"api_key\": \"k\", \"admin_key\": \"a\", \"shards\": [%s, %s]}"
                .formatted(SHARD_JSON.formatted(0, port), SHARD_JSON.formatted(1, port)),
            ClientConfig.class);

    try (var synchronizer = new ServiceKeySynchronizer(0, () -> config, store, createConsensus())) {
      commits.acquire();
      assertThat(store.getKeyList()).isEqualTo(new ServiceKeyList(List.of(key), Set.of()));
      isUpgraded.set(true);
      commits.acquire();
      assertThat(store.getKeyList()).isEqualTo(remote);
    } finally {
      server.stop(0);
    }
  }

  private Consensus createConsensus() {
    return (Consensus)
        Proxy.newProxyInstance(
            Consensus.class.getClassLoader(),
            new Class<?>[] {Consensus.class},
            (proxy, method, arguments) -> {
              if (method.getName().equals("isEnabled")) {
                return isUpgraded.get();
              }
              byte[] result = store.applyCommand((byte[]) arguments[1]);
              commits.release();
              return CompletableFuture.completedFuture(result);
            });
  }
}
