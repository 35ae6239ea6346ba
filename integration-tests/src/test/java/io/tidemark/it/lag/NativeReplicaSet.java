package io.tidemark.it.lag;

import io.tidemark.it.adoption.StockMysql;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.gtid.GtidSet;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.awaitility.Awaitility;

/**
 * A primary and two replicas with native semi-synchronous replication. The replicas have no binlog,
 * no fsync, and as many applier workers as a node starts for disk reads.
 */
final class NativeReplicaSet implements AutoCloseable {
  private static final String PASSWORD = "benchmark";

  private final List<StockMysql> servers = new ArrayList<>();

  void start(Path directory, Map<String, String> sharedOptions) throws Exception {
    for (int index = 0; index < 3; index++) {
      Map<String, String> options = new HashMap<>(sharedOptions);
      String role = index == 0 ? "source" : "replica";
      options.put("plugin_load", "semisync_" + role + ".so");
      options.put("rpl_semi_sync_" + role + "_enabled", "ON");
      options.put("innodb_flush_log_at_trx_commit", index == 0 ? "1" : "0");
      options.put("log_replica_updates", "OFF");
      options.put("performance_schema", "OFF");
      options.put("replica_parallel_workers", "16");
      options.put("max_connections", "1000");
      servers.add(
          StockMysql.create(
              Files.createDirectory(directory.resolve("native-" + index)), PASSWORD, options));
    }
    for (StockMysql replica : servers.subList(1, servers.size())) {
      replica.execute(
          "CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_AUTO_POSITION = 1, GTID_ONLY = 1,"
              + " REQUIRE_ROW_FORMAT = 1, GET_SOURCE_PUBLIC_KEY = 1, SOURCE_PORT = "
              + servers.get(0).getEndpoint().port(),
          "START REPLICA USER = 'admin' PASSWORD = '" + PASSWORD + "'");
    }
  }

  Connection openPrimaryConnection() throws SQLException {
    return servers.get(0).getEndpoint().openConnection();
  }

  /** Returns how many transactions the most current replica has applied. */
  long readAppliedCount() throws SQLException {
    return Math.max(readExecutedCount(servers.get(1)), readExecutedCount(servers.get(2)));
  }

  void waitForReplicas() throws SQLException {
    long committedCount = readExecutedCount(servers.get(0));
    for (StockMysql server : servers) {
      Awaitility.await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> readExecutedCount(server) >= committedCount);
    }
  }

  @Override
  public void close() {
    servers.forEach(StockMysql::close);
  }

  private static long readExecutedCount(StockMysql server) throws SQLException {
    return GtidSet.parse(server.queryValue("@@gtid_executed")).countGtids();
  }
}
