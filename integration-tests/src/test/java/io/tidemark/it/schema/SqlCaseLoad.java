package io.tidemark.it.schema;

import io.tidemark.client.ClientConfig;
import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.MysqlPrograms;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.HostPort;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Repeats every {@link SqlCase} on one server, beside open-loop writers of another table. Any
 * failed statement or closed connection fails the run.
 */
record SqlCaseLoad(HostPort address, ClientConfig.MysqlAccount account) {
  static final String TABLE = "background.orders";
  private static final int WRITER_COUNT = 32;
  private static final int COMMITS_PER_SECOND = 1458;

  /** The latencies of the commits, from their scheduled times. */
  record Result(Histogram latenciesMs, Duration duration) {}

  static SqlCaseLoad forCluster(TestCluster cluster) throws Exception {
    return new SqlCaseLoad(
        HostPort.parse(cluster.waitForPrimary(0).mysqlAddress()),
        cluster.getClientConfig().mysql());
  }

  /** Runs the cases {@code roundCount} times, with their replica parts on {@code replica}. */
  Result runRounds(int roundCount, HostPort replica) throws Exception {
    ExecutorService executor = Executors.newFixedThreadPool(WRITER_COUNT);
    AtomicBoolean isRunning = new AtomicBoolean(true);
    try (Connection connection = openConnection(address);
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE DATABASE IF NOT EXISTS background");
      statement.execute(
          "CREATE TABLE IF NOT EXISTS " + TABLE + " (id BIGINT AUTO_INCREMENT KEY, note BLOB)");
      Histogram latenciesMs = new ConcurrentHistogram(3);
      long startTimeNs = System.nanoTime();
      AtomicLong nextCommitTimeNs = new AtomicLong(startTimeNs);
      List<Future<Void>> writers =
          Stream.generate(
                  () -> executor.submit(() -> writeRows(nextCommitTimeNs, isRunning, latenciesMs)))
              .limit(WRITER_COUNT)
              .toList();
      for (int round = 0; round < roundCount; round++) {
        for (SqlCase sqlCase :
            SqlCasesIT.listCases().filter(each -> each.findValue("Option").isEmpty()).toList()) {
          runScript(sqlCase, statement, replica);
          statement.execute("DROP DATABASE " + sqlCase.getDatabase());
        }
      }
      isRunning.set(false);
      for (Future<Void> writer : writers) {
        writer.get();
      }
      return new Result(latenciesMs, Duration.ofNanos(System.nanoTime() - startTimeNs));
    } finally {
      isRunning.set(false);
      executor.shutdown();
    }
  }

  private void runScript(SqlCase sqlCase, Statement primary, HostPort replica) throws Exception {
    if (sqlCase.findValue("Replica").isEmpty()) {
      ProcessBuilder builder =
          MysqlPrograms.createProcessBuilder(
              address, account, "mysql", "--default-character-set=" + sqlCase.characterSet());
      Launcher.runProcess(builder.redirectInput(sqlCase.file().toFile())).assertSuccess();
      return;
    }
    List<String> statements = sqlCase.getSqlLines();
    primary.execute(statements.get(0));
    try (ResultSet gtids = primary.executeQuery("SELECT @@gtid_executed");
        Connection connection = openConnection(replica);
        Statement statement = connection.createStatement()) {
      gtids.next();
      statement.execute("DO WAIT_FOR_EXECUTED_GTID_SET('" + gtids.getString(1) + "')");
      for (String sql : statements.subList(1, statements.size())) {
        statement.execute(sql);
      }
    }
  }

  private Void writeRows(
      AtomicLong nextCommitTimeNs, AtomicBoolean isRunning, Histogram latenciesMs)
      throws SQLException {
    try (Connection connection = openConnection(address);
        Statement statement = connection.createStatement()) {
      while (isRunning.get()) {
        long scheduledTimeNs = nextCommitTimeNs.getAndAdd(1_000_000_000L / COMMITS_PER_SECOND);
        LockSupport.parkNanos(scheduledTimeNs - System.nanoTime());
        statement.execute("INSERT " + TABLE + " SET note = RANDOM_BYTES(272)");
        latenciesMs.recordValue(Math.max(0, System.nanoTime() - scheduledTimeNs) / 1_000_000);
      }
    }
    return null;
  }

  private Connection openConnection(HostPort server) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:mysql://" + server, account.user(), account.password());
  }
}
