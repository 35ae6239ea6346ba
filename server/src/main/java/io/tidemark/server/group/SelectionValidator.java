package io.tidemark.server.group;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Selection;
import io.tidemark.protocol.TableSelection;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.server.read.ReadService;
import io.tidemark.server.security.Principal;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Checks a selection against the shard's tables before a group stores it, so that a misspelled
 * column does not become the group's definition. Thread-safe and non-blocking.
 */
record SelectionValidator(ReadService reads) {
  private static final long READ_TIMEOUT_MS = 1000;

  /** Fails unless each table either fits {@code selection} at {@code token}, or does not exist. */
  CompletableFuture<Void> checkSelection(Principal principal, Selection selection, Token token) {
    return CompletableFuture.allOf(
        selection.getElements().stream()
            .filter(TableSelection::isRestricted)
            .map(table -> checkTable(principal, table, token))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<?> checkTable(Principal principal, TableSelection table, Token token) {
    return reads
        .read(
            principal, token, List.of(ReadRequest.of(table.getTable(), List.of())), READ_TIMEOUT_MS)
        .thenAccept(result -> table.bindTo(result.results().get(0).schema()))
        .exceptionallyCompose(
            failure ->
                TidemarkException.unwrapFailure(failure) instanceof TidemarkException error
                        && error.getCode() == ErrorCode.UNKNOWN_TABLE
                    ? CompletableFuture.completedFuture(null)
                    : CompletableFuture.failedFuture(failure));
  }
}
