package io.tidemark.server.delivery;

import io.tidemark.server.change.EffectEncoder;
import org.jspecify.annotations.Nullable;

/** Opens subscriptions to one shard's events. Thread-safe and non-blocking. */
public interface EventSource {
  /**
   * A position further behind the gate, about 3 s at full load, is that of a replaying consumer.
   */
  int MAX_LIVE_LAG = 4_096;

  /**
   * Opens a subscription.
   *
   * @param onReadable runs on any thread when a disk replay or a snapshot has loaded events for
   *     this subscription; new events at the end of the log notify {@link #addListener} instead
   * @throws io.tidemark.protocol.TidemarkException if the request is invalid or cannot be served
   */
  ServerSubscription subscribe(StreamRequest request, Runnable onReadable);

  /**
   * Returns an encoder for one subscription of a gateway, or null if this source has no effects.
   */
  default @Nullable EffectEncoder createEffectEncoder() {
    return null;
  }

  /** Throws the error that ends all subscriptions, while this source cannot serve any. */
  default void checkServing() {}

  /** Returns the position up to which subscribers can receive events, or 0 if it is unknown. */
  default long getGatePosition() {
    return 0;
  }

  /** Runs {@code listener} whenever the event gate advances. It must not block. */
  void addListener(Runnable listener);

  /** Reverses {@link #addListener}. */
  void removeListener(Runnable listener);
}
