package io.tidemark.it.fault;

import io.tidemark.client.GroupAdmin;
import io.tidemark.client.GroupConsumer;
import io.tidemark.client.GroupOptions;
import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.GroupStatus;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.TableName;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Pauses, skips, resumes and backfills a group, and records what its members handle. */
final class GroupControlRecorder implements AutoCloseable {
  private static final String GROUP = "controlled";
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
  private static final long POLL_INTERVAL_MS = 200;
  private static final long PAUSE_MS = 1500;

  private final TidemarkClient client;
  private final GroupAdmin admin;
  private final FeatureHistory history;
  private final List<GroupConsumer> members;
  private final Set<Long> backfilledIds = ConcurrentHashMap.newKeySet();

  /** Joins one member through each of {@code clients}. The first one also controls the group. */
  GroupControlRecorder(List<TidemarkClient> clients, FeatureHistory history, Token startToken) {
    client = clients.get(0);
    admin = new GroupAdmin(client, REQUEST_TIMEOUT);
    this.history = history;
    SubscriptionRequest request =
        SubscriptionRequest.builder()
            .table(FeatureWriters.ORDERS)
            .table(FeatureWriters.CUSTOMERS)
            .from(startToken)
            .build();
    GroupOptions options = GroupOptions.of(GROUP).withParallelism(2);
    members =
        clients.stream().map(each -> each.joinGroup(options, request, this::recordEvent)).toList();
  }

  boolean hasReached(Token token) throws InterruptedException {
    GroupStatus status = fetchStatus();
    return status != null
        && status.offset() != null
        && !token.isAfter(StartPosition.parse(status.offset()).getLogToken());
  }

  /** Runs each control once. The writers must go on until {@code isStopped}. */
  void runControls(BooleanSupplier isStopped) throws InterruptedException {
    sendUntilAccepted(() -> admin.pauseGroup(GROUP));
    long pauseStartNs = System.nanoTime();
    try {
      skipNextEvent(isStopped);
      Thread.sleep(PAUSE_MS);
    } finally {
      history.pauses.add(new FeatureHistory.Pause(pauseStartNs, System.nanoTime()));
      backfilledIds.clear();
      sendUntilAccepted(() -> admin.resumeGroup(GROUP));
    }
    sendUntilAccepted(() -> admin.backfillTable(GROUP, TableName.parse(FeatureWriters.CUSTOMERS)));
    while (fetchStatus().snapshot() != null) {
      Thread.sleep(POLL_INTERVAL_MS);
    }
    history.backfills.add(Set.copyOf(backfilledIds));
  }

  @Override
  public void close() {
    members.forEach(GroupConsumer::close);
  }

  /** Skips a change from after the pause, which no member can have handled. */
  private void skipNextEvent(BooleanSupplier isStopped) throws InterruptedException {
    SubscriptionRequest request =
        SubscriptionRequest.builder()
            .table(FeatureWriters.ORDERS)
            .from(client.getCurrentToken(0))
            .build();
    try (Subscription subscription = client.subscribe(request)) {
      while (!isStopped.getAsBoolean()) {
        List<ChangeEvent> events = subscription.poll(Duration.ofMillis(POLL_INTERVAL_MS));
        if (!events.isEmpty()) {
          ChangeEvent event = events.get(events.size() / 2);
          sendUntilAccepted(() -> admin.skipEvent(GROUP, event.token()));
          history.skippedEvents.add(history.convertEvent(event, List.of()));
          return;
        }
      }
    }
  }

  private void recordEvent(ChangeEvent event) throws InterruptedException {
    long startNs = System.nanoTime();
    if (event.operation() == Operation.READ) {
      backfilledIds.add(event.key().getLong(0));
      // A backfill then lasts long enough for faults to interrupt it.
      Thread.sleep(4);
    } else {
      history.handledEvents.add(
          new FeatureHistory.HandledEvent(history.convertEvent(event, List.of()), startNs));
    }
  }

  private GroupStatus fetchStatus() throws InterruptedException {
    return sendUntilAccepted(() -> admin.listGroups(0)).groups().stream()
        .filter(status -> status.group().equals(GROUP))
        .findFirst()
        .orElse(null);
  }

  private static GroupAdmin.Report sendUntilAccepted(
      Supplier<CompletableFuture<GroupAdmin.Report>> request) throws InterruptedException {
    for (; ; Thread.sleep(POLL_INTERVAL_MS)) {
      try {
        GroupAdmin.Report report = request.get().join();
        if (report.unavailableShards().isEmpty()) {
          return report;
        }
      } catch (CompletionException e) {
        if (!(e.getCause() instanceof TidemarkException error && error.isRetryable())) {
          throw e;
        }
      }
    }
  }
}
