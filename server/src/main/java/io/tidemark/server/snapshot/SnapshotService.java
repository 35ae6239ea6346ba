package io.tidemark.server.snapshot;

import com.zaxxer.hikari.HikariDataSource;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.snapshot.ScanState;
import io.tidemark.protocol.snapshot.TableCursor;
import io.tidemark.protocol.task.GuardedScheduler;
import io.tidemark.server.delivery.BatchEncoder;
import io.tidemark.server.delivery.EncodedBatch;
import io.tidemark.server.delivery.EventFilter;
import io.tidemark.server.delivery.EventReader;
import io.tidemark.server.delivery.EventScope;
import io.tidemark.server.delivery.LogEventReader;
import io.tidemark.server.delivery.SnapshotSource;
import io.tidemark.server.delivery.StreamRequest;
import io.tidemark.server.limit.FairLimit;
import io.tidemark.server.limit.LargeRowAdmission;
import io.tidemark.server.limit.MemoryAccount;
import io.tidemark.server.limit.MemoryBudget;
import io.tidemark.server.limit.RateLimiter;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.PositionExpiredException;
import io.tidemark.server.quarantine.QuarantineSet;
import io.tidemark.server.quarantine.QuarantineState;
import io.tidemark.server.quarantine.QuarantinedException;
import io.tidemark.server.read.QueryPools;
import io.tidemark.server.read.RowSizeGuard;
import io.tidemark.server.security.ColumnGuard;
import io.tidemark.server.snapshot.SnapshotReader.EncodedChunk;
import io.tidemark.server.watermark.Watermarks;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Runs this node's snapshots. They share a few threads and MySQL connections, one chunk at a time,
 * and one rate limit, so their number does not change the load on the node. Thread-safe.
 */
public final class SnapshotService implements SnapshotSource, AutoCloseable {
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(5);
  private static final long CONFLICT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(30);
  private static final int PACED_ROW_BYTES = 320;

  /** The scanner of one snapshot, how its rows are encoded, and the size of its last chunk. */
  private static final class Scan {
    final SnapshotScanner scanner;
    final Token startToken;
    final StreamRequest request;
    final Predicate<TableName> tableFilter;
    int lastRowCount;
    long lastByteCount;

    Scan(
        SnapshotScanner scanner,
        Token startToken,
        StreamRequest request,
        Predicate<TableName> tableFilter) {
      this.tableFilter = tableFilter;
      this.scanner = scanner;
      this.startToken = startToken;
      this.request = request;
    }
  }

  private final CommittedLog log;
  private final Watermarks watermarks;
  private final SnapshotSettings settings;
  private final HikariDataSource connections;
  // Its queue holds at most one task per snapshot.
  private final ScheduledExecutorService executor;
  private final RateLimiter rowLimiter;
  private final LargeRowAdmission largeRows;
  private final MemoryAccount chunkAccount;
  private final FairLimit activeSnapshots;
  private final Counter scannedRows;

  /** Creates the service. It connects to {@code mysql} only while a snapshot runs. */
  public SnapshotService(
      MysqlEndpoint mysql,
      CommittedLog log,
      Watermarks watermarks,
      SnapshotSettings settings,
      MemoryBudget memory,
      MeterRegistry registry) {
    this.log = log;
    this.watermarks = watermarks;
    this.settings = settings;
    this.activeSnapshots = new FairLimit(settings.maxSnapshots());
    this.connections =
        QueryPools.create("tidemark-snapshot", mysql, settings.scanThreads(), QUERY_TIMEOUT);
    this.executor = new GuardedScheduler("tidemark-snapshot", settings.scanThreads());
    this.largeRows = memory.getLargeRows();
    this.chunkAccount = memory.getAccount("snapshot_chunks", largeRows.getCapacityBytes());
    this.rowLimiter = new RateLimiter(settings.rowsPerSecond(), System::nanoTime);
    this.scannedRows =
        Counter.builder("tidemark.snapshot.rows")
            .description("Rows read for snapshots")
            .register(registry);
    Gauge.builder("tidemark.snapshot.active", this::getActiveCount)
        .description("Snapshots in progress")
        .register(registry);
  }

  @Override
  public EventReader openSnapshot(
      StreamRequest request,
      LogEventReader logReader,
      Runnable onReadable,
      LongSupplier subscriptionCount) {
    Token startToken = logReader.getResumeToken();
    ScanState state =
        request.from() instanceof StartPosition.AfterCursor resume
            ? ScanState.resumeFrom(resume.cursor())
            : ScanState.createInitial(startToken.position());
    EventFilter filter = logReader.getFilter();
    Predicate<TableName> tableFilter = table -> filter.accepts(table, EventScope.TABLE);
    checkQuarantine(tableFilter, watermarks.quarantine().getReleaseCount());
    long selectionHash =
        request.selection() == null
            ? ScanState.hashSelection(request.tables())
            : ScanState.hashSelection(request.selection().toString());
    if (request.tables().isEmpty() && !request.principal().canReadAllTables()) {
      // The API key selects the tables. A scan of all tables has delivered those too.
      boolean isSubset = !state.hasOtherSelection(selectionHash);
      selectionHash = ScanState.hashSelection(request.principal().getTablePatterns());
      state =
          isSubset
              ? state.withSelection(request.principal().markSelectionHash(selectionHash))
              : state;
    }
    ColumnGuard guard = ColumnGuard.create(request.principal(), log, startToken.shard());
    var scanner =
        new SnapshotScanner(
            new LogWindows(log, watermarks),
            tableFilter,
            guard == null ? schema -> {} : guard::bindTo,
            request.principal().markSelectionHash(selectionHash),
            state,
            startToken,
            settings.keylessRangeBytes());
    var scan = new Scan(scanner, startToken, request, tableFilter);
    addSnapshot(request.quotaKeyName());
    return new SnapshotReader(
        logReader,
        state,
        watermarks.released(),
        () -> {
          var result = new CompletableFuture<EncodedChunk>();
          result.whenComplete((chunk, failure) -> onReadable.run());

          long delayNs =
              subscriptionCount.getAsLong() > getActiveCount()
                  ? rowLimiter.reserveDelayNs(
                      Math.max(scan.lastRowCount, scan.lastByteCount / PACED_ROW_BYTES))
                  : 0;
          submitScan(scan, result, System.nanoTime() + delayNs);
          return result;
        },
        () -> activeSnapshots.release(request.quotaKeyName(), 1));
  }

  @Override
  public void close() {
    executor.shutdownNow();
    connections.close();
  }

  private long getActiveCount() {
    return activeSnapshots.getUsedAmount();
  }

  private void addSnapshot(String keyName) {
    if (!activeSnapshots.tryAcquire(keyName, 1)) {
      throw TidemarkException.of(
          ErrorCode.OVERLOADED,
          "this node already runs %d snapshots, %d of them for API key '%s'"
              .formatted(getActiveCount(), activeSnapshots.getUsedAmount(keyName), keyName));
    }
  }

  private void submitScan(Scan scan, CompletableFuture<EncodedChunk> result, long startTimeNs) {
    try {
      executor.schedule(
          () -> runScan(scan, result, startTimeNs),
          startTimeNs - System.nanoTime(),
          TimeUnit.NANOSECONDS);
    } catch (RejectedExecutionException e) {
      result.completeExceptionally(createUnavailableError("the node is stopping"));
    }
  }

  private void runScan(Scan scan, CompletableFuture<EncodedChunk> result, long startTimeNs) {
    if (result.isCancelled()) {
      return;
    }
    // The connection must exist before the visible position is read, so that a query cannot reach
    // a restarted server that is behind that position.
    try (var unused = RowSizeGuard.startQuery(largeRows);
        Connection connection = connections.getConnection()) {
      // A chunk's size is unknown before its query.
      largeRows.awaitFreeMemory();
      long releaseCount = watermarks.quarantine().getReleaseCount();
      RowChunk chunk = scan.scanner.scanChunk(connection);
      checkQuarantine(scan.tableFilter, releaseCount);
      if (chunk != null) {
        scan.lastRowCount = chunk.rows().size();
        scan.lastByteCount = chunk.countBytes();
        scannedRows.increment(chunk.rows().size());
        EncodedChunk encoded = encodeChunk(chunk, scan);
        if (!result.complete(encoded)) {
          encoded.lease().release();
        }
      } else if (System.nanoTime() - startTimeNs < CONFLICT_TIMEOUT_NS) {
        submitScan(scan, result, startTimeNs);
      } else {
        result.completeExceptionally(
            createUnavailableError("every attempt conflicted with a concurrent change"));
      }
    } catch (SQLException e) {
      result.completeExceptionally(
          RowSizeGuard.findRefusal(e).orElseGet(() -> createUnavailableError(e.toString())));
    } catch (UncheckedIOException e) {
      result.completeExceptionally(createUnavailableError(e.toString()));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      result.completeExceptionally(createUnavailableError("the node is stopping"));
    } catch (PositionExpiredException e) {
      result.completeExceptionally(
          TidemarkException.of(ErrorCode.POSITION_EXPIRED, String.valueOf(e.getMessage())));
    } catch (RuntimeException | Error e) {
      result.completeExceptionally(e);
    }
  }

  /** Throws if a selected table may have been quarantined since {@code releaseCount}. */
  private void checkQuarantine(Predicate<TableName> tableFilter, long releaseCount) {
    QuarantineSet quarantine = watermarks.quarantine();
    boolean isPrimary = watermarks.isPrimary();
    boolean isQuarantined =
        quarantine.getState().marks().entrySet().stream()
            .filter(entry -> !isPrimary || entry.getValue().appliesToPrimary())
            .map(Map.Entry::getKey)
            .anyMatch(tableFilter.or(QuarantineState.ALL_TABLES::equals));
    if (isQuarantined || (quarantine.getReleaseCount() != releaseCount && !isPrimary)) {
      throw QuarantinedException.createError("a table of the snapshot", isPrimary);
    }
  }

  private static TidemarkException createUnavailableError(String cause) {
    return TidemarkException.of(ErrorCode.UNAVAILABLE, "cannot read the snapshot's rows: " + cause);
  }

  /** A chunk without rows can still advance the cursor, which holds keys. */
  private static void checkColumnLists(ColumnGuard guard, RowChunk chunk) {
    TableCursor cursor = chunk.startState().current();
    if (cursor != null && (!chunk.rows().isEmpty() || cursor.rangeStart() != null)) {
      guard.checkPosition(cursor.table(), chunk.position());
    }
  }

  private EncodedChunk encodeChunk(RowChunk chunk, Scan scan) {
    Token token =
        Token.endOf(
            log.getLineage().getHistoryId(chunk.position()),
            scan.startToken.shard(),
            chunk.position());
    ColumnGuard guard = ColumnGuard.create(scan.request.principal(), log, token.shard());
    if (guard != null) {
      checkColumnLists(guard, chunk);
    }
    SelectedRows selected = SelectedRows.of(chunk, scan.request.selection(), guard, token);
    EncodedBatch rows = BatchEncoder.encode(selected.events(), token, scan.request.format());
    // max_snapshots bounds the smaller chunks.
    List<byte[]> countedArrays = rows.isLarge() ? rows.getArrays() : List.of();
    return new EncodedChunk(
        chunk.position(),
        rows,
        chunkAccount.leaseArrays(countedArrays),
        chunk.startState(),
        selected.segments(),
        chunk.nextState() == null);
  }
}
