package io.tidemark.server.gateway;

import io.micrometer.core.instrument.MeterRegistry;
import io.tidemark.client.TidemarkClient;
import io.tidemark.mysql.catalog.CachePolicy;
import io.tidemark.mysql.charset.Collation;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.ReadResult;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.server.binary.ServedShard;
import io.tidemark.server.cache.RowSet;
import io.tidemark.server.conversion.StableKeyRanges;
import io.tidemark.server.delivery.EventFilter;
import io.tidemark.server.delivery.EventSource;
import io.tidemark.server.delivery.RelaySubscription;
import io.tidemark.server.delivery.ServerSubscription;
import io.tidemark.server.delivery.StreamMetrics;
import io.tidemark.server.delivery.StreamRequest;
import io.tidemark.server.read.ReadSettings;
import io.tidemark.server.read.RowLoader;
import io.tidemark.server.read.ShardCopy;
import io.tidemark.server.read.ShardReader;
import io.tidemark.server.watermark.Watermark;
import io.tidemark.server.watermark.Watermarks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A gateway's view of one shard. One upstream subscription feeds its subscribers and its row cache,
 * and its read gate is the last transaction that this subscription has delivered completely. Misses
 * are token reads on a node. Thread-safe.
 */
final class GatewayShard implements ShardCopy, EventSource, RowLoader {
  private static final Logger LOGGER = LoggerFactory.getLogger(GatewayShard.class);

  /** Nodes send a heartbeat every second, and the client needs up to one more to change nodes. */
  private static final long UPSTREAM_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

  private static final long RESUBSCRIBE_DELAY_SECONDS = 1;

  private final Upstream upstream;
  private final Relays relays;
  private final RecentEvents recentEvents;
  private final int shard;
  private final ScheduledExecutorService scheduler;

  /** The thread of the upstream subscription, which alone changes the cache. */
  private final Executor owner;

  private final StreamMetrics streamMetrics;
  private final Watermarks watermarks = new Watermarks();
  private final TransactionAssembler assembler;
  private volatile StableKeyRanges stableKeys = new StableKeyRanges();
  private final ShardReader reader;
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private volatile long historyId;
  private volatile long lastBatchTimeNs;

  /** Whether events were skipped between the last batch and the next one. */
  private volatile boolean hasGap;

  GatewayShard(
      int shard,
      Upstream upstream,
      Relays relays,
      RecentEvents recentEvents,
      ReadSettings settings,
      ScheduledExecutorService scheduler,
      Executor owner,
      StreamMetrics streamMetrics,
      MeterRegistry registry) {
    this.shard = shard;
    this.upstream = upstream;
    this.relays = relays;
    this.scheduler = scheduler;
    this.owner = owner;
    this.streamMetrics = streamMetrics;
    this.recentEvents = recentEvents;
    assembler = new TransactionAssembler(watermarks, settings.cacheBytes() / 8);
    reader =
        new ShardReader(
            this, assembler, this, /* overlay= */ null, settings, System::nanoTime, registry);
    reader.setCacheOwner(owner);
    reader.forwardColumnListReads(
        (principal, token, requests, timeoutMs) ->
            upstream.forwardRead(principal, token, requests, timeoutMs));
    reader.scheduleExpiry(scheduler);
    reader.forwardReplays((requests, position) -> readUpstream(requests, position, Map.of()));
  }

  ServedShard toServedShard() {
    return new ServedShard(reader, this, upstream, upstream);
  }

  /** Subscribes from the latest event, and again after each failure that is not retryable. */
  void subscribeUpstream(TidemarkClient client) {
    owner.execute(() -> openSubscription(client));
  }

  private void openSubscription(TidemarkClient client) {
    var request =
        io.tidemark.client.SubscriptionRequest.builder()
            .shard(shard)
            .effectListener(assembler::addEffects)
            .build();
    var subscription = client.subscribe(request);
    subscription.setReadableListener(
        () -> {
          try {
            EventBatch batch;
            while ((batch = subscription.pollBatch()) != null) {
              applyBatch(batch);
            }
          } catch (RuntimeException | Error e) {
            subscription.close();
            restartUpstream(client, e);
          }
        });
  }

  private void restartUpstream(TidemarkClient client, Throwable failure) {
    if (scheduler.isShutdown()) {
      return;
    }
    if (failure instanceof TidemarkException error
        && error.getCode() == ErrorCode.REQUEST_TOO_LARGE) {
      // Each subscriber receives the skipped events through an upstream subscription of its own.
      LOGGER.info(
          "Restarting the subscription to shard {} from latest: {}", shard, error.getMessage());
      hasGap = true;
      scheduler.execute(() -> subscribeUpstream(client));
      return;
    }
    LOGGER.warn("The subscription to shard {} failed; restarting it from latest", shard, failure);
    assembler.reset();
    recentEvents.clear();
    scheduler.schedule(
        () -> subscribeUpstream(client), RESUBSCRIBE_DELAY_SECONDS, TimeUnit.SECONDS);
  }

  void applyBatch(EventBatch batch) {
    // A delivery from memory must not span a fork.
    hasGap |= historyId != 0 && historyId != batch.resumeToken().historyId();
    if (hasGap) {
      // First, so that no token of a new history finds the rows of the old one.
      assembler.reset();
    }
    if (historyId != batch.resumeToken().historyId()) {
      stableKeys = new StableKeyRanges();
    }
    historyId = batch.resumeToken().historyId();
    lastBatchTimeNs = System.nanoTime();
    if (hasGap) {
      hasGap = false;
      assembler.addBatch(batch);
      recentEvents.restartAt(batch);
    } else {
      assembler.addBatch(batch);
      recentEvents.appendBatch(batch);
    }
    listeners.forEach(Runnable::run);
  }

  @Override
  public CompletableFuture<List<RowSet>> loadRows(
      List<ReadRequest> requests, long minPosition, long schemaEpoch) {
    Map<TableName, CachePolicy> policies = new HashMap<>();
    requests.forEach(request -> policies.computeIfAbsent(request.table(), reader::findCachePolicy));
    // The result must not precede the state to which these policies belong.
    return readUpstream(requests, Math.max(minPosition, assembler.getLastPosition()), policies)
        .thenApply(
            results -> {
              assembler.recordRead(minPosition, results.get(0).position());
              return results;
            });
  }

  /** A node verifies a load only for DDL after the received position, which the cache can trail. */
  @Override
  public long getLastDdlPosition() {
    long position = assembler.getLastDdlPosition();
    return position > reader.getCachePosition() ? position : 0;
  }

  @Override
  public boolean hasStableKeys(
      TableName table, List<String> keyColumns, long position, long lastPosition) {
    return stableKeys.containsRange(table, keyColumns, position, lastPosition);
  }

  /**
   * Only a node has the log. It refuses key columns without keys after any conversion of them, and
   * then repeats the whole read with the read's own position.
   */
  @Override
  public CompletableFuture<List<RowSet>> verifyAbsences(
      List<ReadRequest> requests, List<RowSet> results, long position, long lastPosition) {
    StableKeyRanges ranges = stableKeys;
    List<ReadRequest> probes = new ArrayList<>();
    for (int index = 0; index < requests.size(); index++) {
      ReadRequest request = requests.get(index);
      List<String> columns = results.get(index).resolveKeyNames(request.keyColumns());
      probes.add(new ReadRequest(request.table(), columns, List.of(), false));
    }
    return readUpstream(probes, position, Map.of())
        .handle((schemas, failure) -> failure == null && schemas.get(0).position() >= lastPosition)
        .thenCompose(
            isStable -> {
              if (!isStable) {
                return readUpstream(requests, position, Map.of());
              }
              probes.forEach(
                  probe ->
                      ranges.addRange(probe.table(), probe.keyColumns(), position, lastPosition));
              return CompletableFuture.completedFuture(results);
            });
  }

  private CompletableFuture<List<RowSet>> readUpstream(
      List<ReadRequest> requests, long position, Map<TableName, CachePolicy> policies) {
    Duration timeout = reader.getSettings().queryTimeout();
    Token token = reader.createToken(position);
    return upstream
        .readClient()
        .readAsync(token, requests, timeout)
        .thenApply(
            response ->
                response.results().stream()
                    .map(result -> toRowSet(checkHistory(result, token), policies))
                    .toList());
  }

  private static RowSet toRowSet(ReadResult result, Map<TableName, CachePolicy> policies) {
    return new RowSet(
        result.schema(),
        selectPolicy(result.schema(), policies),
        result.rows().toArray(new Row[0]),
        result.token().position());
  }

  private static ReadResult checkHistory(ReadResult result, Token requestToken) {
    if (result.token().historyId() != requestToken.historyId()) {
      throw TidemarkException.of(
          ErrorCode.UNAVAILABLE, "this gateway has not reached the log's fork");
    }
    return result;
  }

  /** Until a change brings a table's policy, the gateway assumes one that is safe for any table. */
  private static CachePolicy selectPolicy(
      TableSchema schema, Map<TableName, CachePolicy> policies) {
    CachePolicy known = policies.getOrDefault(schema.getTable(), CachePolicy.NONE);
    return known.collations().size() == schema.getColumnCount()
        ? known
        : CachePolicy.of(schema, index -> Collation.UNKNOWN).withoutExactImages();
  }

  @Override
  public ServerSubscription subscribe(StreamRequest request, Runnable onReadable) {
    Token latest = getLatestToken();
    StartPosition start =
        request.from() == StartPosition.Named.LATEST ? StartPosition.after(latest) : request.from();
    EventFilter filter = EventFilter.of(request.tables(), request.principal());
    return new RelaySubscription(
        new SubscriberRoute(
            request, filter, recentEvents, relays, this::getLatestToken, streamMetrics, onReadable),
        start);
  }

  /** Returns whether the upstream subscription has delivered a batch recently. */
  boolean isLive() {
    return historyId != 0 && System.nanoTime() - lastBatchTimeNs <= UPSTREAM_TIMEOUT_NS;
  }

  /** Throws while the upstream is silent, so that subscribers move to another gateway. */
  private Token getLatestToken() {
    Token token = recentEvents.getEndToken();
    if (token == null || !isLive()) {
      throw TidemarkException.of(
          ErrorCode.UNAVAILABLE, "this gateway receives no events from shard " + shard);
    }
    return token;
  }

  @Override
  public void checkServing() {
    getLatestToken();
  }

  @Override
  public long getGatePosition() {
    Token token = recentEvents.getEndToken();
    return token == null ? 0 : token.position();
  }

  @Override
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  @Override
  public void removeListener(Runnable listener) {
    listeners.remove(listener);
  }

  @Override
  public int shard() {
    return shard;
  }

  @Override
  public NodeRole getRole() {
    return watermarks.visible().get() == Watermark.UNKNOWN ? NodeRole.RECOVERING : NodeRole.REPLICA;
  }

  /** Without it, a read of a newer position is refused at once, and its client moves. */
  @Override
  public boolean hasLeader() {
    return isLive();
  }

  @Override
  public long getHistoryId() {
    return historyId;
  }

  @Override
  public boolean verifyEarlierToken(long earlierId, long position) {
    return false;
  }

  @Override
  public Watermarks watermarks() {
    return watermarks;
  }
}
