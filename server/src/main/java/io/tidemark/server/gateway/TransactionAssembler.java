package io.tidemark.server.gateway;

import io.tidemark.mysql.catalog.CachePolicy;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.change.CacheEffect;
import io.tidemark.server.change.CacheEffect.InvalidateAll;
import io.tidemark.server.change.CacheEffect.InvalidateTable;
import io.tidemark.server.change.CacheEffect.PutRow;
import io.tidemark.server.change.DecodedTransaction;
import io.tidemark.server.change.DecodedTransactionSource;
import io.tidemark.server.watermark.Watermark;
import io.tidemark.server.watermark.Watermarks;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds transactions from a stream of all of a shard's events, and publishes each one as visible
 * once it is complete, which applies it to the gateway's row cache. Only {@link #getDecoded} is
 * thread-safe.
 */
final class TransactionAssembler implements DecodedTransactionSource {
  /** A larger transaction clears the cache. */
  private static final int MAX_TRANSACTION_BYTES = 1 << 20;

  private static final int EVENT_OVERHEAD_BYTES = 300;

  private final Watermarks watermarks;
  private final Function<TableName, CachePolicy> policies;
  private final Map<Long, List<ChangeEvent>> eventsByPosition = new HashMap<>();
  private final RecentEffects recentEffects = new RecentEffects(4L * MAX_TRANSACTION_BYTES);
  private long lastClearingPosition = Watermark.VOID;
  private long currentPosition = Watermark.VOID;
  private long currentBytes;

  /**
   * Creates an assembler.
   *
   * @param policies gives {@link CachePolicy#NONE} until a read has shown that a table is
   *     cacheable, which its events do not reveal
   */
  TransactionAssembler(Watermarks watermarks, Function<TableName, CachePolicy> policies) {
    this.watermarks = watermarks;
    this.policies = policies;
  }

  void addBatch(EventBatch batch) {
    batch.events().forEach(this::addEvent);
    Token end = batch.resumeToken();
    long completePosition = end.isEndOfPosition() ? end.position() : end.position() - 1;
    watermarks.fed().advance(completePosition);
    long visiblePosition = watermarks.visible().get();
    for (long position = visiblePosition + 1;
        visiblePosition != Watermark.VOID && position <= completePosition;
        position++) {
      List<ChangeEvent> events = eventsByPosition.getOrDefault(position, List.of());
      recentEffects.addTransaction(
          decodeTransaction(position),
          events.stream().mapToLong(TransactionAssembler::estimateBytes).sum());
      watermarks.publishVisible(position);
    }
    watermarks.publishVisible(completePosition);
    eventsByPosition.keySet().removeIf(position -> position <= completePosition);
  }

  /** Closes the read gate and clears the cache, because the stream will continue after a gap. */
  void reset() {
    watermarks.voidVisible();
    recentEffects.clear();
    eventsByPosition.clear();
  }

  @Override
  public @Nullable DecodedTransaction getDecoded(long position) {
    return recentEffects.getDecoded(position);
  }

  private DecodedTransaction decodeTransaction(long position) {
    if (position <= lastClearingPosition) {
      return new DecodedTransaction(position, List.of(new InvalidateAll()));
    }
    // Policies are looked up only now, after any preceding DDL has cleared them.
    List<CacheEffect> effects = new ArrayList<>();
    for (ChangeEvent event : eventsByPosition.getOrDefault(position, List.of())) {
      CachePolicy policy = policies.apply(event.table());
      effects.add(
          event.schema() != null && event.key() != null && policy.isCacheable()
              ? new PutRow(event.schema(), policy, event.key(), event.before(), event.after())
              : new InvalidateTable(event.table(), InvalidateTable.Cause.UNLOGGED_CHANGE));
    }
    // Under log format 1, no cascade event follows a row whose image an earlier cascade made wrong.
    effects.addAll(effects.stream().filter(InvalidateTable.class::isInstance).distinct().toList());
    return new DecodedTransaction(position, effects);
  }

  private void addEvent(ChangeEvent event) {
    if (event.token().position() != currentPosition) {
      currentPosition = event.token().position();
      currentBytes = 0;
    }
    currentBytes += estimateBytes(event);
    Operation operation = event.operation();
    if (operation == Operation.DDL
        || operation == Operation.TRUNCATE
        || currentBytes > MAX_TRANSACTION_BYTES) {
      lastClearingPosition = currentPosition;
      eventsByPosition.clear();
    } else {
      eventsByPosition.computeIfAbsent(currentPosition, position -> new ArrayList<>()).add(event);
    }
  }

  private static long estimateBytes(ChangeEvent event) {
    return (long) EVENT_OVERHEAD_BYTES + getLength(event.before()) + getLength(event.after());
  }

  private static int getLength(@Nullable Row row) {
    return row == null ? 0 : row.getLength();
  }
}
