package io.tidemark.server.read;

import io.micrometer.core.instrument.MeterRegistry;
import io.tidemark.mysql.catalog.CachePolicy;
import io.tidemark.mysql.query.ResultLimit;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.server.cache.CacheLookup;
import io.tidemark.server.cache.EncodedRows;
import io.tidemark.server.cache.RowCache;
import io.tidemark.server.cache.RowSet;
import io.tidemark.server.change.DecodedTransactionSource;
import io.tidemark.server.limit.RateLimiter;
import io.tidemark.server.log.TransactionLookup;
import io.tidemark.server.security.Principal;
import io.tidemark.server.watermark.Watermarks;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The part of one shard's read path that all threads share: validation, the row cache and the query
 * scheduler. Each thread submits requests through its own {@link ReadDispatcher}. Thread-safe; it
 * starts no thread.
 */
public final class ShardReader {
  /** On a primary, a key that needs a query counts as this many cached keys. */
  private static final int UNCACHED_KEY_WEIGHT = 10;

  /** A primary in debt sends no events, so only the read-backs that are under way add to it. */
  private static final long MAX_PRIMARY_DEBT_NS = TimeUnit.MILLISECONDS.toNanos(400);

  final ReadSettings settings;
  final LongSupplier clockNs;
  final Watermarks watermarks;
  final RowCache cache;
  final ReadPlanner planner;
  final QueryScheduler scheduler;
  final ReadMetrics metrics;
  final QuarantineGate quarantineGate;

  /**
   * Wraps the reads of whole rows for API keys with column lists. Set before the reader is shared.
   */
  UnaryOperator<TokenReads> columnListPolicy =
      wholeRows -> {
        throw new IllegalStateException("this copy cannot enforce column lists");
      };

  /** Set before the reader is shared. Without it, queries answer the misses of replays. */
  @Nullable ReplayScheduler replays;

  private final ShardCopy copy;
  private final RowLoader loader;
  private final RateLimiter primaryLimiter;

  /**
   * Creates the read path and attaches its cache, before {@code visible} is first published.
   *
   * @param overlay null on a gateway, whose nodes overlay its misses
   */
  public ShardReader(
      ShardCopy copy,
      DecodedTransactionSource transactions,
      RowLoader loader,
      @Nullable ChangeOverlay overlay,
      ReadSettings settings,
      LongSupplier clockNs,
      MeterRegistry registry) {
    this.copy = copy;
    this.loader = loader;
    this.settings = settings;
    this.clockNs = clockNs;
    watermarks = copy.watermarks();
    cache = new RowCache(settings.cacheBytes(), transactions);
    IntSupplier concurrency =
        () ->
            copy.getRole() == NodeRole.PRIMARY
                ? settings.primaryQueryConcurrency()
                : settings.queryConcurrency();
    planner = new ReadPlanner(cache, overlay, settings.cacheBytes() / 4, clockNs);
    scheduler =
        new QueryScheduler(cache, planner, loader, concurrency, settings.maxQueuedKeys(), clockNs);
    primaryLimiter = new RateLimiter(settings.primaryKeysPerSecond(), clockNs);
    metrics = new ReadMetrics(registry, copy.shard(), cache, scheduler, planner);
    quarantineGate = new QuarantineGate(copy);
    cache.followQuarantine(watermarks.quarantine());
    watermarks.addObserver(cache);
    if (overlay != null) {
      watermarks.addObserver(overlay);
      cache.addListener(() -> overlay.advanceIndex(cache.getPosition()));
    }
  }

  /** Answers the misses of replays from {@code log}, on up to {@code threadCount} threads. */
  void readReplaysFromLog(TransactionLookup log, Executor executor, int threadCount) {
    replays = new ReplayScheduler(new LoggedRowLoader(cache, log, executor), threadCount);
  }

  /** Sends the misses of replays to {@code node}. Call it before the reader is shared. */
  public void forwardReplays(NodeReader node) {
    replays =
        new ReplayScheduler(new ForwardingReplayLoader(cache, node), settings.queryConcurrency());
  }

  /**
   * Sends the reads of keys with column lists to {@code node}. Call it before the reader is shared.
   */
  public void forwardColumnListReads(TokenReads node) {
    columnListPolicy = wholeRows -> node;
  }

  /** Enforces {@code max_cache_age} until {@code timer} is shut down. */
  public void scheduleExpiry(ScheduledExecutorService timer) {
    long intervalNs = settings.maxCacheAge().dividedBy(RowCache.AGE_STEP_COUNT).toNanos();
    timer.scheduleWithFixedDelay(cache::advanceAge, intervalNs, intervalNs, TimeUnit.NANOSECONDS);
  }

  /** Throws {@code UNAVAILABLE} unless the copy serves reads. */
  public void checkServing() {
    NodeRole role = copy.getRole();
    if (!role.isServing()) {
      throw TidemarkException.of(
          ErrorCode.UNAVAILABLE, "this copy of shard " + copy.shard() + " is " + role);
    }
  }

  /** Returns whether {@code position} is in the copy's log or can still arrive there. */
  boolean canReach(long position) {
    return copy.hasLeader() || position <= watermarks.durable().get();
  }

  /** Throws unless the copy serves reads of {@code shard}; returns its current history id. */
  public long checkShard(int shard) {
    checkServing();
    if (shard != copy.shard()) {
      throw TidemarkException.of(
          ErrorCode.UNKNOWN_SHARD, "this node holds shard " + copy.shard() + ", not " + shard);
    }
    return copy.getHistoryId();
  }

  /** Throws if a token is not valid here, and returns false if only a node can decide that. */
  public boolean verifyToken(long historyId, long position) {
    return historyId == copy.getHistoryId() || copy.verifyEarlierToken(historyId, position);
  }

  /**
   * Throws if the log has forked since {@link #checkShard} returned {@code historyId}, because the
   * position that a request has waited for can then be another transaction's.
   */
  public void checkNoForkSince(long historyId) {
    if (historyId != copy.getHistoryId()) {
      throw TidemarkException.of(
          ErrorCode.UNAVAILABLE,
          "the log of shard " + copy.shard() + " has forked during the request");
    }
  }

  /** Throws unless {@code principal} may read {@code table}. */
  public static void checkPermission(Principal principal, TableName table) {
    if (!principal.canRead(table)) {
      throw TidemarkException.of(
          ErrorCode.PERMISSION_DENIED, "API key '" + principal + "' does not allow table " + table);
    }
  }

  /** Applies the limits on a read of {@code keyCount} keys. Call it once per read. */
  public void admitRead(int keyCount) {
    if (keyCount > settings.maxKeysPerRead()) {
      throw TidemarkException.of(
          ErrorCode.REQUEST_TOO_LARGE,
          "read of " + keyCount + " keys exceeds max_keys_per_read=" + settings.maxKeysPerRead());
    }
    limitPrimaryLoad(Math.max(1, keyCount));
  }

  /** Counts an admitted read that needs a query. On a primary, later reads pay for its cost. */
  public void recordMiss(int keyCount) {
    if (keyCount > 0) {
      metrics.recordMiss();
    }
    if (copy.getRole() == NodeRole.PRIMARY) {
      primaryLimiter.addDebt((UNCACHED_KEY_WEIGHT - 1L) * Math.max(1, keyCount));
    }
  }

  /** Returns how long the reads on a primary have overdrawn their rate; 0 on another copy. */
  public long getPrimaryDebtNs() {
    return copy.getRole() == NodeRole.PRIMARY ? primaryLimiter.reserveDelayNs(0) : 0;
  }

  private void limitPrimaryLoad(int weight) {
    if (copy.getRole() == NodeRole.PRIMARY
        && !primaryLimiter.tryAcquire(weight, MAX_PRIMARY_DEBT_NS)) {
      throw TidemarkException.of(
          ErrorCode.OVERLOADED,
          "reads on the primary exceed primary_keys_per_second=" + settings.primaryKeysPerSecond());
    }
  }

  /**
   * Answers an admitted read from the cache. Returns null if the read needs a {@link
   * ReadDispatcher}, because the cache is behind {@code position} or lacks a key.
   */
  public @Nullable RowSet tryRead(long position, TableName table, List<Key> keys) {
    CacheLookup lookup = CacheLookup.of(keys);
    try (ReadBatch batch = new ReadBatch(this, table, lookup)) {
      return batch.tryRead(position, 0, keys.size()) == null ? null : lookup.toRowSet();
    }
  }

  /** Like {@link #tryRead(long, TableName, List)}, for one result per request from one state. */
  public @Nullable List<RowSet> tryRead(long position, List<ReadRequest> requests) {
    List<RowSet> results = findCachedResults(position, requests);
    return results == null || hasUnverifiedAbsence(position, requests, results) ? null : results;
  }

  /** Like {@link #tryRead(long, List)}, but the results can have an unverified absence. */
  @Nullable List<RowSet> findCachedResults(long position, List<ReadRequest> requests) {
    List<RowSet> results = cache.readAtomically(() -> findLeadingHits(position, requests));
    if (results.size() < requests.size()) {
      return null;
    }
    checkSize(requests, results);
    metrics.recordHits(Math.min(1, ReadRequest.countKeys(requests)));
    return results;
  }

  /** Returns whether the results of a read at {@code position} need {@link #verifyAbsences}. */
  boolean hasUnverifiedAbsence(long position, List<ReadRequest> requests, List<RowSet> results) {
    for (int index = 0; index < requests.size(); index++) {
      if (hasUnverifiedAbsence(position, requests.get(index).keyColumns(), results.get(index))) {
        return true;
      }
    }
    return false;
  }

  boolean hasUnverifiedAbsence(long position, List<String> keyColumns, EncodedRows rows) {
    if (!rows.dependsOnKeys(keyColumns)
        || position >= Math.max(loader.getLastDdlPosition(), cache.getLastDdlPosition())) {
      return false;
    }
    long ddlPosition = getLastDdlPosition(rows);
    return position < ddlPosition
        && !loader.hasStableKeys(
            rows.schema().getTable(), rows.resolveKeyNames(keyColumns), position, ddlPosition);
  }

  /** Like {@link RowLoader#verifyAbsences}, for the results of a read at {@code position}. */
  CompletableFuture<List<RowSet>> verifyAbsences(
      long position, List<ReadRequest> requests, List<RowSet> results) {
    long ddlPosition = results.stream().mapToLong(this::getLastDdlPosition).max().orElseThrow();
    return loader.verifyAbsences(requests, results, position, ddlPosition);
  }

  private long getLastDdlPosition(EncodedRows rows) {
    long loadedPosition = loader.getLastDdlPosition();
    long cachedPosition = cache.getLastDdlPosition(rows.schema().getTable());
    return Math.min(rows.position(), Math.max(loadedPosition, cachedPosition));
  }

  /** Returns the cached results of the requests before the first miss. */
  private List<RowSet> findLeadingHits(long position, List<ReadRequest> requests) {
    List<RowSet> results = new ArrayList<>(requests.size());
    for (ReadRequest request : requests) {
      RowSet rows = findCachedRows(cache, request, position);
      if (rows == null) {
        break;
      }
      results.add(rows);
    }
    return results;
  }

  static @Nullable RowSet findCachedRows(RowCache cache, ReadRequest request, long minPosition) {
    return request.isWhere()
        ? cache.findWhere(request.table(), request.keys().get(0), minPosition)
        : cache.findRows(request.table(), request.keys(), minPosition);
  }

  /** Throws {@code REQUEST_TOO_LARGE} if the results of one read together exceed a limit. */
  void checkSize(List<ReadRequest> requests, List<RowSet> results) {
    ResultLimit limit = new ResultLimit(settings.maxResultBytes());
    for (int index = 0; index < results.size(); index++) {
      for (Row row : results.get(index).rows()) {
        if (row != null && requests.get(index).isWhere()) {
          limit.addMatch(row);
        } else if (row != null) {
          limit.addRow(row);
        }
      }
    }
  }

  /** Returns the policy under which {@code table} is cached now; NONE if it is not. */
  public CachePolicy findCachePolicy(TableName table) {
    RowSet definition = cache.findRows(table, List.of(), 0);
    return definition == null ? CachePolicy.NONE : definition.cachePolicy();
  }

  /** Makes the thread of {@code executor} the only one that changes the cache. */
  public void setCacheOwner(Executor executor) {
    cache.setOwner(executor);
  }

  /** Returns the position up to which a read does not wait for the cache. */
  public long getCachePosition() {
    return cache.getPosition();
  }

  public int getShard() {
    return copy.shard();
  }

  public ReadSettings getSettings() {
    return settings;
  }

  /** Returns the token that follows every event of {@code position}. */
  public Token createToken(long position) {
    return Token.endOf(copy.getHistoryId(), copy.shard(), position);
  }

  /** Counts a read that has received the cached answer of an equal read. */
  public void recordHit() {
    metrics.recordHits(1);
  }

  /** Counts a failed read or wait in the metrics. */
  public void recordFailure(TidemarkException error) {
    metrics.recordFailure(error.getCode());
  }
}
