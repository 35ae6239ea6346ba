package io.tidemark.testkit.load;

import io.tidemark.client.Subscription;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.MultiReadResult;
import io.tidemark.protocol.ReadResult;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.wire.ReadRequest;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A subscription that stops during the warm-up and resumes from its tokens when the measurement
 * starts. Like a service, it polls only while few of its reads are pending. Thread-safe.
 */
final class ResumedSubscription implements RowReader {
  private static final int MAX_PENDING_READ_COUNT = 2_048;

  private final RunClock clock;
  private final Recorder recorder;
  private final TidemarkClient client;
  private final Function<List<Token>, Subscription> opener;
  private final Consumer<EventBatch> handler;
  private final Consumer<RuntimeException> failureHandler;
  private final long stopDelayUs;
  private final Map<Integer, Token> tokensByShard = new TreeMap<>();

  /** The shards that have not yet delivered an event that was committed after the resumption. */
  private final Set<Integer> laggingShards = new HashSet<>();

  private @Nullable Subscription subscription;
  private long stopTimeUs = Long.MAX_VALUE;
  private long resumeTimeUs;
  private long resumeEpochMs;
  private int pendingReadCount;
  private boolean isThrottled;

  /** Creates a subscription that stops {@code stopDelayUs} after its first event. */
  ResumedSubscription(
      RunClock clock,
      Recorder recorder,
      TidemarkClient client,
      Function<List<Token>, Subscription> opener,
      Consumer<EventBatch> handler,
      Consumer<RuntimeException> failureHandler,
      long stopDelayUs) {
    this.clock = clock;
    this.recorder = recorder;
    this.client = client;
    this.opener = opener;
    this.handler = handler;
    this.failureHandler = failureHandler;
    this.stopDelayUs = stopDelayUs;
  }

  /** Subscribes after {@code tokens}, and returns {@link Subscription#whenStarted}. */
  CompletableFuture<Void> openSubscription(List<Token> tokens) {
    Subscription opened = opener.apply(tokens);
    synchronized (this) {
      tokens.forEach(token -> tokensByShard.put(token.shard(), token));
      subscription = opened;
    }
    opened.setReadableListener(this::pollBatches);
    return opened.whenStarted();
  }

  /** Subscribes again, unless the warm-up was too short for this subscription to stop. */
  void resumeSubscription() {
    List<Token> tokens;
    synchronized (this) {
      resumeTimeUs = clock.getTimeUs();
      resumeEpochMs = System.currentTimeMillis();
      if (subscription != null) {
        return;
      }
      laggingShards.addAll(tokensByShard.keySet());
      tokens = List.copyOf(tokensByShard.values());
    }
    openSubscription(tokens);
  }

  @Override
  public CompletableFuture<ReadResult> readAsync(Token token, TableName table, List<Key> keys) {
    return countRead(client.readAsync(token, table, keys));
  }

  @Override
  public CompletableFuture<MultiReadResult> readAsync(Token token, List<ReadRequest> reads) {
    return countRead(client.readAsync(token, reads));
  }

  private synchronized <T> CompletableFuture<T> countRead(CompletableFuture<T> read) {
    pendingReadCount++;
    read.whenComplete((result, failure) -> finishRead());
    return read;
  }

  private synchronized void finishRead() {
    if (--pendingReadCount <= MAX_PENDING_READ_COUNT / 2 && isThrottled) {
      isThrottled = false;
      pollBatches();
    }
  }

  private synchronized void pollBatches() {
    try {
      while (subscription != null && !isThrottled) {
        EventBatch batch = subscription.pollBatch();
        if (batch == null) {
          return;
        }
        handler.accept(batch);
        recordBatch(batch);
        isThrottled = pendingReadCount >= MAX_PENDING_READ_COUNT;
        if (resumeTimeUs == 0 && clock.getTimeUs() >= stopTimeUs) {
          subscription.close();
          subscription = null;
        }
      }
    } catch (RuntimeException e) {
      failureHandler.accept(e);
    }
  }

  private void recordBatch(EventBatch batch) {
    int shard = batch.getShard();
    tokensByShard.put(shard, batch.resumeToken());
    List<ChangeEvent> events = batch.events();
    if (events.isEmpty()) {
      return;
    }
    stopTimeUs = Math.min(stopTimeUs, clock.getTimeUs() + stopDelayUs);
    if (laggingShards.contains(shard)) {
      recorder.addCount(Measurements.Counter.BACKLOG_EVENT, events.size());
      if (events.get(events.size() - 1).transaction().commitTimeMs() >= resumeEpochMs) {
        laggingShards.remove(shard);
        recorder.recordLatency(Measurements.Timer.CATCH_UP, shard, resumeTimeUs, clock.getTimeUs());
      }
    }
  }
}
