package io.tidemark.server.fetch;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.task.TaskGuard;
import io.tidemark.server.log.store.LogFiles;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Serves a {@link LogSource} on threads of its own. It parks long polls, and bounds the number of
 * readers and the rate at which they catch up. Thread-safe; no method blocks.
 */
public final class LogFetchService implements AutoCloseable {
  static final int MAX_READER_COUNT = 8;

  /** No watermark announces an entry without a transaction, or the loss of the leader. */
  private static final long POLL_INTERVAL_MS = 50;

  /** A reader gives up on a source that delays it much longer. */
  private static final long MAX_PACING_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

  private record LongPoll(FetchRequest request, long deadlineNs, CompletableFuture<Void> wakeUp) {}

  private final LogSource source;
  private final Supplier<CompletableFuture<Void>> leadershipCheck;
  private final long bytesPerSecond;
  private final ScheduledExecutorService executor;
  private final LongSupplier clockNs;
  private final Counter sentBytes;
  private final Semaphore permits = new Semaphore(MAX_READER_COUNT);
  private final Set<LongPoll> longPolls = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean isCheckQueued = new AtomicBoolean();
  private long nextSendTimeNs;

  /**
   * Starts the service.
   *
   * @param leadershipCheck succeeds once a quorum has confirmed that this node leads
   * @param bytesPerSecond the rate of all readers together while they are behind
   * @param executor reads the disk; {@link #close} shuts it down
   */
  public LogFetchService(
      LogSource source,
      Supplier<CompletableFuture<Void>> leadershipCheck,
      long bytesPerSecond,
      ScheduledExecutorService executor,
      LongSupplier clockNs,
      MeterRegistry registry) {
    this.source = source;
    this.leadershipCheck = leadershipCheck;
    this.bytesPerSecond = bytesPerSecond;
    this.executor = executor;
    this.clockNs = clockNs;
    nextSendTimeNs = clockNs.getAsLong();
    sentBytes =
        Counter.builder("tidemark.log.fetch.bytes")
            .description("Bytes of the log sent to archives and observers")
            .register(registry);
    executor.scheduleWithFixedDelay(
        this::checkLongPolls, POLL_INTERVAL_MS, POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  /** Yields an encoded {@link FetchResponse}, or a {@link TidemarkException}. */
  CompletableFuture<byte[]> fetchEntries(FetchRequest request) {
    return runWithPermit(
        () ->
            waitForNews(request)
                .thenCompose(
                    unused ->
                        request.requiresLeader()
                            ? leadershipCheck.get()
                            : CompletableFuture.completedFuture(null))
                .thenComposeAsync(unused -> sendEntries(request), executor));
  }

  /** Yields a part of a file in an envelope, or a {@link TidemarkException}. */
  CompletableFuture<byte[]> fetchFile(FileRequest request) {
    return runWithPermit(
        () ->
            CompletableFuture.completedFuture(request).thenComposeAsync(this::sendFile, executor));
  }

  /** Wakes the long polls. It only queues a task, so that a Raft thread can call it. */
  public void handleProgress() {
    if (!longPolls.isEmpty() && !isCheckQueued.getAndSet(true)) {
      TaskGuard.runGuarded(() -> executor.execute(this::checkLongPolls));
    }
  }

  @Override
  public void close() {
    // No interrupt: it would close the log's file channels.
    executor.shutdown();
    longPolls.forEach(
        poll ->
            poll.wakeUp()
                .completeExceptionally(
                    TidemarkException.of(ErrorCode.UNAVAILABLE, "the node is stopping")));
  }

  private CompletableFuture<byte[]> runWithPermit(Supplier<CompletableFuture<byte[]>> action) {
    if (!permits.tryAcquire()) {
      return CompletableFuture.failedFuture(
          TidemarkException.of(
              ErrorCode.OVERLOADED,
              "this node already serves " + MAX_READER_COUNT + " readers of its log"));
    }
    return CompletableFuture.completedFuture(action)
        .thenCompose(Supplier::get)
        .whenComplete((response, failure) -> permits.release());
  }

  private CompletableFuture<Void> waitForNews(FetchRequest request) {
    if (request.waitMs() == 0) {
      return CompletableFuture.completedFuture(null);
    }
    long deadlineNs = clockNs.getAsLong() + TimeUnit.MILLISECONDS.toNanos(request.waitMs());
    var poll = new LongPoll(request, deadlineNs, new CompletableFuture<>());
    longPolls.add(poll);
    checkLongPoll(poll);
    return poll.wakeUp();
  }

  private void checkLongPolls() {
    isCheckQueued.set(false);
    longPolls.forEach(this::checkLongPoll);
  }

  private void checkLongPoll(LongPoll poll) {
    if (!source.isAtTail(poll.request()) || clockNs.getAsLong() - poll.deadlineNs() >= 0) {
      longPolls.remove(poll);
      poll.wakeUp().complete(null);
    }
  }

  private CompletableFuture<byte[]> sendEntries(FetchRequest request) {
    FetchResponse response;
    try {
      response = source.readEntries(request);
    } catch (IOException e) {
      throw createReadError(e);
    }
    int entryCount = response.entries().size();
    boolean isCatchingUp =
        entryCount > 0
            && request.previousId().index() + entryCount < response.header().commit().id().index();
    return sendBytes(response.toBytes(), isCatchingUp);
  }

  private CompletableFuture<byte[]> sendFile(FileRequest request) {
    try {
      return sendBytes(LogFiles.wrapInEnvelope(source.readFile(request)), true);
    } catch (IOException e) {
      throw createReadError(e);
    }
  }

  /** A reader at the tail is not paced, so one that catches up does not delay it. */
  private CompletableFuture<byte[]> sendBytes(byte[] bytes, boolean isPaced) {
    long delayNs = isPaced ? reserveSendTime(bytes.length) : 0;
    sentBytes.increment(bytes.length);
    if (delayNs == 0) {
      return CompletableFuture.completedFuture(bytes);
    }
    var result = new CompletableFuture<byte[]>();
    Runnable send = () -> result.complete(bytes);
    executor.schedule(send, delayNs, TimeUnit.NANOSECONDS);
    return result;
  }

  private synchronized long reserveSendTime(int byteCount) {
    long nowNs = clockNs.getAsLong();
    long delayNs = Math.max(0, nextSendTimeNs - nowNs);
    if (delayNs > MAX_PACING_DELAY_NS) {
      throw TidemarkException.of(
          ErrorCode.OVERLOADED,
          "the readers of this node's log exceed storage.clone_bytes_per_second=" + bytesPerSecond);
    }
    nextSendTimeNs = nowNs + delayNs + TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond;
    return delayNs;
  }

  private static TidemarkException createReadError(IOException cause) {
    return TidemarkException.of(
        ErrorCode.UNAVAILABLE, "cannot read this node's log: " + cause, cause);
  }
}
