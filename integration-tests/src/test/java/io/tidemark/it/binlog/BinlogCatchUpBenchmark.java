package io.tidemark.it.binlog;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.adoption.StockMysql;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.mysql.protocol.DumpClient;
import io.tidemark.protocol.HostPort;
import java.io.OutputStream;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Times readers of the same transactions from a binlog address and from a stock source in turn. */
class BinlogCatchUpBenchmark {
  private static final int WRITER_COUNT = 32;
  private static final int ROUND_COUNT = 5;
  private static final int TRANSACTION_COUNT = Integer.getInteger("binlog.transactions", 64_000);
  private static final int ROWS_PER_TRANSACTION = Integer.getInteger("binlog.rows", 1);

  @Test
  void timeCatchUp(@TempDir Path directory) throws Exception {
    try (TestCluster cluster =
        TestCluster.builder().nodeJavaOptions("-XX:TieredStopAtLevel=4").start()) {
      BinlogReaders readers = BinlogReaders.create(cluster, directory, "pipeline");
      cluster.executeSql(
          0, "CREATE DATABASE shop", "CREATE TABLE shop.notes (id SERIAL, note VARCHAR(300))");
      GtidSet start = readers.getPrimaryGtidSet();
      String nodeId = cluster.getReplicas(0).get(0).id();
      HostPort address = readers.getAddress(nodeId);
      try (StockMysql stock = readers.seedReplica("source", Map.of("binlog_row_metadata", "FULL"));
          StockMysql replica = readers.seedReplica("replica", Map.of())) {
        writeTransactions(cluster);
        readers.followNode(stock, nodeId, "SOURCE_SSL = 1");
        assertThat(readers.waitForReplica(stock)).isEmpty();
        GtidSet end = readers.getPrimaryGtidSet();
        var account = readers.account();
        var node =
            new MysqlEndpoint(address.host(), address.port(), account.user(), account.password());
        for (int round = 0; round < ROUND_COUNT; round++) {
          for (MysqlEndpoint source : List.of(stock.getEndpoint(), node)) {
            System.out.printf(
                "%s: a bare client reads %.0f tx/s, and a replica receives %.0f tx/s%n",
                source.equals(node) ? "Tidemark" : "MySQL",
                measureDump(source, start),
                measureReceiver(replica, source, end));
          }
        }
      }
    }
  }

  private static void writeTransactions(TestCluster cluster) throws Exception {
    String insert =
        "INSERT INTO shop.notes (note) VALUES "
            + String.join(
                ", ", Collections.nCopies(ROWS_PER_TRANSACTION, "(HEX(RANDOM_BYTES(125)))"));
    Callable<Void> writer =
        () -> {
          try (Connection connection = cluster.openPrimaryConnection(0);
              Statement statement = connection.createStatement()) {
            for (int count = 0; count < TRANSACTION_COUNT / WRITER_COUNT; count++) {
              statement.execute(insert);
            }
          }
          return null;
        };
    ExecutorService executor = Executors.newFixedThreadPool(WRITER_COUNT);
    for (Future<Void> result : executor.invokeAll(Collections.nCopies(WRITER_COUNT, writer))) {
      result.get();
    }
    executor.shutdown();
  }

  private static double measureDump(MysqlEndpoint source, GtidSet start) throws Exception {
    Connection connection = source.openConnection(Map.of("sslMode", "DISABLED"));
    long startNs = System.nanoTime();
    try (DumpClient client = DumpClient.open(connection, 77, start, false)) {
      for (int count = 0; count < TRANSACTION_COUNT; ) {
        count += client.readTransaction(OutputStream.nullOutputStream()) == null ? 0 : 1;
      }
      return computeRate(startNs);
    }
  }

  private static double measureReceiver(StockMysql replica, MysqlEndpoint source, GtidSet end)
      throws Exception {
    replica.execute(
        "RESET REPLICA ALL",
        ("CHANGE REPLICATION SOURCE TO SOURCE_HOST = '%s', SOURCE_PORT = %d, SOURCE_USER = '%s',"
                + " SOURCE_PASSWORD = '%s', SOURCE_AUTO_POSITION = 1, SOURCE_SSL = 1, GTID_ONLY = 1,"
                + " REQUIRE_ROW_FORMAT = 1")
            .formatted(source.host(), source.port(), source.user(), source.password()));
    long startNs = System.nanoTime();
    replica.execute("START REPLICA IO_THREAD");
    String query =
        "SELECT CONCAT_WS(',', @@gtid_executed, NULLIF(RECEIVED_TRANSACTION_SET, ''))"
            + " FROM performance_schema.replication_connection_status";
    while (!GtidSet.parse(replica.queryValue(query)).containsAll(end)) {
      Thread.sleep(20);
    }
    double rate = computeRate(startNs);
    replica.execute("STOP REPLICA");
    return rate;
  }

  private static double computeRate(long startNs) {
    return TRANSACTION_COUNT * 1e9 / (System.nanoTime() - startNs);
  }
}
