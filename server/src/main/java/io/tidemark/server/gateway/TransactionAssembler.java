package io.tidemark.server.gateway;

import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.server.change.CacheEffect;
import io.tidemark.server.change.CacheEffect.InvalidateTable;
import io.tidemark.server.change.CacheEffect.PutRow;
import io.tidemark.server.change.CacheEffects;
import io.tidemark.server.change.DecodedTransaction;
import io.tidemark.server.change.DecodedTransactionSource;
import io.tidemark.server.change.EffectDecoder;
import io.tidemark.server.change.EffectEncoder;
import io.tidemark.server.watermark.Watermark;
import io.tidemark.server.watermark.Watermarks;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Joins all of a shard's events with the node's cache effects, and publishes each transaction as
 * visible once it is complete, which applies it to the gateway's row cache. Confined to the owner
 * of that cache, except for its getters.
 */
final class TransactionAssembler implements DecodedTransactionSource {
  private static final int EVENT_OVERHEAD_BYTES = 300;

  private final Watermarks watermarks;
  private final long maxBytes;
  private final EffectDecoder decoder;
  private final RecentEffects recentEffects;

  // The leading events of the incomplete transaction, and its effects in case the node sends none.
  private final List<ChangeEvent> events = new ArrayList<>();
  private final Set<CacheEffect> invalidations = new LinkedHashSet<>();
  private long eventBytes;

  private volatile long lastPosition;
  private volatile long lastDdlPosition;

  /** Creates an assembler that retains {@code maxBytes} each of recent and of incomplete rows. */
  TransactionAssembler(Watermarks watermarks, long maxBytes) {
    this.watermarks = watermarks;
    this.maxBytes = maxBytes;
    decoder = new EffectDecoder(watermarks.quarantine()::invalidateCachedRows);
    recentEffects = new RecentEffects(maxBytes);
  }

  void addEffects(Key encodedEffects) {
    decoder.addFrame(encodedEffects);
  }

  void addBatch(EventBatch batch) {
    for (ChangeEvent event : batch.events()) {
      publishThrough(event.token().position() - 1);
      addEvent(event);
    }
    publishThrough(EffectEncoder.getCompletePosition(batch.resumeToken()));
  }

  /** Closes the read gate and clears the cache, because the stream will continue after a gap. */
  void reset() {
    watermarks.invalidateVisible();
    recentEffects.clear();
    lastDdlPosition = 0;
    clearTransaction();
  }

  @Override
  public @Nullable DecodedTransaction getDecoded(long position) {
    return recentEffects.getDecoded(position);
  }

  /** Records a read's result, whose state lies between the two positions. Thread-safe. */
  void recordRead(long lowerPosition, long upperPosition) {
    recentEffects.recordReadSpan(Math.max(upperPosition, lastPosition) - lowerPosition);
  }

  /** Returns a received position that is at or after the cache's. */
  long getLastPosition() {
    return lastPosition;
  }

  /**
   * Returns the position of the last received DDL, which is set before {@link #getLastPosition}.
   */
  long getLastDdlPosition() {
    return lastDdlPosition;
  }

  private void publishThrough(long completePosition) {
    lastPosition = completePosition;
    watermarks.submitted().advance(completePosition);
    if (watermarks.visible().get() == Watermark.UNKNOWN) {
      watermarks.publishVisible(completePosition);
    }
    for (long position = watermarks.visible().get() + 1; position <= completePosition; position++) {
      List<CacheEffect> effects =
          Objects.requireNonNullElseGet(
              decoder.takeEffects(position, events), () -> List.copyOf(invalidations));
      long sizeBytes =
          effects.stream().anyMatch(PutRow.class::isInstance)
              ? eventBytes
              : (long) EVENT_OVERHEAD_BYTES * effects.size();
      recentEffects.addTransaction(new DecodedTransaction(position, effects), sizeBytes);
      clearTransaction();
      watermarks.publishVisible(position);
    }
  }

  private void addEvent(ChangeEvent event) {
    boolean isDdl = event.operation() == Operation.DDL || event.operation() == Operation.TRUNCATE;
    if (isDdl) {
      lastDdlPosition = event.token().position();
    }
    invalidations.add(
        CacheEffects.createInvalidation(
            event.table(),
            isDdl ? InvalidateTable.Cause.DDL : InvalidateTable.Cause.UNLOGGED_CHANGE));
    long byteCount =
        (long) EVENT_OVERHEAD_BYTES + getLength(event.before()) + getLength(event.after());
    if (event.token().index() == events.size() && eventBytes + byteCount <= maxBytes) {
      events.add(event);
      eventBytes += byteCount;
    }
  }

  private void clearTransaction() {
    events.clear();
    invalidations.clear();
    eventBytes = 0;
  }

  private static int getLength(@Nullable Row row) {
    return row == null ? 0 : row.getLength();
  }
}
