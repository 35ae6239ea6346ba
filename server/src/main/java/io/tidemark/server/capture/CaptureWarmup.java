package io.tidemark.server.capture;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.mysql.binlog.BinlogTransaction;
import io.tidemark.mysql.binlog.EventStream;
import io.tidemark.mysql.binlog.TransactionKind;
import io.tidemark.mysql.binlog.TransactionMetadata;
import io.tidemark.mysql.binlog.TransactionScanner;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.control.AdminSession;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.control.MysqlVersion;
import io.tidemark.mysql.control.ScheduledEvents;
import io.tidemark.server.apply.ReplicationTask;
import io.tidemark.server.capture.defects.SelfJoinFilter;
import io.tidemark.server.capture.defects.StatementCorrector;
import io.tidemark.server.capture.defects.UnsafeProgramTracker;
import io.tidemark.server.capture.inspection.BackgroundSession;
import io.tidemark.server.capture.inspection.CapturedTransaction;
import io.tidemark.server.capture.inspection.RecentTableMaps;
import io.tidemark.server.capture.inspection.WriterInspector;
import io.tidemark.server.conversion.TableMoveTracker;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.EntryCodec;
import io.tidemark.server.log.LogCursor;
import io.tidemark.server.log.LogWriter;
import io.tidemark.server.log.LoggedTransaction;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the read-only parts of a {@link BinlogCapture} on a replica and discards the results, so
 * that no commit waits for their first execution after a promotion. A failure only ends the
 * warm-up. See journal/decisions/switchover-pause.md. Thread-safe.
 */
public final class CaptureWarmup extends ReplicationTask {
  private static final Logger LOGGER = LoggerFactory.getLogger(CaptureWarmup.class);

  /**
   * The transactions of each round. A new shard has tables only in the second one, which is long
   * enough for the optimizing compiler.
   */
  private static final List<Integer> TRANSACTION_COUNTS = List.of(500, 20_000);

  private static final int MAX_TRANSACTION_BYTES = 64 << 10;
  private static final long MAX_TOTAL_BYTES = 64 << 20;
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private final MysqlEndpoint endpoint;
  private final AtomicInteger encodedCount = new AtomicInteger();
  private final RecentTableMaps recentMaps = new RecentTableMaps();
  private final CommittedLog log;

  private CaptureWarmup(MysqlEndpoint endpoint, CommittedLog log) {
    super("capture-warmup", () -> {});
    this.endpoint = endpoint;
    this.log = log;
  }

  public static CaptureWarmup start(MysqlEndpoint endpoint, CommittedLog log) {
    var warmup = new CaptureWarmup(endpoint, log);
    warmup.startThread();
    return warmup;
  }

  int getEncodedCount() {
    return encodedCount.get();
  }

  @Override
  protected void run() {
    try {
      for (int transactionCount : TRANSACTION_COUNTS) {
        if (isRunning()) {
          runRound(transactionCount);
        }
      }
    } catch (IOException | SQLException | RuntimeException e) {
      LOGGER.debug("The warm-up ended early", e);
    } finally {
      close();
    }
  }

  private void runRound(int transactionCount) throws IOException, SQLException {
    new CommitLatency(new SimpleMeterRegistry()).recordAcknowledgment(List.of());
    try (var session = new AdminSession(endpoint)) {
      var unused = new ScheduledEvents(session).isEmpty();
    }
    LogCursor cursor = log.openCursor(log.getLastPosition());
    Connection connection = openConnection(endpoint);
    BackgroundSession session = addResource(new BackgroundSession(endpoint, connection));
    var inspector = new WriterInspector(session, MysqlVersion.readServerVersion(connection));
    Catalog loggedCatalog = Objects.requireNonNull(log.getCatalog(), "the log has no genesis");
    var tracker = new CatalogTracker(connection, session, loggedCatalog);
    var unused = tracker.getCatalog().equals(loggedCatalog);
    var annotator =
        new TransactionAnnotator(
            tracker,
            inspector,
            new StatementCorrector(() -> session),
            new UnsafeProgramTracker(session, inspector),
            new TableMoveTracker(log.getConversions(), log.getLastPosition()),
            List.of());
    encodeNextTransactions(cursor, transactionCount, inspector, annotator);
  }

  private void encodeNextTransactions(
      LogCursor cursor,
      int transactionCount,
      WriterInspector inspector,
      TransactionAnnotator annotator)
      throws IOException, SQLException {
    long endPosition = cursor.getPosition() + transactionCount;
    long totalBytes = 0;
    while (isRunning() && cursor.getPosition() < endPosition && totalBytes < MAX_TOTAL_BYTES) {
      LoggedTransaction logged = cursor.poll();
      if (logged == null) {
        parkThread(POLL_INTERVAL);
      } else if (logged.getKind() == TransactionKind.ROWS
          && logged.getSizeBytes() <= MAX_TRANSACTION_BYTES) {
        totalBytes += logged.getSizeBytes();
        var captured = new CapturedTransaction(recentMaps);
        var buffer = new ChunkBuffer(LogWriter.TARGET_ENTRY_BYTES, (isFirst, chunk) -> {});
        var events = new EventStream(logged.openStream());
        events.readHeader();
        events.startCopy(new SelfJoinFilter(buffer, captured, inspector));
        TransactionMetadata info = TransactionScanner.scan(events, captured);
        captured.complete(new BinlogTransaction(info, buffer.takeRemainder()), null);
        EntryCodec.encodeTransactions(
            annotator.annotateBatch(List.of(captured), logged.getCatalog()));
        encodedCount.incrementAndGet();
      }
    }
  }
}
