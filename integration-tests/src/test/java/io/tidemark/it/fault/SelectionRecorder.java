package io.tidemark.it.fault;

import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.Selection;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.wire.ReadRequest;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Records one Java client's events, read-backs and snapshots of one {@link FeatureView}. */
final class SelectionRecorder {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);
  private static final long SUBSCRIPTION_NS = TimeUnit.SECONDS.toNanos(6);

  private final String name;
  private final TidemarkClient client;
  private final FeatureView view;
  private final FeatureHistory history;
  private final Token startToken;
  private final Queue<FeatureHistory.Event> events;
  private volatile Token resumeToken;

  SelectionRecorder(
      String route,
      TidemarkClient client,
      FeatureView view,
      FeatureHistory history,
      Token startToken) {
    name = route + "_" + view.name();
    this.client = client;
    this.view = view;
    this.history = history;
    this.startToken = startToken;
    resumeToken = startToken;
    events = history.addStream(name, view);
  }

  boolean hasReached(Token token) {
    return !token.isAfter(resumeToken);
  }

  /** Continues from the last token, which may be a heartbeat's, for the time of a subscription. */
  void recordEvents(BooleanSupplier isStopped) throws Exception {
    long deadlineNs = System.nanoTime() + SUBSCRIPTION_NS;
    try (Subscription subscription = subscribeFrom(StartPosition.after(resumeToken))) {
      while (!isStopped.getAsBoolean()) {
        EventBatch batch = subscription.pollBatch(POLL_TIMEOUT);
        if (batch == null) {
          continue;
        }
        for (ChangeEvent event : batch.events()) {
          if (isDelta(event.before())) {
            history.countCase("delta_events");
          }
          events.add(history.convertEvent(event, view.getEventColumns()));
          if (event.key() != null) {
            readRowBack(event);
          }
        }
        resumeToken = batch.resumeToken();
        if (System.nanoTime() - deadlineNs > 0) {
          return;
        }
      }
    }
  }

  /** Records the rows of one snapshot, and the copy that they and the events give. */
  void recordSnapshot(BooleanSupplier isStopped) throws InterruptedException {
    Map<Long, Map<String, String>> rows = new HashMap<>();
    try (Subscription subscription = subscribeFrom(StartPosition.snapshot())) {
      while (!isStopped.getAsBoolean()) {
        EventBatch batch = subscription.pollBatch(POLL_TIMEOUT);
        if (batch == null) {
          continue;
        }
        batch.events().stream()
            .filter(event -> event.key() != null)
            .forEach(event -> applyEvent(event, rows));
        Token token = batch.resumeToken();
        if (batch.snapshot() == null && token.isEndOfPosition() && token.isAfter(startToken)) {
          history.copies.add(new FeatureHistory.Copy(name, view, token.position(), rows));
          return;
        }
      }
    }
  }

  private Subscription subscribeFrom(StartPosition start) {
    return client.subscribe(
        SubscriptionRequest.builder()
            .shard(0)
            .select(Selection.parse(view.formatSelection()))
            .requireTables(false)
            .from(start)
            .build());
  }

  private void applyEvent(ChangeEvent event, Map<Long, Map<String, String>> rows) {
    Map<String, String> row = history.convertRow(event.after(), view.getEventColumns());
    rows.compute(event.key().getLong(0), (id, previous) -> view.matchesRow(row) ? row : null);
    if (event.operation() == Operation.READ) {
      addRead(event, view.getEventColumns(), event.token(), event.after());
    }
  }

  /** A view with columns reads only those for every second transaction, and else whole rows. */
  private void readRowBack(ChangeEvent event) {
    CompletableFuture<Void> recorded;
    if (view.columns().isEmpty() || event.token().position() % 2 == 0) {
      recorded =
          client
              .readAsync(event)
              .thenAccept(
                  result ->
                      addRead(
                          event, view.getReadableColumns(), result.token(), result.getFirstRow()));
    } else {
      var request = ReadRequest.of(event.table(), List.of(event.key())).withColumns(view.columns());
      recorded =
          client
              .readAsync(event.token(), List.of(request))
              .thenAccept(
                  result ->
                      addRead(
                          event,
                          view.columns(),
                          result.token(),
                          result.results().get(0).getFirstRow()));
    }
    recorded.exceptionally(this::recordFailure);
  }

  private Void recordFailure(Throwable failure) {
    if (TidemarkException.unwrapFailure(failure) instanceof TidemarkException error
        && error.isRetryable()) {
      history.countCase("feature_refused_reads");
    } else {
      history.permanentErrors.add("a read of " + name + ": " + failure);
    }
    return null;
  }

  private void addRead(ChangeEvent event, List<String> columns, Token resultToken, Row row) {
    history.reads.add(
        new FeatureHistory.Read(
            name,
            columns,
            event.key().getLong(0),
            event.token().position(),
            resultToken.position(),
            history.convertRow(row, columns)));
  }

  /** The client's API deliberately hides in which form a row arrived. */
  private static boolean isDelta(Row row) throws ReflectiveOperationException {
    Field delta = Row.class.getDeclaredField("delta");
    delta.setAccessible(true);
    return row != null && delta.get(row) != null;
  }
}
