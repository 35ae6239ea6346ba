package io.tidemark.server.capture;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tidemark.mysql.binlog.AccountStatements;
import io.tidemark.mysql.binlog.BinlogEvent;
import io.tidemark.mysql.binlog.BinlogFormatException;
import io.tidemark.mysql.binlog.BinlogTransaction;
import io.tidemark.mysql.binlog.EventStream;
import io.tidemark.mysql.binlog.EventType;
import io.tidemark.mysql.binlog.QueryEvent;
import io.tidemark.mysql.binlog.RowEventListener;
import io.tidemark.mysql.binlog.TransactionInfo;
import io.tidemark.mysql.binlog.TransactionKind;
import io.tidemark.mysql.binlog.UnsupportedTransactionException;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.ddl.DdlStatement;
import io.tidemark.mysql.ddl.TablespaceTransfers;
import io.tidemark.mysql.decode.ExpressionVerifier;
import io.tidemark.mysql.gtid.Gtid;
import io.tidemark.mysql.protocol.BinlogOffset;
import io.tidemark.mysql.protocol.DumpClient;
import io.tidemark.mysql.protocol.SourceSession;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.apply.ReplicationTask;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.LogWriter;
import io.tidemark.server.watermark.Watermarks;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Appends the primary's binlog to the shard's log, and is its only semi-synchronous acknowledger. A
 * commit is released only once a quorum has it on disk, and never after {@link #close()} returns.
 * The transactions that arrive together become one log entry. Thread-safe.
 */
public final class BinlogCapture extends ReplicationTask {
  private static final long MAX_IN_FLIGHT_BYTES = 4 << 20;

  /** Counted for each entry besides its bytes, which limits the entries in flight to 256. */
  private static final int ENTRY_OVERHEAD_BYTES = 16 << 10;

  private static final Duration BACKPRESSURE_CHECK_INTERVAL = Duration.ofMillis(100);
  private static final int PENDING_DDL_CHECK_INTERVAL_MS = 1;

  private final LogWriter writer;
  private final CommittedLog log;
  private final DumpClient dump;
  private final Acknowledger acknowledger;
  private final CatalogTracker catalogTracker;
  private final ExpressionGuard expressionGuard = new ExpressionGuard();
  private final ExpressionVerifier expressionVerifier;
  private final RowEventListener rowEventListener = this::handleRowEvent;
  private final Timer acknowledgmentTimer;
  private final Counter capturedBytes;
  private final AtomicLong inFlightBytes = new AtomicLong();
  private final ChunkBuffer buffer =
      new ChunkBuffer(LogWriter.TARGET_ENTRY_BYTES, this::proposeChunk);

  private List<BinlogTransaction> batch = new ArrayList<>();
  private int batchBytes;
  private BinlogOffset batchEnd;
  private @Nullable Catalog loggedCatalog;

  private BinlogCapture(
      MysqlEndpoint endpoint,
      LogWriter writer,
      CommittedLog log,
      Watermarks watermarks,
      MeterRegistry registry,
      Runnable failureListener)
      throws SQLException, IOException {
    super("binlog-capture", failureListener);
    this.writer = writer;
    this.log = log;
    acknowledgmentTimer =
        Timer.builder("tidemark.capture.acknowledgment")
            .description("Time from proposing a group commit to acknowledging it")
            .register(registry);
    capturedBytes = Counter.builder("tidemark.capture.binlog").baseUnit("bytes").register(registry);
    loggedCatalog = log.getCatalog();
    try {
      // A waiting account statement blocks logins, so all connections are opened now.
      catalogTracker = new CatalogTracker(openConnection(endpoint), openConnection(endpoint));
      expressionVerifier =
          new ExpressionVerifier(
              openConnection(endpoint, ExpressionVerifier.DRIVER_OPTIONS),
              catalogTracker.getExpressions());
      dump =
          DumpClient.open(
              openConnection(endpoint), SourceSession.SERVER_ID, log.getEnd().gtidSet(), true);
    } catch (SQLException | IOException | RuntimeException e) {
      close();
      throw e;
    }
    acknowledger =
        addResource(new Acknowledger(dump, watermarks.getFeedGate(), this::reportFailure));
    batchEnd = dump.getOffset();
  }

  /**
   * Returns once the capture is attached as acknowledger. Call it with semi-sync enabled, while the
   * server accepts no writes and its {@code gtid_executed} equals the GTID set of {@code log}.
   *
   * @param failureListener runs once, on any thread, when {@link #getFailure()} becomes non-null
   */
  public static BinlogCapture start(
      MysqlEndpoint endpoint,
      LogWriter writer,
      CommittedLog log,
      Watermarks watermarks,
      MeterRegistry registry,
      Runnable failureListener)
      throws SQLException, IOException {
    BinlogCapture capture =
        new BinlogCapture(endpoint, writer, log, watermarks, registry, failureListener);
    try {
      // The previous leader may have failed between a DDL statement and its catalog.
      capture.proposeCatalog(capture.catalogTracker.readInitialCatalog());
    } catch (SQLException | IOException | RuntimeException e) {
      capture.close();
      throw e;
    }
    ExpressionGuard.logExistingExpressions(capture.catalogTracker.getExpressions());
    capture.startThread();
    return capture;
  }

  @Override
  protected void run() throws IOException {
    while (isRunning()) {
      if (!dump.hasBufferedBytes()) {
        proposeBatch();
        refreshCatalogWhileIdle();
      }
      TransactionInfo info = dump.readTransaction(buffer, rowEventListener);
      if (info != null) {
        addTransaction(info, buffer.takeRemainder());
      }
    }
  }

  private void handleRowEvent(
      Gtid gtid, QueryEvent begin, BinlogEvent prefix, EventStream remainder) throws IOException {
    // No entry may come between two chunks, and the first chunk has refreshed the catalog.
    if (catalogTracker.hasPendingDdl()
        && prefix.getType() == EventType.TABLE_MAP
        && !buffer.hasPassedChunk()) {
      proposeBatch();
      refreshCatalog();
    }
    expressionVerifier.handleEvent(gtid, begin, prefix, remainder);
  }

  private void addTransaction(TransactionInfo info, byte[] bytes) throws IOException {
    capturedBytes.increment((double) info.sizeBytes());
    if (bytes.length < info.sizeBytes()) {
      ByteBuf leadingBytes = buffer.takeLeadingBytes();
      if (info.kind() == TransactionKind.DDL) {
        addDdl(new BinlogTransaction(info, ByteBufUtil.getBytes(leadingBytes)));
      }
      expressionVerifier.verifyPendingRows();
      proposeAndAcknowledge(
          bytes.length, dump.getOffset(), () -> writer.appendLastChunk(info, bytes));
      return;
    }
    if (batchBytes + bytes.length > LogWriter.TARGET_ENTRY_BYTES) {
      proposeBatch();
    }
    batch.add(new BinlogTransaction(info, bytes));
    batchBytes += bytes.length;
    batchEnd = dump.getOffset();
  }

  private void proposeBatch() throws IOException {
    if (batch.isEmpty()) {
      return;
    }
    expressionVerifier.verifyPendingRows();
    List<BinlogTransaction> transactions = batch;
    // A DDL statement needs no catalog, and may be the account statement that the lock waits for.
    if (!catalogTracker.isLockPending() || !transactions.stream().allMatch(BinlogCapture::isDdl)) {
      refreshCatalog();
    }
    for (BinlogTransaction transaction : transactions) {
      if (isDdl(transaction) && !AccountStatements.isAccountTransaction(transaction)) {
        addDdl(transaction);
      }
    }
    proposeAndAcknowledge(batchBytes, batchEnd, () -> writer.appendTransactions(transactions));
    batch = new ArrayList<>();
    batchBytes = 0;
  }

  private void addDdl(BinlogTransaction transaction) throws IOException {
    DdlStatement statement;
    try {
      statement = DdlStatement.parse(transaction, Objects.requireNonNull(loggedCatalog));
    } catch (BinlogFormatException e) {
      if (transaction.bytes().length < transaction.info().sizeBytes()) {
        throw new UnsupportedTransactionException(
            transaction.info().gtid(),
            "its statement exceeds %d bytes or is malformed: %s"
                .formatted(ChunkBuffer.MAX_LEADING_BYTES, e.getMessage()));
      }
      // A decode error stops events, but not commits.
      catalogTracker.addDdl(transaction.info().gtid(), null);
      return;
    }
    if (statement.tables().isEmpty()) {
      expressionGuard.checkMaintenance(statement, catalogTracker);
    } else {
      checkDdl(statement);
    }
    catalogTracker.addDdl(statement.gtid(), statement.tables());
  }

  private void checkDdl(DdlStatement statement) throws IOException {
    TablespaceTransfers.checkDdl(statement);
    try {
      RowNumberingGuard.checkDdl(statement, catalogTracker, log);
      expressionGuard.checkDdl(statement, catalogTracker);
    } catch (SQLException e) {
      throw new IOException("Cannot read the definition of " + statement.tables().get(0), e);
    }
  }

  private static boolean isDdl(BinlogTransaction transaction) {
    return transaction.info().kind() == TransactionKind.DDL;
  }

  private void proposeChunk(boolean isFirst, byte[] chunk) throws IOException {
    if (isFirst) {
      proposeBatch();
      refreshCatalog();
    }
    proposeEntry(chunk.length, () -> writer.appendChunk(isFirst, chunk));
  }

  private void refreshCatalogWhileIdle() throws IOException {
    while (catalogTracker.hasPendingDdl() && !dump.awaitEvent(PENDING_DDL_CHECK_INTERVAL_MS)) {
      if (!catalogTracker.isLockPending()) {
        refreshCatalog();
      }
    }
  }

  private void refreshCatalog() throws IOException {
    try {
      proposeCatalog(catalogTracker.readCatalogIfStale());
    } catch (SQLException e) {
      throw new IOException("Cannot read the catalog after a DDL statement: " + e.getMessage(), e);
    }
  }

  private void proposeCatalog(@Nullable Catalog current) throws IOException {
    Catalog catalog =
        current == null || writer.supportsFormat2() ? current : current.withoutTableDefinitions();
    if (catalog != null && !catalog.equals(loggedCatalog)) {
      loggedCatalog = catalog;
      proposeEntry(0, () -> writer.appendCatalog(catalog));
    }
  }

  private void proposeAndAcknowledge(
      int sizeBytes, BinlogOffset end, Supplier<CompletableFuture<Long>> append)
      throws IOException {
    long startNs = System.nanoTime();
    proposeEntry(
        sizeBytes,
        () ->
            append
                .get()
                .thenAcceptBoth(
                    catalogTracker.getAcknowledgmentGate(),
                    (position, unused) -> {
                      acknowledger.acknowledge(position, end);
                      acknowledgmentTimer.record(System.nanoTime() - startNs, TimeUnit.NANOSECONDS);
                    }));
  }

  /** Waits until the entries in flight are below their limit, and then runs {@code append}. */
  private void proposeEntry(int sizeBytes, Supplier<CompletableFuture<Void>> append)
      throws IOException {
    while (isRunning() && inFlightBytes.get() >= MAX_IN_FLIGHT_BYTES) {
      parkThread(BACKPRESSURE_CHECK_INTERVAL);
    }
    if (!isRunning()) {
      throw new IOException("The binlog capture has stopped");
    }
    long costBytes = (long) sizeBytes + ENTRY_OVERHEAD_BYTES;
    inFlightBytes.addAndGet(costBytes);
    append.get().whenComplete((unused, error) -> completeEntry(costBytes, error));
  }

  private void completeEntry(long costBytes, @Nullable Throwable error) {
    if (error != null) {
      reportFailure(TidemarkException.unwrapFailure(error));
    } else if (inFlightBytes.getAndAdd(-costBytes) >= MAX_IN_FLIGHT_BYTES) {
      wakeThread();
    }
  }
}
