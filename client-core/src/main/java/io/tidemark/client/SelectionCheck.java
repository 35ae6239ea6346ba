package io.tidemark.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.Selection;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TableSelection;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.protocol.wire.ReadRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a selection before its stream starts, if it fits its table on none of the shards that
 * answer. Servers end a stream at the first row that its selection does not fit, so this check only
 * reports that sooner, and accepts whatever it cannot decide. Thread-safe.
 */
final class SelectionCheck {
  /** The limit on each step while no shard has answered, when no stream could start either. */
  private static final Duration STEP_TIMEOUT = Duration.ofSeconds(10);

  private final TidemarkClient client;
  private final Map<Integer, StartPosition> starts;

  SelectionCheck(TidemarkClient client, SubscriptionRequest request) {
    this.client = client;
    this.starts = client.resolveStartPositions(request);
  }

  /** Returns a future that fails if an element of {@code selection} is refused in two checks. */
  CompletableFuture<Void> checkSelection(Selection selection) {
    return CompletableFuture.allOf(
        selection.getElements().stream()
            .filter(TableSelection::isRestricted)
            .map(table -> checkTable(table).exceptionallyCompose(first -> recheckTable(table)))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** A replica can learn of a column shortly after the client that added it. */
  private CompletableFuture<Void> recheckTable(TableSelection table) {
    return new CompletableFuture<TableSelection>()
        .completeOnTimeout(table, TableCheck.RECHECK_DELAY_MS, MILLISECONDS)
        .thenCompose(this::checkTable);
  }

  /**
   * Completes at the first shard that accepts. Once one has refused or lacks the table, a stalled
   * one delays the result only briefly.
   */
  private CompletableFuture<Void> checkTable(TableSelection table) {
    var result = new CompletableFuture<Void>();
    var remainingCount = new AtomicInteger(starts.size());
    var refusal = new AtomicReference<@Nullable TidemarkException>();
    Runnable finish =
        () -> {
          TidemarkException reason = refusal.get();
          if (reason == null) {
            result.complete(null);
          } else {
            result.completeExceptionally(reason);
          }
        };
    starts.forEach(
        (shard, start) ->
            checkShard(table, shard, start)
                .whenComplete(
                    (unused, failure) -> {
                      if (failure == null) {
                        result.complete(null);
                        return;
                      }
                      if (TidemarkException.unwrapFailure(failure) instanceof Refusal error) {
                        refusal.set(error.reason);
                      }
                      if (remainingCount.decrementAndGet() == 0) {
                        finish.run();
                      } else {
                        CompletableFuture.delayedExecutor(
                                TableCheck.ANSWER_TIMEOUT.toMillis(), MILLISECONDS)
                            .execute(finish);
                      }
                    }));
    return result;
  }

  /** Fails with a {@link Refusal}, or with another exception if the shard gives no result. */
  private CompletableFuture<Void> checkShard(TableSelection table, int shard, StartPosition start) {
    return TableCheck.fetchLatestToken(client, shard, List.of(table.getTable()), STEP_TIMEOUT)
        .thenCompose(token -> client.readAsync(token, table.getTable(), List.of(), STEP_TIMEOUT))
        .thenCompose(
            result -> {
              try {
                checkSchema(table, result.schema());
                return checkSupport(table, result.token(), result.schema());
              } catch (Refusal e) {
                boolean isReplay =
                    start instanceof StartPosition.AfterToken
                        || start == StartPosition.Named.EARLIEST;
                return isReplay
                    ? checkFirstRow(table, shard, start, result.token(), e)
                    : CompletableFuture.failedFuture(e);
              }
            });
  }

  /** A stream retries without a time limit, so it would never report servers that are too old. */
  private CompletableFuture<Void> checkSupport(
      TableSelection table, Token token, TableSchema schema) {
    var read = ReadRequest.of(table.getTable(), List.of()).withColumns(schema.getColumn(0).name());
    return client
        .readAsync(token, List.of(read), TableCheck.ANSWER_TIMEOUT)
        .handle(
            (result, failure) -> {
              if (failure != null
                  && TidemarkException.unwrapFailure(failure) instanceof TidemarkException error
                  && error.getCode() == ErrorCode.UNSUPPORTED) {
                throw new Refusal(
                    TidemarkException.of(ErrorCode.INVALID_REQUEST, error.getMessage(), error));
              }
              return null;
            });
  }

  /**
   * A replay can begin before the DDL that has removed a column, and must reach that statement. So
   * the table's first row up to {@code endToken} decides, and without one {@code refusal} holds,
   * unless DDL follows a token.
   */
  private CompletableFuture<Void> checkFirstRow(
      TableSelection table, int shard, StartPosition start, Token endToken, Refusal refusal) {
    Subscription probe =
        client.subscribe(
            SubscriptionRequest.builder()
                .shard(shard)
                .from(start)
                .table(table.getTable())
                .keysOnly(true)
                .build());
    var result = new CompletableFuture<Void>();
    probe.setReadableListener(
        () -> {
          try {
            for (EventBatch batch; !result.isDone() && (batch = probe.pollBatch()) != null; ) {
              TableSchema schema = findRowSchema(batch);
              if (schema != null) {
                checkSchema(table, schema);
                result.complete(null);
              } else if (start.getLogToken() != null
                  && batch.events().stream().anyMatch(event -> event.ddl() != null)) {
                result.complete(null);
              } else if (!endToken.isAfter(batch.resumeToken())) {
                throw refusal;
              }
            }
          } catch (RuntimeException e) {
            result.completeExceptionally(e);
          }
        });
    return result
        .completeOnTimeout(null, STEP_TIMEOUT.toMillis(), MILLISECONDS)
        .whenComplete((unused, failure) -> probe.close());
  }

  private static @Nullable TableSchema findRowSchema(EventBatch batch) {
    for (ChangeEvent event : batch.events()) {
      if (event.schema() != null && event.operation() != Operation.CASCADE) {
        return event.schema();
      }
    }
    return null;
  }

  private static void checkSchema(TableSelection table, TableSchema schema) {
    try {
      table.bindTo(schema);
    } catch (TidemarkException e) {
      throw new Refusal(e);
    }
  }

  /** One shard's finding that its stream would fail with {@code reason}. */
  private static final class Refusal extends RuntimeException {
    private static final long serialVersionUID = 1L;

    final TidemarkException reason;

    Refusal(TidemarkException reason) {
      super(reason);
      this.reason = reason;
    }
  }
}
