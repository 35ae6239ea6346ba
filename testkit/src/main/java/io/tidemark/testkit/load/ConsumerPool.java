package io.tidemark.testkit.load;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.EventLoops;
import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.Token;
import io.tidemark.testkit.history.HistoryRecord;
import io.tidemark.testkit.workload.BenchSchema;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The consumers of one process. Each is a client with its own connections, and they share I/O
 * threads, on which they handle events. Not thread-safe.
 */
final class ConsumerPool implements AutoCloseable {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(1);

  private final RunContext context;
  private final List<EventLoops> eventLoops = new ArrayList<>();
  private final List<TidemarkClient> clients = new ArrayList<>();
  private final List<ShardConsumer> shardConsumers = new ArrayList<>();
  private final List<Runnable> replayStarters = new ArrayList<>();
  private final CompletableFuture<Void> subscriptionFailure = new CompletableFuture<>();

  ConsumerPool(RunContext context) {
    this.context = context;
  }

  /** Starts the consumers of {@code assignment} and waits until all have subscribed. */
  void startConsumers(
      ClientConfig config,
      Assignment assignment,
      int threadCount,
      Supplier<Recorder> recorderFactory)
      throws IOException, InterruptedException {
    List<Token> startTokens = assignment.startTokens().stream().map(Token::parse).toList();
    List<Recorder> recorders = new ArrayList<>();
    List<CompletableFuture<?>> starts = new ArrayList<>();
    for (int consumerIndex : assignment.consumerIndexes()) {
      int threadIndex = clients.size() % threadCount;
      if (threadIndex == eventLoops.size()) {
        eventLoops.add(new EventLoops(1));
        recorders.add(recorderFactory.get());
      }
      TidemarkClient client =
          TidemarkClient.connect(
              config,
              ClientOptions.DEFAULTS
                  .withClientName(HistoryRecord.JAVA_CONSUMER_PREFIX + consumerIndex)
                  .withEventLoops(eventLoops.get(threadIndex)));
      clients.add(client);
      List<ShardConsumer> handlers =
          IntStream.range(0, context.settings().countShards())
              .mapToObj(
                  shard ->
                      new ShardConsumer(
                          context, client, recorders.get(threadIndex), consumerIndex, shard))
              .toList();
      shardConsumers.addAll(handlers);
      startTokens.stream()
          .collect(Collectors.groupingBy(token -> handlers.get(token.shard()).getSelection()))
          .forEach(
              (selection, tokens) -> {
                if (selection.kind() == ConsumerKind.REPLAY) {
                  replayStarters.add(() -> openSubscription(client, selection, tokens, handlers));
                } else {
                  starts.add(openSubscription(client, selection, tokens, handlers));
                }
              });
    }
    if (!awaitAll(starts, START_TIMEOUT)) {
      throw new IOException(
          "the consumers did not subscribe within " + START_TIMEOUT.toSeconds() + " s");
    }
  }

  void startReplays() {
    replayStarters.forEach(Runnable::run);
  }

  /** Waits for the end markers, closes the clients and adds their results to {@code result}. */
  void finishConsumers(WorkerResult result) throws IOException, InterruptedException {
    awaitAll(shardConsumers.stream().map(ShardConsumer::whenFinished).toList(), DRAIN_TIMEOUT);
    close();
    shardConsumers.forEach(consumer -> consumer.reportResult(result));
  }

  @Override
  public void close() {
    shardConsumers.forEach(ShardConsumer::abandonReads);
    clients.forEach(TidemarkClient::close);
    clients.clear();
    eventLoops.forEach(EventLoops::close);
    eventLoops.clear();
  }

  private CompletableFuture<Void> openSubscription(
      TidemarkClient client,
      ShardConsumer.Selection selection,
      List<Token> tokens,
      List<ShardConsumer> handlers) {
    var request = SubscriptionRequest.builder().keysOnly(selection.keysOnly());
    if (!context.settings().traffic().isEmpty()) {
      String prefix = context.schema().database() + ".";
      selection.kind().getTables().forEach(table -> request.table(prefix + table));
      request.table(prefix + BenchSchema.MARKERS);
    }
    tokens.forEach(token -> request.shard(token.shard()).from(token));
    Subscription subscription = client.subscribe(request.build());
    subscription.setReadableListener(() -> dispatchBatches(subscription, handlers));
    return subscription.whenStarted();
  }

  private void dispatchBatches(Subscription subscription, List<ShardConsumer> handlers) {
    try {
      for (EventBatch batch = subscription.pollBatch();
          batch != null;
          batch = subscription.pollBatch()) {
        handlers.get(batch.getShard()).handleBatch(batch);
      }
    } catch (RuntimeException e) {
      subscriptionFailure.completeExceptionally(e);
    }
  }

  /** Returns false on timeout, and throws if a subscription has failed. */
  private boolean awaitAll(List<? extends CompletableFuture<?>> futures, Duration timeout)
      throws IOException, InterruptedException {
    return Tasks.awaitResult(
        subscriptionFailure
            .applyToEither(
                CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new)),
                unused -> true)
            .completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS));
  }
}
