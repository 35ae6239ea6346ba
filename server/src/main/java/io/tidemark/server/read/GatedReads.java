package io.tidemark.server.read;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.MultiReadResult;
import io.tidemark.protocol.ReadResult;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.server.cache.RowSet;
import io.tidemark.server.limit.FairLimit;
import io.tidemark.server.limit.MemoryBudget;
import io.tidemark.server.security.Principal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;

/**
 * Answers the reads of callers that have no {@link ReadDispatcher} of their own. Those that must
 * wait do so on its executor. Thread-safe.
 */
public final class GatedReads implements TokenReads, AutoCloseable {
  private final String serverId;
  private final ShardReader reader;
  private final ScheduledExecutorService executor;
  private final ReadDispatcher dispatcher;

  /**
   * {@code executor} has one thread, and unanswered requests count against {@code waitingBytes}.
   */
  public GatedReads(
      String serverId,
      ShardReader reader,
      ScheduledExecutorService executor,
      FairLimit waitingBytes,
      MemoryBudget memory) {
    this(serverId, reader, executor, new ReadDispatcher(reader, executor, waitingBytes, memory));
  }

  /** Shares {@code dispatcher}, which is confined to {@code executor}. */
  public GatedReads(
      String serverId,
      ShardReader reader,
      ScheduledExecutorService executor,
      ReadDispatcher dispatcher) {
    this.serverId = serverId;
    this.reader = reader;
    this.executor = executor;
    this.dispatcher = dispatcher;
  }

  @Override
  public CompletableFuture<MultiReadResult> read(
      Principal principal, Token token, List<ReadRequest> requests, long timeoutMs) {
    return principal.hasColumnLists()
        ? reader
            .columnListPolicy
            .apply(this::readWholeRows)
            .read(principal, token, requests, timeoutMs)
        : readWholeRows(principal, token, requests, timeoutMs);
  }

  private CompletableFuture<MultiReadResult> readWholeRows(
      Principal principal, Token token, List<ReadRequest> requests, long timeoutMs) {
    CompletableFuture<MultiReadResult> result = new CompletableFuture<>();
    GatedRequest.Read request =
        new GatedRequest.Read(principal, token.position(), timeoutMs, requests) {
          @Override
          protected void onRows(List<RowSet> rows) {
            runOrFail(result, () -> result.complete(createResult(token, rows)));
          }

          @Override
          protected void onFailure(TidemarkException error) {
            failFuture(result, error);
          }
        };
    runOrFail(
        result,
        () -> {
          requests.forEach(read -> ShardReader.checkPermission(principal, read.table()));
          checkToken(token);
          reader.admitRead(ReadRequest.countKeys(requests));
          List<RowSet> rows = reader.tryRead(token.position(), requests);
          if (rows != null) {
            request.onRows(rows);
          } else {
            submitRequest(request);
          }
        });
    return result;
  }

  /** Fails the unanswered requests. Call it before the executor stops. */
  @Override
  public void close() {
    executor.execute(dispatcher::close);
  }

  void submitRequest(GatedRequest request) {
    try {
      executor.execute(() -> dispatcher.submitRequest(request));
    } catch (RejectedExecutionException e) {
      request.onFailure(ReadDispatcher.createShutdownError());
    }
  }

  private MultiReadResult createResult(Token requestToken, List<RowSet> rowSets) {
    Token token = createResultToken(requestToken, rowSets.get(0).position());
    List<ReadResult> results = new ArrayList<>(rowSets.size());
    for (RowSet rows : rowSets) {
      results.add(
          new ReadResult(
              Collections.unmodifiableList(Arrays.asList(rows.rows())),
              rows.schema(),
              token,
              serverId,
              rows.isCacheable()));
    }
    return new MultiReadResult(results, token, serverId);
  }

  void checkToken(Token token) {
    reader.checkShard(token.shard());
    checkHistory(token);
  }

  Token createResultToken(Token requestToken, long position) {
    // The log can have forked before the token's position while the request waited.
    checkHistory(requestToken);
    return reader.createToken(position);
  }

  void runOrFail(CompletableFuture<?> result, Runnable action) {
    try {
      action.run();
    } catch (TidemarkException e) {
      failFuture(result, e);
    }
  }

  void failFuture(CompletableFuture<?> result, TidemarkException error) {
    reader.recordFailure(error);
    result.completeExceptionally(error);
  }

  /** A node decides on a token of another history from its log, and a gateway cannot. */
  private void checkHistory(Token token) {
    if (!reader.verifyToken(token.historyId(), token.position())) {
      throw TidemarkException.of(
          ErrorCode.UNAVAILABLE, serverId + " does not have the history of the token");
    }
  }
}
