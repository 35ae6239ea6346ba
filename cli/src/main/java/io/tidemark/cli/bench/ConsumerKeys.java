package io.tidemark.cli.bench;

import io.tidemark.cli.operator.ClusterKeys;
import io.tidemark.client.ClientConfig;
import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.security.ApiKeyRecord;
import io.tidemark.server.security.ApiKeys;
import io.tidemark.testkit.load.Scenario;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The API keys of one run's resumed consumers, which allow only its database. Not thread-safe. */
final class ConsumerKeys {
  private final ClientConfig config;
  private final ClusterKeys keys;
  private final List<String> names = new ArrayList<>();

  ConsumerKeys(ClientConfig config, Consumer<String> warningPrinter) {
    this.config = config;
    keys = new ClusterKeys(new AdminClient(config), warningPrinter);
  }

  void createKeys(String database, int keyCount) throws InterruptedException {
    for (int index = 0; index < keyCount; index++) {
      String name = database + "-" + index;
      String key = Scenario.deriveApiKey(config.apiKey(), database, index);
      keys.createKey(new ApiKeyRecord(name, ApiKeys.hashKey(key), List.of(database + ".*")));
      names.add(name);
    }
  }

  void revokeKeys() throws InterruptedException {
    for (String name : names) {
      keys.revokeKey(name);
    }
  }
}
