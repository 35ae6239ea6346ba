package io.tidemark.server.read;

import io.micrometer.core.instrument.MeterRegistry;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.gtid.Gtid;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.MultiReadResult;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.task.GuardedScheduler;
import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.server.cache.RowCache;
import io.tidemark.server.change.DecodedTransactionSource;
import io.tidemark.server.limit.FairLimit;
import io.tidemark.server.limit.MemoryBudget;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.LogPrefix;
import io.tidemark.server.security.Principal;
import io.tidemark.server.watermark.ServingState;
import io.tidemark.server.watermark.Watermarks;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * A node's read path: it owns the {@link ShardReader} over the local MySQL, and answers the {@link
 * ReadService} calls that cannot be answered at once on one thread of its own. Thread-safe.
 */
public final class LocalReadService implements ReadService, AutoCloseable {
  /** The node whose copy is read. */
  public record LocalCopy(
      String nodeId, int shard, CommittedLog log, Watermarks watermarks, ServingState servingState)
      implements ShardCopy {
    @Override
    public NodeRole getRole() {
      return servingState.getRole();
    }

    @Override
    public boolean hasLeader() {
      return servingState.hasLeader();
    }

    @Override
    public long getHistoryId() {
      return log.getLineage().getCurrentId();
    }

    @Override
    public boolean verifyEarlierToken(long historyId, long position) {
      log.getLineage().checkToken(historyId, position);
      return true;
    }
  }

  /** Each table that is being indexed occupies one. */
  private static final int OVERLAY_THREAD_COUNT = 4;

  private final LocalCopy copy;
  private final SqlRowLoader loader;
  private final ShardReader reader;
  private final ScheduledExecutorService executor = new GuardedScheduler("tidemark-read", 1);
  private final ExecutorService overlayExecutor =
      new GuardedScheduler("tidemark-overlay", OVERLAY_THREAD_COUNT);
  private final ExecutorService verifierExecutor = new GuardedScheduler("tidemark-absence", 1);
  private final ExecutorService replayExecutor;
  private final GatedReads reads;

  /** Creates the read path. MySQL need not be running. */
  public LocalReadService(
      LocalCopy copy,
      MysqlEndpoint endpoint,
      DecodedTransactionSource transactions,
      ReadSettings settings,
      MemoryBudget memory,
      MeterRegistry registry) {
    this.copy = copy;
    QueryBound queryBound = new QueryBound(copy.log(), copy.watermarks().submitted());
    ChangeOverlay overlay =
        ChangeOverlay.create(
            transactions,
            copy.log()::openCursor,
            overlayExecutor,
            settings.cacheBytes(),
            settings.maxResultBytes(),
            memory);
    loader =
        new SqlRowLoader(
            endpoint,
            queryBound,
            overlay.getChanges(),
            new AbsenceVerifier(copy.log(), verifierExecutor),
            settings,
            memory.getLargeRows());
    reader =
        new ShardReader(copy, transactions, loader, overlay, settings, System::nanoTime, registry);
    int replayThreadCount = Math.max(1, settings.queryConcurrency() / 2);
    replayExecutor = new GuardedScheduler("tidemark-logged-rows", replayThreadCount);
    reader.readReplaysFromLog(
        copy.log().createLookup(RowCache.countIndexedChanges(settings.cacheBytes())),
        replayExecutor,
        replayThreadCount);
    reader.columnListPolicy = wholeRows -> new ColumnListReads(copy.log(), wholeRows, memory);
    reader.scheduleExpiry(executor);
    reads =
        new GatedReads(
            copy.nodeId(), reader, executor, new FairLimit(settings.maxWaitingBytes()), memory);
  }

  /** Returns the shared part of the read path, for listeners that run their own dispatchers. */
  public ShardReader getReader() {
    return reader;
  }

  @Override
  public CompletableFuture<MultiReadResult> read(
      Principal principal, Token token, List<ReadRequest> requests, long timeoutMs) {
    return reads.read(principal, token, requests, timeoutMs);
  }

  @Override
  public CompletableFuture<Token> awaitToken(Principal principal, Token token, long timeoutMs) {
    CompletableFuture<Token> result = new CompletableFuture<>();
    reads.runOrFail(
        result,
        () -> {
          reads.checkToken(token);
          awaitPosition(principal, token.position(), timeoutMs, result);
        });
    return result.thenApply(visible -> reads.createResultToken(token, visible.position()));
  }

  @Override
  public CompletableFuture<Token> awaitGtids(Principal principal, GtidSet gtids, long timeoutMs) {
    CompletableFuture<Token> result = new CompletableFuture<>();
    long waitMs = Math.max(0, Math.min(timeoutMs, reader.settings.maxWait().toMillis()));
    long deadlineNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(waitMs);
    reads.runOrFail(
        result,
        () -> {
          reader.checkServing();
          reads.submitRequest(new GtidWait(principal, 0, gtids, deadlineNs, result));
        });
    return result;
  }

  @Override
  public void close() {
    reads.close();
    executor.shutdown();
    overlayExecutor.shutdown();
    verifierExecutor.shutdown();
    replayExecutor.shutdown();
    loader.close();
  }

  /** Waits for one position after another until the committed log contains the GTIDs. */
  private final class GtidWait extends GatedRequest.Wait {
    private final GtidSet gtids;
    private final int gtidBytes;
    private final long finalDeadlineNs;
    private final CompletableFuture<Token> result;

    GtidWait(
        Principal principal,
        long position,
        GtidSet gtids,
        long finalDeadlineNs,
        CompletableFuture<Token> result) {
      super(principal, position, computeRemainingMs(finalDeadlineNs));
      this.gtids = gtids;
      this.gtidBytes = gtids.encode().length;
      this.finalDeadlineNs = finalDeadlineNs;
      this.result = result;
    }

    @Override
    protected void onVisible(long visiblePosition) {
      LogPrefix end = copy.log().getEnd();
      if (end.gtidSet().containsAll(gtids)) {
        awaitPosition(principal, findPosition(end), computeRemainingMs(finalDeadlineNs), result);
      } else {
        reads.submitRequest(
            new GtidWait(principal, end.position() + 1, gtids, finalDeadlineNs, result));
      }
    }

    /** Returns the position of a single GTID, and otherwise the end of the log as a bound. */
    private long findPosition(LogPrefix end) {
      long position =
          gtids.countGtids() == 1
              ? copy.log().findPosition(Gtid.parse(gtids.toString()))
              : CommittedLog.NO_POSITION;
      return position == CommittedLog.NO_POSITION ? end.position() : position;
    }

    @Override
    protected void onFailure(TidemarkException error) {
      reads.failFuture(
          result,
          error.getCode() == ErrorCode.NOT_VISIBLE_YET
              ? TidemarkException.of(
                  error.getCode(),
                  "the GTID did not appear in shard " + copy.shard() + " within the timeout")
              : error);
    }

    @Override
    long estimateBytes() {
      return super.estimateBytes() + 2L * gtidBytes;
    }
  }

  private static long computeRemainingMs(long deadlineNs) {
    return TimeUnit.NANOSECONDS.toMillis(deadlineNs - System.nanoTime());
  }

  private void awaitPosition(
      Principal principal, long position, long timeoutMs, CompletableFuture<Token> result) {
    reads.submitRequest(
        new GatedRequest.Wait(principal, position, timeoutMs) {
          @Override
          protected void onVisible(long visiblePosition) {
            reads.runOrFail(result, () -> result.complete(reader.createToken(visiblePosition)));
          }

          @Override
          protected void onFailure(TidemarkException error) {
            reads.failFuture(result, error);
          }
        });
  }
}
