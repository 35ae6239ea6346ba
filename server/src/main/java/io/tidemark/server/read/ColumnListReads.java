package io.tidemark.server.read;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.MultiReadResult;
import io.tidemark.protocol.ReadResult;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Projection;
import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.server.limit.MemoryBudget;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.security.ColumnGuard;
import io.tidemark.server.security.Principal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Limits a node's reads to the column lists of their API key. Thread-safe. */
record ColumnListReads(CommittedLog log, TokenReads wholeRows, MemoryBudget memory)
    implements TokenReads {

  @Override
  public CompletableFuture<MultiReadResult> read(
      Principal principal, Token token, List<ReadRequest> requests, long timeoutMs) {
    var guard = new ColumnGuard(principal, log, token.shard());
    try {
      requests.forEach(request -> checkRequest(guard, token, request));
    } catch (TidemarkException e) {
      return CompletableFuture.failedFuture(e);
    }

    return wholeRows
        .read(principal, token, requests, timeoutMs)
        .exceptionallyCompose(
            failure -> {
              if (TidemarkException.unwrapFailure(failure) instanceof TidemarkException error
                  && error.isRetryable()) {
                return CompletableFuture.failedFuture(failure);
              }
              // The message can name the primary key, so the refusal of a table takes precedence.
              return checkTables(guard, token, requests, timeoutMs)
                  .thenCompose(unused -> CompletableFuture.failedFuture(failure));
            })
        .thenApply(result -> projectResults(guard, result));
  }

  /** The state that a read sees is between its token and its result's, so both are checked. */
  private static void checkRequest(ColumnGuard guard, Token token, ReadRequest request) {
    ShardReader.checkPermission(guard.principal(), request.table());
    guard.checkPosition(request.table(), token.position());
    for (String column : request.keyColumns()) {
      if (!guard.principal().canReadColumn(request.table(), column)) {
        throw TidemarkException.of(
            request.isWhere() ? ErrorCode.INVALID_REQUEST : ErrorCode.KEY_MISMATCH,
            "table " + request.table() + " has no column '" + column + "'");
      }
    }
  }

  private CompletableFuture<?> checkTables(
      ColumnGuard guard, Token token, List<ReadRequest> requests, long timeoutMs) {
    List<ReadRequest> schemaRequests =
        requests.stream()
            .map(ReadRequest::table)
            .distinct()
            .map(table -> ReadRequest.of(table, List.of()))
            .toList();
    return wholeRows
        .read(guard.principal(), token, schemaRequests, timeoutMs)
        .thenApply(result -> projectResults(guard, result));
  }

  private MultiReadResult projectResults(ColumnGuard guard, MultiReadResult whole) {
    List<ReadResult> results = new ArrayList<>(whole.results().size());
    for (ReadResult result : whole.results()) {
      guard.checkPosition(result.schema().getTable(), whole.token().position());
      Projection projection = guard.bindTo(result.schema());
      results.add(
          new ReadResult(
              projection.projectRows(result.rows(), memory.getLargeRows()::allocateEncoding),
              projection.getSchema(),
              result.token(),
              result.nodeId(),
              /* cacheable= */ false));
    }
    return new MultiReadResult(results, whole.token(), whole.nodeId());
  }
}
