package io.tidemark.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link TidemarkClient}. Start from {@link #DEFAULTS}. Immutable and
 * thread-safe.
 *
 * @param clientName identifies this client in the servers' logs
 * @param requestTimeout how long a read or wait is retried before it fails with a retryable error
 * @param hedgeDelay how long a read may be unanswered before it is also sent to the other replica
 * @param maxPendingRequests the limit on unanswered requests per shard; further ones fail with
 *     {@code OVERLOADED}
 * @param eventLoops I/O threads shared with other clients; null for a thread of this client's own
 * @param redundantStreams whether a live subscription through gateways follows two of them, and
 *     takes each event from the earlier one
 * @param replicaFallback whether the replicas serve while none of the gateways in {@code
 *     client.json} does; with registered gateways they always do. It keeps a consumer running
 *     through the loss of all gateways. It is off because all consumers would then load the
 *     replicas, which can slow commits; turn it on for critical consumers, or if the replicas can
 *     carry all. See journal/decisions/routing-by-delay.md
 * @param localReplicaFirst whether the client starts on a replica of its zone, which saves traffic
 *     between zones. It is off because consumers that are all in one zone would start on one
 *     replica; gateways turn it on. See journal/decisions/gateway-pools.md
 */
public record ClientOptions(
    String clientName,
    Duration requestTimeout,
    Duration hedgeDelay,
    int maxPendingRequests,
    @Nullable EventLoops eventLoops,
    boolean redundantStreams,
    boolean replicaFallback,
    boolean localReplicaFirst) {

  /** A 30 s request timeout, a 100 ms hedge delay and 65,536 pending requests per shard. */
  public static final ClientOptions DEFAULTS =
      new ClientOptions("java", Duration.ofSeconds(30), Duration.ofMillis(100), 65_536, null);

  private static final int MAX_CLIENT_NAME_LENGTH = 200;

  /** Rejects invalid values with {@link IllegalArgumentException}. */
  public ClientOptions {
    if (clientName.length() > MAX_CLIENT_NAME_LENGTH) {
      throw new IllegalArgumentException(
          "clientName is longer than " + MAX_CLIENT_NAME_LENGTH + " characters");
    }
    if (requestTimeout.toMillis() < 1 || hedgeDelay.toMillis() < 1 || maxPendingRequests < 1) {
      throw new IllegalArgumentException(
          "requestTimeout=%s, hedgeDelay=%s and maxPendingRequests=%d must be positive"
              .formatted(requestTimeout, hedgeDelay, maxPendingRequests));
    }
  }

  /** Creates options with {@code redundantStreams} and without {@code replicaFallback}. */
  public ClientOptions(
      String clientName,
      Duration requestTimeout,
      Duration hedgeDelay,
      int maxPendingRequests,
      @Nullable EventLoops eventLoops) {
    this(
        clientName, requestTimeout, hedgeDelay, maxPendingRequests, eventLoops, true, false, false);
  }

  /** Returns these options with another {@code clientName}. */
  public ClientOptions withClientName(String value) {
    return new ClientOptions(
        value,
        requestTimeout,
        hedgeDelay,
        maxPendingRequests,
        eventLoops,
        redundantStreams,
        replicaFallback,
        localReplicaFirst);
  }

  /** Returns these options with another {@code requestTimeout}. */
  public ClientOptions withRequestTimeout(Duration value) {
    return new ClientOptions(
        clientName,
        value,
        hedgeDelay,
        maxPendingRequests,
        eventLoops,
        redundantStreams,
        replicaFallback,
        localReplicaFirst);
  }

  /** Returns these options with another {@code hedgeDelay}. */
  public ClientOptions withHedgeDelay(Duration value) {
    return new ClientOptions(
        clientName,
        requestTimeout,
        value,
        maxPendingRequests,
        eventLoops,
        redundantStreams,
        replicaFallback,
        localReplicaFirst);
  }

  /** Returns these options with another {@code maxPendingRequests}. */
  public ClientOptions withMaxPendingRequests(int value) {
    return new ClientOptions(
        clientName,
        requestTimeout,
        hedgeDelay,
        value,
        eventLoops,
        redundantStreams,
        replicaFallback,
        localReplicaFirst);
  }

  /** Returns these options with shared {@code eventLoops}. */
  public ClientOptions withEventLoops(EventLoops value) {
    return new ClientOptions(
        clientName,
        requestTimeout,
        hedgeDelay,
        maxPendingRequests,
        value,
        redundantStreams,
        replicaFallback,
        localReplicaFirst);
  }

  /** Returns these options with another {@code redundantStreams}. */
  public ClientOptions withRedundantStreams(boolean value) {
    return new ClientOptions(
        clientName,
        requestTimeout,
        hedgeDelay,
        maxPendingRequests,
        eventLoops,
        value,
        replicaFallback,
        localReplicaFirst);
  }

  /** Returns these options with another {@code replicaFallback}. */
  public ClientOptions withReplicaFallback(boolean value) {
    return new ClientOptions(
        clientName,
        requestTimeout,
        hedgeDelay,
        maxPendingRequests,
        eventLoops,
        redundantStreams,
        value,
        localReplicaFirst);
  }

  /** Returns these options with another {@code localReplicaFirst}. */
  public ClientOptions withLocalReplicaFirst(boolean value) {
    return new ClientOptions(
        clientName,
        requestTimeout,
        hedgeDelay,
        maxPendingRequests,
        eventLoops,
        redundantStreams,
        replicaFallback,
        value);
  }
}
