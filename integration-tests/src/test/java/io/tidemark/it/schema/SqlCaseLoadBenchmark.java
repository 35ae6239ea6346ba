package io.tidemark.it.schema;

import io.tidemark.client.ClientConfig;
import io.tidemark.it.adoption.StockMysql;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.protocol.HostPort;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Alternates {@link SqlCaseLoad} between plain MySQL and a shard. See benchmarks/sql-cases.sh. */
class SqlCaseLoadBenchmark {
  private static final int RUN_COUNT = Integer.getInteger("run.count", 3);
  private static final int ROUND_COUNT = Integer.getInteger("round.count", 3);

  @Test
  @Timeout(7200)
  void compareCommitRates(@TempDir Path directory) throws Exception {
    // Both systems have MySQL's default buffer pool and redo log.
    try (StockMysql plain =
            StockMysql.create(
                directory,
                UUID.randomUUID().toString(),
                Map.of("log_bin_trust_function_creators", "1"));
        TestCluster cluster =
            TestCluster.builder()
                .mysqlOption("innodb_buffer_pool_size", "128M")
                .nodeJavaOptions("-Xmx2g", "-XX:TieredStopAtLevel=4")
                .start()) {
      MysqlEndpoint endpoint = plain.getEndpoint();
      var plainLoad =
          new SqlCaseLoad(
              new HostPort(endpoint.host(), endpoint.port()),
              new ClientConfig.MysqlAccount(endpoint.user(), endpoint.password()));
      plainLoad.runRounds(1, plainLoad.address());
      SqlCaseLoadIT.runAndVerifyRounds(cluster, 1);
      for (int run = 0; run < RUN_COUNT; run++) {
        double plainRate =
            printResult("plain", plainLoad.runRounds(ROUND_COUNT, plainLoad.address()));
        double rate =
            printResult("tidemark", SqlCaseLoadIT.runAndVerifyRounds(cluster, ROUND_COUNT));
        System.out.printf("result ratio=%.3f%n", rate / plainRate);
      }
    }
  }

  /** Returns the commits per second. */
  private static double printResult(String system, SqlCaseLoad.Result result) {
    var latenciesMs = result.latenciesMs();
    double seconds = result.duration().toMillis() / 1e3;
    double rate = latenciesMs.getTotalCount() / seconds;
    System.out.printf(
        "result %s seconds=%.1f commits_per_s=%.0f p50_ms=%d p99_ms=%d max_ms=%d%n",
        system,
        seconds,
        rate,
        latenciesMs.getValueAtPercentile(50),
        latenciesMs.getValueAtPercentile(99),
        latenciesMs.getMaxValue());
    return rate;
  }
}
