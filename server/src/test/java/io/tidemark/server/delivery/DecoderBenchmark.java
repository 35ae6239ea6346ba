package io.tidemark.server.delivery;

import io.tidemark.mysql.binlog.BinlogEventReader;
import io.tidemark.mysql.binlog.rewrite.BinlogEventSink;
import io.tidemark.mysql.binlog.rewrite.RewriteOptions;
import io.tidemark.mysql.binlog.rewrite.TransactionAnalysis;
import io.tidemark.mysql.binlog.rewrite.TransactionRewriter;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.decode.Change;
import io.tidemark.mysql.decode.ChangeReader;
import io.tidemark.mysql.decode.RecordingSession;
import io.tidemark.mysql.decode.TransactionDecoder;
import io.tidemark.mysql.testing.TestMysqlServer;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;
import org.openjdk.jmh.infra.Blackhole;

/**
 * The time to verify and decode, or to rewrite, one transaction that updates {@code rowCount} rows
 * of 280 bytes.
 */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Fork(value = 1, jvmArgs = "-Xmx512m")
@Warmup(iterations = 3, time = 1)
@Measurement(iterations = 3, time = 1)
public class DecoderBenchmark {
  @Param({"1", "1000"})
  public int rowCount;

  private final TransactionDecoder decoder = new TransactionDecoder();
  private final TransactionRewriter rewriter = new TransactionRewriter();
  private byte[] events;

  @Setup
  public void recordTransaction() throws Exception {
    try (TestMysqlServer server = TestMysqlServer.start();
        RecordingSession session = new RecordingSession(server)) {
      session.recordEvents(
          "CREATE TABLE orders (id BIGINT PRIMARY KEY, customer_id BIGINT, status ENUM('NEW', 'PAID'),"
              + " total DECIMAL(12,2), created_at DATETIME(6), note VARCHAR(300))",
          "INSERT INTO orders WITH RECURSIVE s (n) AS (SELECT 1 UNION SELECT n + 1 FROM s LIMIT "
              + rowCount
              + ") SELECT n, n * 7, 'NEW', n / 3, NOW(6), REPEAT('x', 230) FROM s");
      events = session.recordEvents("UPDATE orders SET status = 'PAID'");
    }
  }

  @Benchmark
  public List<Change> decodeChanges() {
    try (ChangeReader reader = decoder.openChanges(BinlogEventReader.of(events), Catalog.EMPTY)) {
      return reader.readAll();
    }
  }

  @Benchmark
  public void rewriteTransaction(Blackhole blackhole) throws IOException {
    TransactionAnalysis analysis =
        rewriter.analyzeTransaction(BinlogEventReader.of(events), Catalog.EMPTY);
    BinlogEventSink sink =
        new BinlogEventSink() {
          @Override
          public void beginEvent(byte[] header, int bodyLength) {
            blackhole.consume(header);
          }

          @Override
          public void writeBody(byte[] bytes, int offset, int length) {
            blackhole.consume(bytes);
          }

          @Override
          public void endEvent() {}
        };
    rewriter.rewriteTransaction(
        () -> BinlogEventReader.of(events),
        Catalog.EMPTY,
        analysis,
        RewriteOptions.of("+00:00"),
        sink);
  }

  @Benchmark
  public long countChanges() {
    return decoder.countChanges(BinlogEventReader.of(events), Catalog.EMPTY);
  }
}
