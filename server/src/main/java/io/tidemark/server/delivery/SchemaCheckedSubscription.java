package io.tidemark.server.delivery;

import io.tidemark.protocol.MultiReadResult;
import io.tidemark.protocol.Selection;
import io.tidemark.protocol.TableSelection;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.server.read.TokenReads;
import io.tidemark.server.security.Principal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Ends a subscription after DDL that its selection does not fit, without waiting for a row of that
 * table. A DDL event has no schema, so the table's definition is read. That read can return a later
 * definition, which counts only once the subscription has reached the result's token without
 * further DDL. If the read fails, {@link EventSelector} still stops before the next row. Not
 * thread-safe.
 */
public final class SchemaCheckedSubscription implements ServerSubscription {
  private static final long READ_TIMEOUT_MS = 10_000;

  private record SchemaRead(TableSelection table, CompletableFuture<MultiReadResult> result) {}

  private final ServerSubscription subscription;
  private final Selection selection;
  private final Principal principal;
  private final TokenReads reads;
  private final List<SchemaRead> schemaReads = new ArrayList<>();
  private @Nullable Token resumeToken;
  private boolean hasUncheckedDdl;

  private SchemaCheckedSubscription(
      ServerSubscription subscription, Selection selection, Principal principal, TokenReads reads) {
    this.subscription = subscription;
    this.selection = selection;
    this.principal = principal;
    this.reads = reads;
  }

  /** Returns {@code subscription} itself if {@code request} has no selection. */
  public static ServerSubscription wrapSubscription(
      ServerSubscription subscription, StreamRequest request, TokenReads reads) {
    Selection selection = request.selection();
    return selection == null
        ? subscription
        : new SchemaCheckedSubscription(subscription, selection, request.principal(), reads);
  }

  @Override
  public @Nullable Delivery poll(int maxBytes) {
    if (resumeToken != null && (hasUncheckedDdl || !schemaReads.isEmpty())) {
      checkSchemas(resumeToken);
    }
    Delivery delivery = subscription.poll(maxBytes);
    if (delivery != null) {
      resumeToken = delivery.getResumeToken();
      hasUncheckedDdl |= delivery.hasDdl();
    }
    return delivery;
  }

  @Override
  public void close() {
    subscription.close();
  }

  /** Keeps at most one read per table in progress, however many statements arrive. */
  private void checkSchemas(Token token) {
    if (hasUncheckedDdl && schemaReads.stream().allMatch(read -> read.result().isDone())) {
      hasUncheckedDdl = false;
      schemaReads.clear();
      for (TableSelection table : selection.getElements()) {
        if (table.isRestricted()) {
          var requests = List.of(ReadRequest.of(table.getTable(), List.of()));
          schemaReads.add(
              new SchemaRead(table, reads.read(principal, token, requests, READ_TIMEOUT_MS)));
        }
      }
    }
    if (!hasUncheckedDdl) {
      schemaReads.removeIf(read -> checkSchema(read, token));
    }
  }

  /** Returns whether {@code read} is finished with, or throws if its schema does not fit. */
  private static boolean checkSchema(SchemaRead read, Token token) {
    if (!read.result().isDone() || read.result().isCompletedExceptionally()) {
      return read.result().isCompletedExceptionally();
    }
    MultiReadResult result = read.result().join();
    if (result.token().isAfter(token)) {
      return false;
    }
    read.table().bindTo(result.results().get(0).schema());
    return true;
  }
}
