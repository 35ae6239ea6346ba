package io.tidemark.it.schema;

import io.tidemark.it.support.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Feeds transactions that need a rewrite and do not fit in a heap of 256 MiB. */
@Timeout(600)
@Tag("long")
class LargeRewriteIT {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.builder().nodeJavaOptions("-Xmx256m").start();
    cluster.executeSql(0, "CREATE DATABASE shop");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void rewritesARowThatExceedsTheHeapLimit() throws Exception {
    cluster.executeSql(
        0,
        "CREATE TABLE shop.keyless_files (data LONGBLOB) SELECT REPEAT('a', 48e6) data",
        "UPDATE shop.keyless_files SET data = REPEAT('b', 48e6)");
    cluster.assertAllCopiesReturn("SELECT data = REPEAT('b', 48e6) FROM shop.keyless_files", "1");
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 1 << 18})
  void rewritesATransactionOfOneGibibyte(int rowCount) throws Exception {
    cluster.executeSql(
        0,
        "DROP TABLE IF EXISTS shop.sized",
        "CREATE TABLE shop.sized (id INT PRIMARY KEY, data LONGBLOB, size INT AS (LENGTH(data)) STORED)",
        """
      INSERT INTO shop.sized (id, data) WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < %d)
      SELECT /*+ SET_VAR(cte_max_recursion_depth = 2M) */ n, REPEAT('x', %d) FROM s
      """
            .formatted(rowCount, (1 << 30) / rowCount));
    cluster.assertAllCopiesReturn("SELECT SUM(size) FROM shop.sized", Integer.toString(1 << 30));
  }
}
