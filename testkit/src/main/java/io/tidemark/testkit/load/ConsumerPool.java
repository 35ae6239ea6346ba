package io.tidemark.testkit.load;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.ClientTraffic;
import io.tidemark.client.EventLoops;
import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.TableName;
import io.tidemark.testkit.history.HistoryRecord;
import io.tidemark.testkit.load.LoadSettings.ConsumerApi;
import io.tidemark.testkit.workload.BenchSchema;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The consumers of one process. Each is a client with its own connections, and they share I/O
 * threads, on which they handle events. Not thread-safe.
 */
final class ConsumerPool implements AutoCloseable {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final int MIN_SHARDS_PER_CLIENT = 16;
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(1);

  private final RunContext context;
  private final List<EventLoops> eventLoops = new ArrayList<>();
  private final List<TidemarkClient> clients = new ArrayList<>();
  private final List<ShardConsumer> shardConsumers = new ArrayList<>();
  private final List<Runnable> replayStarters = new ArrayList<>();
  private final CompletableFuture<Void> subscriptionFailure = new CompletableFuture<>();

  private final List<GroupMember> groupMembers = new ArrayList<>();
  private final List<CompletableFuture<?>> starts = new ArrayList<>();
  private @Nullable HttpConsumerFactory httpConsumers;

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
    if (context.settings().consumerApi() == ConsumerApi.HTTP) {
      httpConsumers =
          new HttpConsumerFactory(
              config, context.schema(), startTokens, subscriptionFailure::completeExceptionally);
    }
    List<Recorder> recorders = new ArrayList<>();
    var threads = new ThreadAssigner(threadCount);
    int clientCount = countClientsPerConsumer(assignment, threadCount);
    for (int clientIndex = 0;
        clientIndex < clientCount * assignment.consumerIndexes().size();
        clientIndex++) {
      int consumerIndex = assignment.consumerIndexes().get(clientIndex / clientCount);
      int rangeIndex = clientIndex % clientCount;
      int threadIndex =
          threads.assignThread(ConsumerKind.isReportedApart(context.settings(), consumerIndex));
      if (threadIndex == eventLoops.size()) {
        eventLoops.add(new EventLoops(1));
        recorders.add(recorderFactory.get());
      }
      TidemarkClient client =
          TidemarkClient.connect(
              selectApiKey(config, consumerIndex),
              ClientOptions.DEFAULTS
                  .withClientName(HistoryRecord.JAVA_CONSUMER_PREFIX + consumerIndex)
                  .withEventLoops(eventLoops.get(threadIndex)));
      clients.add(client);
      var starter =
          new ConsumerStarter(consumerIndex, threadIndex, client, recorders.get(threadIndex));
      var tokensBySelection =
          startTokens.stream()
              .filter(token -> token.shard() * clientCount / startTokens.size() == rangeIndex)
              .collect(
                  Collectors.groupingBy(
                      token ->
                          ShardConsumer.createSelection(context, consumerIndex, token.shard())));
      for (var tokens : tokensBySelection.entrySet()) {
        starter.startShards(tokens.getKey(), tokens.getValue());
      }
    }
    if (!awaitAll(starts, START_TIMEOUT) || !awaitGroups()) {
      throw new IOException(
          "the consumers did not subscribe within " + START_TIMEOUT.toSeconds() + " s");
    }
  }

  private ClientConfig selectApiKey(ClientConfig config, int consumerIndex) {
    int resumedIndex = context.settings().getResumedIndex(consumerIndex);
    return resumedIndex < 0
        ? config
        : config.withApiKey(
            Scenario.deriveApiKey(config.apiKey(), context.schema().database(), resumedIndex));
  }

  void startReplays() {
    replayStarters.forEach(Runnable::run);
  }

  /** Waits for the end markers, closes the clients and adds their results to {@code result}. */
  void finishConsumers(WorkerResult result) throws IOException, InterruptedException {
    awaitAll(shardConsumers.stream().map(ShardConsumer::whenFinished).toList(), DRAIN_TIMEOUT);
    for (TidemarkClient client : clients) {
      ClientTraffic traffic = client.getTraffic();
      result.measurements().addCount(Measurements.Counter.BYTE, traffic.totalBytes());
      result
          .measurements()
          .addCount(Measurements.Counter.CROSS_ZONE_BYTE, traffic.crossZoneBytes());
    }
    close();
    shardConsumers.forEach(consumer -> consumer.reportResult(result));
  }

  @Override
  public void close() {
    shardConsumers.forEach(ShardConsumer::abandonReads);
    if (httpConsumers != null) {
      httpConsumers.close();
    }
    groupMembers.stream()
        .map(
            member ->
                CompletableFuture.runAsync(member::deleteGroup, task -> new Thread(task).start()))
        .toList()
        .forEach(CompletableFuture::join);
    groupMembers.clear();
    clients.forEach(TidemarkClient::close);
    clients.clear();
    eventLoops.forEach(EventLoops::close);
    eventLoops.clear();
  }

  /** Starts the shards of one consumer. */
  private final class ConsumerStarter {
    private final int consumerIndex;
    private final int threadIndex;
    private final TidemarkClient client;
    private final Recorder recorder;
    private final ShardConsumer[] handlers = new ShardConsumer[context.settings().countShards()];

    ConsumerStarter(int consumerIndex, int threadIndex, TidemarkClient client, Recorder recorder) {
      this.consumerIndex = consumerIndex;
      this.threadIndex = threadIndex;
      this.client = client;
      this.recorder = recorder;
    }

    void startShards(ShardConsumer.Selection selection, List<Token> tokens)
        throws InterruptedException {
      SubscriptionRequest request = createRequest(selection, tokens);
      boolean isMeasured = selection.kind().getTimer() == Measurements.Timer.READ_BACK;
      if (selection.kind() == ConsumerKind.RESUMED) {
        startResumedShards(selection, tokens);
      } else if (isMeasured && httpConsumers != null) {
        List<TableName> tables =
            request.getTables().isEmpty()
                ? List.of(context.schema().getTable("*"))
                : request.getTables();
        for (Token token : tokens) {
          HttpConsumer consumer =
              httpConsumers.createConsumer(consumerIndex, threadIndex, token.shard());
          addHandlers(List.of(token), consumer);
          starts.add(consumer.openStream(tables, token, this::dispatchBatch));
        }
      } else if (isMeasured
          && context.settings().consumerApi() == ConsumerApi.GROUP
          && tokens.size() == handlers.length) {
        var member = new GroupMember(client, context.schema().database() + "-" + consumerIndex);
        groupMembers.add(member);
        addHandlers(tokens, member);
        member.joinGroup(request, this::dispatchBatch);
      } else {
        addHandlers(tokens, new RowReader.Direct(client));
        if (selection.kind() == ConsumerKind.REPLAY) {
          replayStarters.add(() -> openSubscription(request));
        } else {
          starts.add(openSubscription(request));
        }
      }
    }

    private void startResumedShards(ShardConsumer.Selection selection, List<Token> tokens) {
      LoadSettings settings = context.settings();
      var subscription =
          new ResumedSubscription(
              context.clock(),
              recorder,
              client,
              from -> client.subscribe(createRequest(selection, from)),
              this::dispatchBatch,
              subscriptionFailure::completeExceptionally,
              1000
                  * settings.warmupMs()
                  * settings.getResumedIndex(consumerIndex)
                  / settings.scenario().resumedConsumerCount());
      addHandlers(tokens, subscription);
      starts.add(subscription.openSubscription(tokens));
      replayStarters.add(subscription::resumeSubscription);
    }

    private void addHandlers(List<Token> tokens, RowReader reader) {
      for (Token token : tokens) {
        handlers[token.shard()] =
            new ShardConsumer(context, reader, recorder, consumerIndex, token.shard());
        shardConsumers.add(handlers[token.shard()]);
      }
    }

    private CompletableFuture<Void> openSubscription(SubscriptionRequest request) {
      Subscription subscription = client.subscribe(request);
      subscription.setReadableListener(() -> pollBatches(subscription));
      return subscription.whenStarted();
    }

    private void pollBatches(Subscription subscription) {
      try {
        for (EventBatch batch = subscription.pollBatch();
            batch != null;
            batch = subscription.pollBatch()) {
          dispatchBatch(batch);
        }
      } catch (RuntimeException e) {
        subscriptionFailure.completeExceptionally(e);
      }
    }

    private void dispatchBatch(EventBatch batch) {
      try {
        handlers[batch.getShard()].handleBatch(batch);
      } catch (RuntimeException e) {
        subscriptionFailure.completeExceptionally(e);
      }
    }
  }

  /** A client runs on one thread, so a consumer uses spare threads through a client per range. */
  private int countClientsPerConsumer(Assignment assignment, int threadCount) {
    int threadsPerConsumer = threadCount / Math.max(1, assignment.consumerIndexes().size());
    int rangeCount = assignment.startTokens().size() / MIN_SHARDS_PER_CLIENT;
    return context.settings().consumerApi() == ConsumerApi.SUBSCRIPTION
        ? Math.max(1, Math.min(threadsPerConsumer, rangeCount))
        : 1;
  }

  private SubscriptionRequest createRequest(ShardConsumer.Selection selection, List<Token> tokens) {
    var request = SubscriptionRequest.builder().keysOnly(selection.keysOnly());
    if (!context.settings().traffic().isEmpty()) {
      String prefix = context.schema().database() + ".";
      selection.kind().getTables().forEach(table -> request.table(prefix + table));
      request.table(prefix + BenchSchema.MARKERS);
    }
    tokens.forEach(token -> request.shard(token.shard()).from(token));
    return request.build();
  }

  private boolean awaitGroups() throws InterruptedException {
    long deadlineNs = System.nanoTime() + START_TIMEOUT.toNanos();
    while (!groupMembers.stream().allMatch(GroupMember::ownsAllShards)) {
      if (System.nanoTime() - deadlineNs > 0) {
        return false;
      }
      Thread.sleep(50);
    }
    return true;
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
