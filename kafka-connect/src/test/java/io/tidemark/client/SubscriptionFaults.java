package io.tidemark.client;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;

/** Injects the errors that a node would send into a subscription. */
public final class SubscriptionFaults {
  private SubscriptionFaults() {}

  public static void failShard(Subscription subscription, int shard, ErrorCode code) {
    subscription.failShard(shard, TidemarkException.of(code, code.name(), null));
  }
}
