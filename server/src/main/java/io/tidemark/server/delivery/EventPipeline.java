package io.tidemark.server.delivery;

import io.micrometer.core.instrument.MeterRegistry;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.task.GuardedScheduler;
import io.tidemark.server.change.DecodedTransaction;
import io.tidemark.server.change.DecodedTransactionSource;
import io.tidemark.server.change.EffectEncoder;
import io.tidemark.server.limit.MemoryBudget;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.Lineage;
import io.tidemark.server.security.ColumnGuard;
import io.tidemark.server.security.Principal;
import io.tidemark.server.watermark.ServingState;
import io.tidemark.server.watermark.Watermarks;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns this node's committed log into events for subscribers and row images for the row cache.
 * Thread-safe.
 */
public final class EventPipeline implements EventSource, DecodedTransactionSource {
  /**
   * The threads on which a pipeline decodes.
   *
   * @param live runs the {@link DecoderLoop}
   * @param early runs the {@link EarlyDecoder}, which blocks it
   */
  public record Executors(Executor live, Executor early, ReplayExecutor replay) {}

  private final int shard;
  private final CommittedLog log;
  private final Watermarks watermarks;
  private final ServingState servingState;
  private final SnapshotSource snapshots;
  private final LongSupplier clockNs;
  private final EventTail tail;
  private final ReplayCache replayCache;
  private final DecoderLoop decoderLoop;
  private final LargeTransactionDecoder largeDecoder;
  private final LargeTransactionCache largeTransactions;
  private final Set<EventFilter> openFilters = ConcurrentHashMap.newKeySet();
  private final StreamMetrics metrics;

  /** Creates a pipeline on the system clock. Its threads end when they are idle. */
  public EventPipeline(
      int shard,
      CommittedLog log,
      Watermarks watermarks,
      ServingState servingState,
      SnapshotSource snapshots,
      StreamSettings settings,
      MemoryBudget memory,
      MeterRegistry registry) {
    this(
        shard,
        log,
        watermarks,
        servingState,
        snapshots,
        settings,
        memory,
        registry,
        createExecutors(settings.replayThreads()),
        System::nanoTime);
  }

  /**
   * Creates a pipeline that starts no thread. Create it before other observers of {@code
   * watermarks}.
   */
  public EventPipeline(
      int shard,
      CommittedLog log,
      Watermarks watermarks,
      ServingState servingState,
      SnapshotSource snapshots,
      StreamSettings settings,
      MemoryBudget memory,
      MeterRegistry registry,
      Executors executors,
      LongSupplier clockNs) {
    this.shard = shard;
    this.log = log;
    this.watermarks = watermarks;
    this.servingState = servingState;
    this.snapshots = snapshots;
    this.clockNs = clockNs;
    var failures = new DecodeFailures(log, registry);
    this.tail =
        new EventTail(shard, log, failures, settings.tailBytes(), watermarks.durable().get());
    var queue = new ReplayQueue(executors.replay());
    this.replayCache =
        new ReplayCache(
            log,
            failures,
            watermarks.released(),
            tail::isRecent,
            this::hasSeveralSubscriptions,
            executors.replay(),
            queue,
            settings,
            clockNs);
    this.largeDecoder = new LargeTransactionDecoder(memory, failures, queue);
    this.largeTransactions =
        new LargeTransactionCache(
            settings.largeTransactionCacheBytes(), memory, largeDecoder, queue);
    this.decoderLoop = new DecoderLoop(tail, log::getLastPosition, watermarks, executors.live());
    this.metrics = StreamMetrics.register(registry, tail, this);
    var earlyDecoder =
        new EarlyDecoder(
            shard,
            log,
            largeTransactions,
            largeDecoder,
            this::hasSubscriber,
            tail.getMaxTransactionBytes(),
            executors.early());
    log.addChunkListener(earlyDecoder::handleChunk);
    log.addCorrectionListener(decoderLoop::requestPass);
    watermarks.addObserver(decoderLoop);
    watermarks.setDecoder(decoderLoop::requestPass);
  }

  @Override
  public @Nullable DecodedTransaction getDecoded(long position) {
    decoderLoop.awaitDecoded(position);
    return tail.getDecoded(position);
  }

  @Override
  public EffectEncoder createEffectEncoder() {
    return new EffectEncoder(tail::getDecoded, watermarks);
  }

  /** Returns the decoder's thread, which runs its own tasks at once. Callers bound its queue. */
  public Executor getDecoderExecutor() {
    return decoderLoop;
  }

  @Override
  public ServerSubscription subscribe(StreamRequest request, Runnable onReadable) {
    checkAccess(request.principal());
    StartPosition from = request.from();
    Token startToken = resolveStart(from);
    var batches =
        new BatchReader(
            tail.getBatches(),
            replayCache,
            ColumnGuard.create(request.principal(), log, startToken.shard()),
            largeTransactions,
            request,
            startToken,
            onReadable);
    EventFilter filter = batches.getFilter();
    var logReader = new LogEventReader(log, watermarks.released(), batches);
    EventReader reader =
        StreamRequest.isSnapshot(from)
            ? snapshots.openSnapshot(
                request, logReader, onReadable, metrics.subscriptionCount()::sum)
            : logReader;
    openFilters.add(filter);
    return new HeartbeatSubscription(
        reader.withCloseAction(() -> openFilters.remove(filter)),
        startToken,
        () -> checkAccess(request.principal()),
        clockNs,
        metrics);
  }

  @Override
  public long getGatePosition() {
    return Math.max(0, getLatestPosition());
  }

  @Override
  public void addListener(Runnable listener) {
    watermarks.released().addListener(listener);
  }

  @Override
  public void removeListener(Runnable listener) {
    watermarks.released().removeListener(listener);
  }

  private void checkAccess(Principal principal) {
    if (principal.isRevoked()) {
      throw TidemarkException.of(ErrorCode.UNAUTHENTICATED, "the API key has been revoked");
    }
    checkServing();
  }

  @Override
  public void checkServing() {
    if (!servingState.getRole().isServing()) {
      throw TidemarkException.of(ErrorCode.UNAVAILABLE, "this node is recovering");
    }
    if (!servingState.hasLeader()) {
      throw TidemarkException.of(ErrorCode.UNAVAILABLE, "this node has lost its shard's leader");
    }
  }

  private Token resolveStart(StartPosition from) {
    Lineage lineage = log.getLineage();
    long firstPosition = log.getFirstPosition();
    Token token = from.getLogToken();
    if (token == null) {
      long position = from == StartPosition.Named.EARLIEST ? 0 : getLatestPosition();
      position = Math.max(position, firstPosition - 1);
      return Token.endOf(lineage.getHistoryId(position), shard, position);
    }
    if (token.shard() != shard) {
      throw TidemarkException.of(
          ErrorCode.INVALID_TOKEN, "the token is not from shard " + shard + " of this cluster");
    }
    lineage.checkToken(token.historyId(), token.position());
    if (LogEventReader.getNextPosition(token) < firstPosition) {
      throw TidemarkException.of(
          ErrorCode.POSITION_EXPIRED,
          "the token's position %d precedes the first retained position %d"
              .formatted(token.position(), firstPosition));
    }
    return token;
  }

  private long getLatestPosition() {
    // The event gate is 0 until a restarted node has heard from a primary.
    long released = watermarks.released().get();
    return released > 0 ? released : watermarks.visible().get();
  }

  private boolean hasSeveralSubscriptions() {
    return metrics.subscriptionCount().sum() > 1;
  }

  long getReplayedEventCount() {
    return replayCache.getDecodedEventCount() + largeDecoder.getDecodedEventCount();
  }

  private boolean hasSubscriber(TableName table) {
    return openFilters.stream().anyMatch(filter -> filter.acceptsRowsOf(table));
  }

  private static Executors createExecutors(int replayThreadCount) {
    var replay = createScheduler("tidemark-replay", replayThreadCount);
    return new Executors(
        createScheduler("tidemark-decoder", 1),
        createScheduler("tidemark-early-decoder", 1),
        (task, delayNs) -> replay.schedule(task, delayNs, TimeUnit.NANOSECONDS));
  }

  /** The callers bound the scheduler's queue. */
  private static GuardedScheduler createScheduler(String threadName, int threadCount) {
    var scheduler = new GuardedScheduler(threadName, threadCount);
    scheduler.setKeepAliveTime(30, TimeUnit.SECONDS);
    scheduler.allowCoreThreadTimeOut(true);
    return scheduler;
  }
}
