package io.tidemark.server.binary;

import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.wire.Capability;
import io.tidemark.protocol.wire.Message;
import io.tidemark.server.admission.AdmittedSubscription;
import io.tidemark.server.change.EffectEncoder;
import io.tidemark.server.delivery.Delivery;
import io.tidemark.server.delivery.EventFormat;
import io.tidemark.server.delivery.EventSource;
import io.tidemark.server.delivery.SchemaCheckedSubscription;
import io.tidemark.server.delivery.ServerSubscription;
import io.tidemark.server.delivery.StreamRequest;
import io.tidemark.server.security.Principal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** The subscriptions of one connection and their credit. Confined to its event loop. */
final class ConnectionSubscriptions {
  /** Bounds how long one subscriber that is catching up occupies the event loop. */
  private static final int MAX_FRAME_BYTES = 256 << 10;

  /**
   * About 800 events. A client returns a frame's credit before it starts the frame's read-backs, so
   * a frame must be small beside the client's window.
   */
  private static final int MAX_KEYS_ONLY_FRAME_BYTES = 32 << 10;

  private final class OpenSubscription implements AdmittedSubscription.Backpressure {
    final int id;
    final int shard;
    final int maxFrameBytes;
    final AtomicBoolean isPollScheduled = new AtomicBoolean();
    final AdmittedSubscription admitted;
    final ServerSubscription cursor;
    final @Nullable EffectEncoder effectEncoder;
    long creditBytes;
    boolean isClosed;

    /** Whether events may be waiting for credit or for the socket. */
    boolean isBlocked;

    OpenSubscription(Message.Subscribe request) {
      id = request.id();
      shard = request.shard();
      maxFrameBytes = request.keysOnly() ? MAX_KEYS_ONLY_FRAME_BYTES : MAX_FRAME_BYTES;
      creditBytes = request.creditBytes();
      EventFormat format =
          connection.getClientCapabilities().hasCapability(Capability.COMPACT_EVENTS)
              ? EventFormat.forCompact(request.keysOnly())
              : EventFormat.forBinary(request.keysOnly());

      EventSource events = group.getShard(request.shard()).events();
      boolean hasAllTables = request.tables().isEmpty() && principal.canReadAllTables();
      effectEncoder =
          hasAllTables && Objects.equals(effectSubscriptionId, id)
              ? events.createEffectEncoder()
              : null;
      var parameters =
          new StreamRequest(
              request.start(),
              Set.copyOf(request.tables()),
              principal,
              format,
              /* summarizesLargeTransactions= */ effectEncoder != null,
              quotaKey != null && quotaKey.id() == id ? quotaKey.keyName() : principal.getName(),
              request.selection());
      admitted = group.context.admission().subscribe(events, parameters, this, this::schedulePoll);
      cursor =
          SchemaCheckedSubscription.wrapSubscription(
              admitted, parameters, group.createReads(shard));
    }

    @Override
    public int limitEventBytes(int maxBytes) {
      int allowedBytes = unansweredReads.limitEventBytes(shard, maxBytes);
      isBlocked = allowedBytes == 0;
      return allowedBytes;
    }

    @Override
    public long getTransitTimeNs(long nowNs) {
      return connection.estimateTransitNs(nowNs);
    }

    void sendEffects(Delivery delivery) {
      Key effects =
          effectEncoder == null ? null : effectEncoder.encodeThrough(delivery.getResumeToken());
      if (effects != null) {
        connection.sendMessage(new Message.Effects(id, effects));
      }
    }

    /** Polls outside the paced rounds. Runs on any thread. */
    void schedulePoll() {
      if (isPollScheduled.compareAndSet(false, true)) {
        group.executeAfterIo(
            () -> {
              isPollScheduled.set(false);
              if (pollEvents(this)) {
                connection.flushEvents();
              }
            });
      }
    }

    void resumeIfBlocked() {
      if (isBlocked && creditBytes > 0) {
        schedulePoll();
      }
    }
  }

  final UnansweredReads unansweredReads;

  private final ClientConnection connection;
  private final ConnectionGroup group;
  private final Principal principal;
  private final List<OpenSubscription> subscriptions = new ArrayList<>();
  private final IntObjectMap<OpenSubscription> subscriptionsById = new IntObjectHashMap<>();

  private volatile boolean hasSubscriptions;
  private @Nullable Integer effectSubscriptionId;
  private Message.@Nullable QuotaKey quotaKey;

  ConnectionSubscriptions(ClientConnection connection, ConnectionGroup group, Principal principal) {
    this.connection = connection;
    this.group = group;
    this.principal = principal;
    unansweredReads =
        new UnansweredReads(
            group.unansweredReads, () -> subscriptions.forEach(OpenSubscription::resumeIfBlocked));
  }

  void openSubscription(Message.Subscribe request) {
    cancelSubscription(request.id());
    if (!group.resources.subscriptions.tryAcquire(principal, 1)) {
      throw TidemarkException.of(
          ErrorCode.OVERLOADED,
          "subscriptions of API key '" + principal + "' exceed its share of max_subscriptions");
    }
    OpenSubscription subscription;
    try {
      subscription = new OpenSubscription(request);
    } catch (RuntimeException e) {
      group.resources.subscriptions.release(principal, 1);
      throw e;
    }
    subscriptions.add(subscription);
    subscriptionsById.put(subscription.id, subscription);
    if (subscriptions.size() == 1) {
      hasSubscriptions = true;
      group.scheduler.addSink(connection);
    }
    pollEvents(subscription);
    subscription.schedulePoll(); // The first poll returns only a heartbeat.
  }

  /** Thread-safe. */
  boolean hasSubscriptions() {
    return hasSubscriptions;
  }

  /** Returns whether a subscription is behind or in a snapshot. */
  boolean isBehind() {
    return subscriptions.stream().anyMatch(subscription -> subscription.admitted.isBehind());
  }

  /** Adds cache effects to the subscription {@code id}, which is about to be opened. */
  void followEffects(int id) {
    effectSubscriptionId = id;
  }

  void setQuotaKey(Message.QuotaKey message) {
    quotaKey = principal.mayActAsGateway() ? message : null;
  }

  void addCredit(int id, int creditBytes) {
    OpenSubscription subscription = subscriptionsById.get(id);
    if (subscription != null) {
      subscription.creditBytes += creditBytes;
      subscription.resumeIfBlocked();
    }
  }

  void cancelSubscription(int id) {
    OpenSubscription subscription = subscriptionsById.remove(id);
    if (subscription != null) {
      subscription.isClosed = true;
      subscription.cursor.close();
      subscriptions.remove(subscription);
      if (subscriptions.isEmpty()) {
        hasSubscriptions = false;
        group.scheduler.removeSink(connection);
      }
      group.resources.subscriptions.release(principal, 1);
    }
  }

  /** Writes at most one frame per subscription, and returns whether it wrote any. */
  boolean pollAll() {
    boolean hasWritten = false;
    // Backwards, because a failed subscription removes itself.
    for (int index = subscriptions.size() - 1; index >= 0; index--) {
      hasWritten |= pollEvents(subscriptions.get(index));
    }
    return hasWritten;
  }

  /** Continues after the socket has drained, starting with another subscription each time. */
  void resumeBlocked() {
    Collections.rotate(subscriptions, 1);
    subscriptions.forEach(OpenSubscription::resumeIfBlocked);
  }

  void close() {
    List.copyOf(subscriptions).forEach(subscription -> cancelSubscription(subscription.id));
  }

  private boolean pollEvents(OpenSubscription subscription) {
    subscription.isBlocked = subscription.creditBytes <= 0 || connection.checkCongestion();
    if (subscription.isClosed || subscription.isBlocked) {
      return false;
    }
    try {
      Delivery delivery =
          subscription.cursor.poll(
              (int) Math.min(subscription.maxFrameBytes, subscription.creditBytes));
      if (delivery == null) {
        return false;
      }
      subscription.sendEffects(delivery);
      subscription.creditBytes -= connection.sendDelivery(subscription.id, delivery);
      if (delivery.hasMore()) {
        subscription.schedulePoll();
      }
    } catch (RuntimeException e) {
      cancelSubscription(subscription.id);
      connection.sendFailure(subscription.id, e);
    }
    return true;
  }
}
