package io.tidemark.server.gateway;

import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.server.delivery.BatchEncoder;
import io.tidemark.server.delivery.EncodedBatch;
import io.tidemark.server.delivery.EventFormat;
import io.tidemark.server.delivery.LargeTransaction;
import io.tidemark.server.delivery.LargeTransactionCache;
import io.tidemark.server.delivery.LogEventReader;
import io.tidemark.server.delivery.StreamRequest;
import io.tidemark.server.delivery.UpstreamReader;
import io.tidemark.server.security.Principal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fetches a large transaction from a node once for all of a gateway's subscribers, apart from the
 * live subscription, so that other tables' events do not wait for it. Thread-safe; its state is
 * confined to the executor's one thread.
 */
final class LargeTransactionFetcher implements LargeTransactionCache.Source {
  private static final long IDLE_TIMEOUT_MS = 2_000;

  private final Relays relays;
  private final ScheduledExecutorService executor;
  private final Map<Token, Fetch> idleFetchesByToken = new HashMap<>();

  LargeTransactionFetcher(Relays relays, ScheduledExecutorService executor) {
    this.relays = relays;
    this.executor = executor;
  }

  /** Fails with {@code POSITION_EXPIRED}, after which each subscriber asks a node for itself. */
  @Override
  public CompletableFuture<EncodedBatch> readBatch(
      LargeTransaction transaction,
      Token afterToken,
      Principal principal,
      Consumer<EncodedBatch> store) {
    return CompletableFuture.supplyAsync(
            () -> takeFetch(afterToken, principal).requestBatch(), executor)
        .thenCompose(result -> result)
        .handle(
            (batch, error) -> {
              if (error != null) {
                throw TidemarkException.of(
                    ErrorCode.POSITION_EXPIRED,
                    "cannot fetch the events after " + afterToken,
                    error);
              }
              store.accept(batch);
              return batch;
            });
  }

  private Fetch takeFetch(Token afterToken, Principal principal) {
    Fetch idle = idleFetchesByToken.remove(afterToken);
    return idle != null ? idle : new Fetch(afterToken, principal);
  }

  /** One upstream subscription, up to the end of its first transaction. */
  private final class Fetch {
    private final Principal principal;
    private final Token endToken;
    private final UpstreamReader reader;
    private @Nullable CompletableFuture<EncodedBatch> pendingResult;

    Fetch(Token afterToken, Principal principal) {
      this.principal = principal;
      long position = LogEventReader.getNextPosition(afterToken);
      endToken = Token.endOf(afterToken.historyId(), afterToken.shard(), position);
      var request =
          new StreamRequest(
              StartPosition.after(afterToken), Set.of(), principal, EventFormat.BINARY);
      reader = relays.openReader(request, () -> executor.execute(this::completeResult));
    }

    CompletableFuture<EncodedBatch> requestBatch() {
      CompletableFuture<EncodedBatch> result = new CompletableFuture<>();
      pendingResult = result;
      completeResult();
      return result;
    }

    private void completeResult() {
      CompletableFuture<EncodedBatch> result = pendingResult;
      if (result == null) {
        return;
      }
      EncodedBatch batch;
      try {
        batch = pollBatch();
      } catch (RuntimeException | Error e) {
        pendingResult = null;
        close();
        result.completeExceptionally(e);
        return;
      }
      if (batch != null) {
        pendingResult = null;
        suspendAfter(batch);
        result.complete(batch);
      }
    }

    private @Nullable EncodedBatch pollBatch() {
      for (EventBatch batch = reader.pollBatch(); batch != null; batch = reader.pollBatch()) {
        List<ChangeEvent> events =
            batch.events().stream().takeWhile(event -> !event.token().isAfter(endToken)).toList();
        boolean isLast = !endToken.isAfter(batch.resumeToken());
        if (isLast || !events.isEmpty()) {
          return BatchEncoder.encode(
              events, isLast ? endToken : batch.resumeToken(), EventFormat.BINARY);
        }
      }
      return null;
    }

    private void suspendAfter(EncodedBatch batch) {
      Token token = batch.getEndToken();
      if (token.equals(endToken)
          || batch.isLarge()
          || idleFetchesByToken.putIfAbsent(token, this) != null) {
        close();
        return;
      }
      Runnable closeIfIdle =
          () -> {
            if (idleFetchesByToken.remove(token, this)) {
              close();
            }
          };
      executor.schedule(closeIfIdle, IDLE_TIMEOUT_MS, TimeUnit.MILLISECONDS);
    }

    private void close() {
      reader.close();
      relays.releasePermit(principal);
    }
  }
}
