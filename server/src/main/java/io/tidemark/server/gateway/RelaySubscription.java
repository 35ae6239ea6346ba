package io.tidemark.server.gateway;

import io.tidemark.protocol.Token;
import io.tidemark.server.stream.Delivery;
import io.tidemark.server.stream.HeartbeatSubscription;
import io.tidemark.server.stream.StreamMetrics;
import io.tidemark.server.stream.Subscription;
import org.jspecify.annotations.Nullable;

/** A gateway's subscription, which is silent until its start is known. Not thread-safe. */
final class RelaySubscription implements Subscription {
  private final RelayReader reader;
  private final Runnable accessCheck;
  private final StreamMetrics metrics;
  private @Nullable Subscription started;

  /** Creates a subscription; {@code accessCheck} throws once it may no longer be served. */
  RelaySubscription(RelayReader reader, Runnable accessCheck, StreamMetrics metrics) {
    this.reader = reader;
    this.accessCheck = accessCheck;
    this.metrics = metrics;
  }

  @Override
  public @Nullable Delivery poll(int maxBytes) {
    if (started == null) {
      accessCheck.run();
      Token token = reader.pollStartToken();
      if (token == null) {
        return null;
      }
      started = new HeartbeatSubscription(reader, token, accessCheck, System::nanoTime, metrics);
    }
    return started.poll(maxBytes);
  }

  @Override
  public void close() {
    if (started == null) {
      reader.close();
    } else {
      started.close();
    }
  }
}
