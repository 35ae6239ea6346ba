package io.tidemark.it.schema;

import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import java.util.List;
import org.junit.jupiter.api.Test;

class CacheAgeIT {
  /** The copies stay equal, so no comparison clears the caches. */
  @Test
  void cachedRowEndsAfterAChangeWithoutAnEvent() throws Exception {
    try (TestCluster cluster = TestCluster.builder().setting("read.max_cache_age", "3s").start();
        TidemarkClient client = cluster.connectClient()) {
      cluster.executeSql(
          0,
          "CREATE DATABASE shop",
          "CREATE TABLE shop.orders (id INT PRIMARY KEY, total INT)",
          "INSERT INTO shop.orders VALUES (1, 10)");
      Token token = cluster.getCommitToken(client, 0);
      for (String nodeId : List.of("s0-a", "s0-b", "s0-c")) {
        new RepairCluster(cluster).damageCopy(nodeId, "UPDATE shop.orders SET total = 11");
      }

      cluster.waitUntil(
          "a read returns MySQL's row",
          () -> client.readRow(token, "shop.orders", Key.of(1)).getLong("total") == 11);
    }
  }
}
