package io.tidemark.server.http;

import io.tidemark.client.SubscriptionRequest;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.ShardFailedException;
import io.tidemark.protocol.SnapshotCursor;
import io.tidemark.protocol.TidemarkException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The body of {@code GET /v1/events}: the lines of its shards, in turns. A shard's permanent error
 * is one line, after which the other shards continue. Not thread-safe.
 */
final class EventResponseStream implements ResponseStream {
  /** How long the status line waits for an unreachable shard when others have started. */
  private static final Duration START_TIMEOUT = Duration.ofSeconds(1);

  /** How long every shard may be unreachable before the stream fails. It exceeds a failover. */
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(5);

  /**
   * The id of a server-sent event lists every shard's position, so it is sent only periodically,
   * when a shard starts, and with each snapshot row of a keyless table.
   */
  private static final Duration EVENT_ID_INTERVAL = Duration.ofSeconds(1);

  private final List<HttpShardStream> streams = new ArrayList<>();
  private final List<HttpShardStream> failedStreams = new ArrayList<>();
  private final Queue<TidemarkException> unwrittenErrors = new ArrayDeque<>();
  private final EventLineWriter lines;
  private final HttpShardStream.Context context;
  private final long startTimeNs = System.nanoTime();
  private long lastEventIdTimeNs = startTimeNs;
  private boolean isEventIdDue;
  private int nextStreamIndex;

  private EventResponseStream(
      EventsQuery query, Function<EventLineWriter, HttpShardStream.Context> contextFactory) {
    this.lines = new EventLineWriter(query, this::formatEventId);
    context = contextFactory.apply(lines);
    try {
      context
          .query()
          .starts()
          .forEach((shard, start) -> streams.add(new HttpShardStream(context, shard, start)));
      forEachStream(HttpShardStream::openSubscription);
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  static CompletableFuture<ApiResponse> createResponse(
      ApiRequest request, HttpBackend backend, ShardDirectory shards) {
    EventsQuery query = EventsQuery.parse(request, shards);
    shards.checkServing();
    ApiResponse response =
        new ApiResponse.Streaming(
            query.isServerSent() ? EventsQuery.SERVER_SENT_TYPE : "application/x-ndjson",
            onReadable ->
                new EventResponseStream(
                    query,
                    writer ->
                        new HttpShardStream.Context(
                            request, query, backend, shards, writer, onReadable)));
    return query.subscription().needsStartCheck()
        ? shards.getClient(request).checkStart(query.subscription()).thenApply(unused -> response)
        : response.toFuture();
  }

  @Override
  public boolean isStarted() {
    checkReachable();
    List<Boolean> startFlags = new ArrayList<>();
    forEachStream(stream -> startFlags.add(stream.isStarted()));
    int startedCount = Collections.frequency(startFlags, true);
    return startedCount == streams.size()
        || (startedCount > 0 && System.nanoTime() - startTimeNs > START_TIMEOUT.toNanos());
  }

  @Override
  public boolean writeAvailable(StreamOutput output) {
    addNewShards();
    forEachStream(stream -> isEventIdDue |= stream.resolveStart());
    updateEventId();
    boolean hasMore = false;
    for (int count = 0; count < streams.size() && !output.isFull(); count++) {
      nextStreamIndex %= streams.size();
      HttpShardStream stream = streams.get(nextStreamIndex++);
      try {
        hasMore |= stream.writeAvailable(output);
      } catch (TidemarkException e) {
        removeStream(stream, e);
        hasMore = true;
      }
    }
    checkReachable();
    while (!unwrittenErrors.isEmpty() && !output.isFull()) {
      lines.writeError(output, unwrittenErrors.remove());
    }
    return hasMore || output.isFull();
  }

  @Override
  public void writeError(StreamOutput output, TidemarkException error) {
    unwrittenErrors.forEach(shardError -> lines.writeError(output, shardError));
    lines.writeError(output, error);
  }

  @Override
  public void close() {
    streams.forEach(HttpShardStream::close);
  }

  /** A stream of all shards includes those that are added while it is open. */
  private void addNewShards() {
    SubscriptionRequest subscription = context.query().subscription();
    int shard = streams.size() + failedStreams.size();
    if (subscription.coversAllShards() && shard < context.shards().getShardCount()) {
      var stream = new HttpShardStream(context, shard, subscription.getDiscoveredStart(false));
      streams.add(stream);
      lines.addShard();
      try {
        stream.openSubscription();
      } catch (TidemarkException e) {
        removeStream(stream, e);
      }
    }
  }

  private void updateEventId() {
    long nowNs = System.nanoTime();
    if (isEventIdDue || nowNs - lastEventIdTimeNs >= EVENT_ID_INTERVAL.toNanos()) {
      isEventIdDue = false;
      lastEventIdTimeNs = nowNs;
      lines.requestEventId();
    }
  }

  private String formatEventId() {
    // A named position applies to all shards that have not started, and must not be repeated.
    return Stream.concat(streams.stream(), failedStreams.stream())
        .map(this::formatPosition)
        .distinct()
        .collect(Collectors.joining(","));
  }

  private String formatPosition(HttpShardStream stream) {
    SnapshotCursor cursor = lines.findKeylessCursor(stream.getShard());
    return cursor == null ? stream.getResumePosition().toString() : cursor.toString();
  }

  private void forEachStream(Consumer<HttpShardStream> action) {
    for (HttpShardStream stream : List.copyOf(streams)) {
      try {
        action.accept(stream);
      } catch (TidemarkException e) {
        removeStream(stream, e);
      }
    }
  }

  /** Throws {@code error} unless it concerns only {@code stream} and another stream remains. */
  private void removeStream(HttpShardStream stream, TidemarkException error) {
    TidemarkException classified =
        ShardFailedException.classifyStreamError(stream.getShard(), error);
    if (streams.size() == 1 || !(classified instanceof ShardFailedException)) {
      throw error;
    }
    stream.close();
    streams.remove(stream);
    failedStreams.add(stream);
    unwrittenErrors.add(classified);
  }

  private void checkReachable() {
    for (HttpShardStream stream : streams) {
      try {
        if (!stream.isSilentFor(SILENCE_TIMEOUT.toNanos())) {
          return;
        }
      } catch (TidemarkException e) {
        removeStream(stream, e);
        return;
      }
    }
    throw TidemarkException.of(
        ErrorCode.UNAVAILABLE,
        "no copy of the subscribed shards has answered for " + SILENCE_TIMEOUT.toSeconds() + " s");
  }
}
