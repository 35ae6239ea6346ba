package io.tidemark.server.capture;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.mysql.binlog.BinlogFormatException;
import io.tidemark.mysql.binlog.BinlogTransaction;
import io.tidemark.mysql.binlog.TransactionKind;
import io.tidemark.mysql.binlog.TransactionMetadata;
import io.tidemark.mysql.binlog.UnsupportedTransactionException;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.control.MysqlVersion;
import io.tidemark.mysql.ddl.DdlStatement;
import io.tidemark.mysql.gtid.Gtid;
import io.tidemark.mysql.protocol.BinlogOffset;
import io.tidemark.mysql.protocol.DumpClient;
import io.tidemark.mysql.protocol.SourceSession;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.apply.ReplicationTask;
import io.tidemark.server.capture.defects.ForeignKeyReloader;
import io.tidemark.server.capture.defects.RebuildMarker;
import io.tidemark.server.capture.defects.RepeatedPrepares;
import io.tidemark.server.capture.defects.RolledBackRows;
import io.tidemark.server.capture.defects.SelfJoinFilter;
import io.tidemark.server.capture.defects.StatementCorrector;
import io.tidemark.server.capture.defects.UnsafeProgramTracker;
import io.tidemark.server.capture.inspection.BackgroundSession;
import io.tidemark.server.capture.inspection.CapturedTransaction;
import io.tidemark.server.capture.inspection.RecentTableMaps;
import io.tidemark.server.capture.inspection.WriterInspector;
import io.tidemark.server.conversion.TableMoveTracker;
import io.tidemark.server.flow.CommitThrottle;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.LogWriter;
import io.tidemark.server.watermark.Watermarks;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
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
  private static final Duration THROTTLE_CHECK_INTERVAL = Duration.ofMillis(20);
  private static final int PENDING_DDL_CHECK_INTERVAL_MS = 1;

  private final LogWriter writer;
  private final CommitThrottle throttle;
  private final DumpClient dump;
  private final Acknowledger acknowledger;
  private final CatalogTracker catalogTracker;
  private final TransactionAnnotator annotator;
  private final RecoveryPointWriter recoveryPointWriter;
  private final ForeignKeyReloader foreignKeyReloader;
  private final RebuildMarker rebuildMarker;
  private final WriterInspector inspector;
  private final Timer acknowledgmentTimer;
  private final CommitLatency commitLatency;
  private final Counter capturedBytes;
  private final AtomicLong inFlightBytes = new AtomicLong();
  private final ChunkBuffer buffer =
      new ChunkBuffer(LogWriter.TARGET_ENTRY_BYTES, this::proposeChunk);

  private final List<CapturedTransaction> batch = new ArrayList<>();
  private final RecentTableMaps recentMaps = new RecentTableMaps();
  private int batchBytes;
  private BinlogOffset batchEnd;
  private Catalog loggedCatalog;

  /** The tracker's catalog when it was last compared with the logged one. */
  private @Nullable Catalog comparedCatalog;

  private BinlogCapture(
      MysqlEndpoint endpoint,
      RecoveryPoint recoveryPoint,
      LogWriter writer,
      CommittedLog log,
      Watermarks watermarks,
      CommitThrottle throttle,
      MeterRegistry registry,
      Runnable failureListener)
      throws SQLException, IOException {
    super("binlog-capture", failureListener);
    this.writer = writer;
    this.throttle = throttle;
    acknowledgmentTimer =
        Timer.builder("tidemark.capture.acknowledgment")
            .description("Time from proposing a group commit to acknowledging it")
            .register(registry);
    commitLatency = new CommitLatency(registry);
    capturedBytes = Counter.builder("tidemark.capture.binlog").baseUnit("bytes").register(registry);
    loggedCatalog = Objects.requireNonNull(log.getCatalog(), "the log has no genesis");
    rebuildMarker = new RebuildMarker(watermarks.quarantine(), log.getLastPosition());
    try {
      Connection connection = openConnection(endpoint);
      recoveryPointWriter = new RecoveryPointWriter(recoveryPoint, connection);
      Supplier<BackgroundSession> sessions = () -> new BackgroundSession(endpoint, connection);
      inspector =
          new WriterInspector(
              addResource(sessions.get()), MysqlVersion.readServerVersion(connection));
      StatementCorrector corrector = addResource(new StatementCorrector(sessions));
      catalogTracker = new CatalogTracker(connection, addResource(sessions.get()), loggedCatalog);
      foreignKeyReloader = new ForeignKeyReloader(addResource(sessions.get()));
      var unsafePrograms = new UnsafeProgramTracker(addResource(sessions.get()), inspector);
      annotator =
          new TransactionAnnotator(
              catalogTracker,
              inspector,
              corrector,
              unsafePrograms,
              new TableMoveTracker(log.getConversions(), log.getLastPosition()),
              log.listPreparedTransactions());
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
      RecoveryPoint recoveryPoint,
      LogWriter writer,
      CommittedLog log,
      Watermarks watermarks,
      CommitThrottle throttle,
      MeterRegistry registry,
      Runnable failureListener)
      throws SQLException, IOException {
    BinlogCapture capture =
        new BinlogCapture(
            endpoint, recoveryPoint, writer, log, watermarks, throttle, registry, failureListener);
    try {
      // The previous leader may have failed between a DDL statement and its catalog.
      capture.proposeCatalog();
    } catch (IOException | RuntimeException e) {
      capture.close();
      throw e;
    }
    capture.startThread();
    return capture;
  }

  @Override
  protected void run() throws IOException, SQLException {
    while (isRunning()) {
      if (!dump.hasBufferedBytes()) {
        proposeBatch();
        refreshCatalogWhileIdle();
      }
      CapturedTransaction captured = new CapturedTransaction(recentMaps);
      buffer.setTruncationCondition(captured::isRepeatedPrepare);
      TransactionMetadata info =
          new SelfJoinFilter(buffer, captured, inspector).readTransaction(dump);
      if (info == null) {
        continue;
      }
      if (captured.isRepeatedPrepare() && !buffer.hasPassedChunk()) {
        addTransaction(
            new CapturedTransaction(recentMaps),
            RepeatedPrepares.createEmptyTransaction(info, buffer.takeRemainder()));
      } else {
        addTransaction(captured, new BinlogTransaction(info, buffer.takeRemainder()));
      }
    }
  }

  private void addTransaction(CapturedTransaction captured, BinlogTransaction scanned)
      throws IOException, SQLException {
    TransactionMetadata info = scanned.info();
    byte[] bytes = scanned.bytes();
    boolean isChunked = bytes.length < info.sizeBytes();
    ByteBuf leadingBytes = isChunked ? buffer.takeLeadingBytes() : Unpooled.wrappedBuffer(bytes);
    if (captured.lacksXid()) {
      var prefix = new BinlogTransaction(info, ByteBufUtil.getBytes(leadingBytes));
      addTransaction(
          new CapturedTransaction(recentMaps),
          RolledBackRows.removeRows(captured, prefix, inspector));
      return;
    }
    capturedBytes.increment((double) info.sizeBytes());
    DdlStatement statement =
        info.kind() == TransactionKind.DDL ? parseStatement(info, leadingBytes) : null;
    boolean restoresMaps = !isChunked && !captured.getUnmappedIds().isEmpty();
    captured.complete(
        restoresMaps ? recentMaps.restoreTableMaps(scanned, captured.getUnmappedIds()) : scanned,
        statement);
    if (isChunked) {
      TransactionMetadata annotated =
          annotator.annotateBatch(List.of(captured), loggedCatalog).get(0).info();
      rebuildMarker.addTransaction(captured, annotated);
      recoveryPointWriter.recordTransaction(info, dump.getOffset()); // Its chunks are not analyzed.
      awaitThrottle(1);
      proposeAndAcknowledge(
          bytes.length,
          dump.getOffset(),
          List.of(annotated),
          () -> writer.appendLastChunk(annotated, bytes));
      return;
    }
    if (batchBytes + bytes.length > LogWriter.TARGET_ENTRY_BYTES) {
      proposeBatch();
    }
    batch.add(captured);
    batchBytes += bytes.length;
    batchEnd = dump.getOffset();
    if (statement != null && statement.isAccountStatement()) {
      proposeBatch(); // Until it is acknowledged, it blocks the queries for later transactions.
    }
  }

  private DdlStatement parseStatement(TransactionMetadata info, ByteBuf leadingBytes) {
    try {
      return DdlStatement.parse(ByteBufUtil.getBytes(leadingBytes), loggedCatalog);
    } catch (BinlogFormatException e) {
      throw new UnsupportedTransactionException(
          info.gtid(),
          "its statement exceeds %d bytes or is malformed: %s"
              .formatted(ChunkBuffer.MAX_LEADING_BYTES, e.getMessage()));
    }
  }

  private void proposeBatch() throws IOException, SQLException {
    if (batch.isEmpty()) {
      return;
    }
    refreshCatalog(
        catalogTracker.hasPendingDdl() && batch.stream().anyMatch(this::needsNewCatalog));
    List<BinlogTransaction> transactions = annotator.annotateBatch(batch, loggedCatalog);
    proposeCatalog(); // A later leader cannot read the inexact parents from MySQL.
    for (int index = 0; index < batch.size(); index++) {
      rebuildMarker.addTransaction(batch.get(index), transactions.get(index).info());
    }
    recoveryPointWriter.recordBatch(transactions, batchEnd, loggedCatalog);
    awaitThrottle(transactions.size());
    proposeAndAcknowledge(
        batchBytes,
        batchEnd,
        transactions.stream().map(BinlogTransaction::info).toList(),
        () -> writer.appendTransactions(transactions));
    batch.clear();
    batchBytes = 0;
  }

  private boolean needsNewCatalog(CapturedTransaction captured) {
    return captured.getStatement() == null
        && (captured.hasUnknownTables() || catalogTracker.hasPendingDdl(captured.getTables()));
  }

  private void proposeChunk(boolean isFirst, byte[] chunk) throws IOException {
    if (isFirst) {
      try {
        proposeBatch();
        refreshCatalog(true);
      } catch (SQLException e) {
        throw new IOException("Cannot query the primary: " + e.getMessage(), e);
      }
    }
    proposeEntry(chunk.length, () -> writer.appendChunk(isFirst, chunk));
  }

  private void refreshCatalogWhileIdle() throws IOException, SQLException {
    while (catalogTracker.hasPendingDdl() && !dump.awaitEvent(PENDING_DDL_CHECK_INTERVAL_MS)) {
      refreshCatalog(false);
    }
  }

  private void refreshCatalog(boolean awaitsLock) throws IOException, SQLException {
    catalogTracker.refreshCatalog(awaitsLock);
    proposeCatalog();
    foreignKeyReloader.reloadChildren(catalogTracker.findChildrenToReload());
  }

  /** Logs the tracker's catalog if it has changed. */
  @SuppressWarnings("ReferenceEquality") // This runs for each batch, and catalogs can be large.
  private void proposeCatalog() throws IOException {
    Catalog catalog = catalogTracker.getCatalog();
    if (catalog == comparedCatalog) {
      return;
    }
    comparedCatalog = catalog;
    if (!catalog.equals(loggedCatalog)) {
      Catalog previous = loggedCatalog;
      loggedCatalog = catalog;
      proposeEntry(0, () -> writer.appendCatalog(previous, catalog));
    }
  }

  private void proposeCorrection(Gtid gtid, byte[] statement) {
    writer
        .appendCorrection(gtid, statement)
        .whenComplete((unused, error) -> completeEntry(0, error));
  }

  /** Waits before the append, so that a delayed commit adds nothing to the replicas' backlog. */
  private void awaitThrottle(int transactionCount) {
    Duration totalDelay = Duration.ZERO;
    for (Duration delay = throttle.getDelay();
        isRunning() && !delay.isZero();
        delay = throttle.getDelay()) {
      Duration step = Collections.min(List.of(delay, THROTTLE_CHECK_INTERVAL));
      parkThread(step);
      totalDelay = totalDelay.plus(step);
    }
    throttle.recordGroup(transactionCount, totalDelay);
  }

  private void proposeAndAcknowledge(
      int sizeBytes,
      BinlogOffset end,
      List<TransactionMetadata> transactions,
      Supplier<CompletableFuture<Long>> append)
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
                      commitLatency.recordAcknowledgment(transactions);
                    }));
    annotator.forwardCorrections(this::proposeCorrection);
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
