package io.tidemark.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.TableName;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Refuses the tables of a request that every subscribed shard reports as missing, in a read of no
 * keys at its latest position. A shard that does not answer may have any table. Thread-safe.
 */
final class TableCheck {
  static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(2);

  /** A replica can learn of a table shortly after its creator, and a swap can take two renames. */
  static final long RECHECK_DELAY_MS = 1000;

  private final TidemarkClient client;
  private final SubscriptionRequest request;

  TableCheck(TidemarkClient client, SubscriptionRequest request) {
    this.client = client;
    this.request = request;
    client.resolveStartPositions(request); // Refuses an unknown shard.
  }

  /** Returns a future that fails with {@code UNKNOWN_TABLE} if a table is missing in two checks. */
  CompletableFuture<Void> checkTables() {
    List<TableName> tables =
        request.getTables().stream()
            .filter(table -> !table.equals(table.toWildcard()))
            .distinct()
            .toList();
    return findMissingTables(tables)
        .thenCompose(
            missingTables ->
                missingTables.isEmpty()
                    ? CompletableFuture.completedFuture(missingTables)
                    : new CompletableFuture<List<TableName>>()
                        .completeOnTimeout(missingTables, RECHECK_DELAY_MS, MILLISECONDS)
                        .thenCompose(this::findMissingTables))
        .thenAccept(
            missingTables -> {
              if (!missingTables.isEmpty()) {
                throw TidemarkException.of(
                    ErrorCode.UNKNOWN_TABLE,
                    "no subscribed shard has the tables %s; correct their names, or set require_tables to false to wait for them"
                        .formatted(missingTables));
              }
            });
  }

  private CompletableFuture<List<TableName>> findMissingTables(List<TableName> tables) {
    // The second check includes the shards that the client has discovered during the first.
    var shards = request.listShards(client.getShardCount());
    List<CompletableFuture<Token>> tokens =
        tables.isEmpty()
            ? List.of()
            : shards.stream()
                .map(shard -> fetchLatestToken(client, shard, request.getTables(), ANSWER_TIMEOUT))
                .toList();
    List<CompletableFuture<Boolean>> absences =
        tables.stream().map(table -> checkAbsence(table, tokens)).toList();
    return CompletableFuture.allOf(absences.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            unused ->
                tables.stream()
                    .filter(table -> absences.get(tables.indexOf(table)).join())
                    .toList());
  }

  /** Completes at the first shard that has {@code table}, so that a stalled one delays nothing. */
  private CompletableFuture<Boolean> checkAbsence(
      TableName table, List<CompletableFuture<Token>> tokens) {
    var isAbsent = new CompletableFuture<Boolean>();
    var refusalCount = new AtomicInteger();
    for (CompletableFuture<Token> latestToken : tokens) {
      latestToken
          .thenCompose(token -> client.readAsync(token, table, List.of(), ANSWER_TIMEOUT))
          .whenComplete(
              (result, failure) -> {
                boolean isRefused =
                    failure != null
                        && TidemarkException.unwrapFailure(failure)
                            instanceof TidemarkException error
                        && error.getCode() == ErrorCode.UNKNOWN_TABLE;
                if (!isRefused || refusalCount.incrementAndGet() == tokens.size()) {
                  isAbsent.complete(isRefused);
                }
              });
    }
    return isAbsent;
  }

  /** Subscribes to {@code tables} until the first heartbeat. */
  static CompletableFuture<Token> fetchLatestToken(
      TidemarkClient client, int shard, List<TableName> tables, Duration timeout) {
    SubscriptionRequest.Builder request = SubscriptionRequest.builder().shard(shard).keysOnly(true);
    tables.forEach(request::table);
    Subscription probe = client.subscribe(request.build());
    return probe
        .whenStarted()
        .orTimeout(timeout.toMillis(), MILLISECONDS)
        .thenApply(unused -> Objects.requireNonNull(probe.pollBatch()).resumeToken())
        .whenComplete((token, failure) -> probe.close());
  }
}
