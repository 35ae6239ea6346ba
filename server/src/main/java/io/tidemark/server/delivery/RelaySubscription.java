package io.tidemark.server.delivery;

import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.SnapshotProgress;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One subscriber's events of one shard: from this process while it can serve them, and otherwise
 * relayed from a node. It is silent until its start is known. Not thread-safe.
 */
public final class RelaySubscription implements ServerSubscription {
  /** Where a gateway or a node's HTTP listener finds one subscriber's events. */
  public interface Route {
    /** Returns whether this process may be able to serve {@code from}. */
    boolean isLocal(StartPosition from);

    ServerSubscription subscribeLocally(StartPosition from);

    /**
     * Returns whether a node takes over after the local {@code error}, which is thrown otherwise.
     */
    boolean handleLocalFailure(TidemarkException error);

    UpstreamReader openUpstream(StartPosition from);

    /** Called once for each successful {@link #openUpstream}. */
    default void handleUpstreamClosed() {}

    /** Adds a node's events to {@code delivery}, in the form that the subscriber's sink needs. */
    void addRelayedEvents(EventBatch batch, Delivery delivery);

    /** Adds heartbeats and access checks to the relayed events after {@code startToken}. */
    ServerSubscription wrapRelayedEvents(EventReader reader, Token startToken);
  }

  private final Route route;
  private final StartPosition start;
  private @Nullable ServerSubscription current;
  private @Nullable UpstreamReader upstream;
  private @Nullable Token resumeToken;
  private @Nullable SnapshotProgress snapshot;
  private boolean hasRelayedPosition;
  private long emptySinceNs;
  private boolean isUpstreamEmpty;

  /** Opens the subscription, or throws the error with which this process refuses it. */
  public RelaySubscription(Route route, StartPosition start) {
    this.route = route;
    this.start = start;
    reopen();
  }

  /** Returns whether a copy has accepted the subscription, or throws its refusal. */
  public boolean isStarted() {
    if (current == null && upstream != null) {
      UpstreamReader reader = upstream;
      EventBatch heartbeat = pollUpstream(reader);
      if (heartbeat != null) {
        if (!heartbeat.events().isEmpty()) {
          throw new IllegalStateException("the first upstream batch is not a heartbeat");
        }
        hasRelayedPosition = false;
        current =
            route.wrapRelayedEvents(
                (delivery, maxBytes) -> readUpstream(reader, delivery, maxBytes),
                heartbeat.resumeToken());
      }
    }
    return current != null;
  }

  public boolean isLocal() {
    return upstream == null;
  }

  /** Returns for how long the polls have found nothing from a node, not even a heartbeat. */
  public long getSilenceNs() {
    return upstream != null && isUpstreamEmpty ? System.nanoTime() - emptySinceNs : 0;
  }

  @Override
  public @Nullable Delivery poll(int maxBytes) {
    // Without progress, the local failure that started the relay would recur.
    if (upstream != null && hasRelayedPosition && route.isLocal(getResumePosition())) {
      reopen();
    }
    ServerSubscription source = isStarted() ? current : null;
    try {
      Delivery delivery = source == null ? null : source.poll(maxBytes);
      if (delivery != null) {
        resumeToken = delivery.getResumeToken();
        snapshot = delivery.getSnapshot();
      }
      return delivery;
    } catch (TidemarkException e) {
      relayAfterFailure(e);
      return poll(maxBytes);
    }
  }

  /** Subscribes again after the last delivery. */
  public void reopen() {
    close();
    StartPosition from = getResumePosition();
    if (!route.isLocal(from)) {
      openUpstream();
      return;
    }
    try {
      current = route.subscribeLocally(from);
    } catch (TidemarkException e) {
      relayAfterFailure(e);
    }
  }

  @Override
  public void close() {
    if (current != null) {
      current.close();
      current = null;
    }
    if (upstream != null) {
      upstream.close();
      upstream = null;
      route.handleUpstreamClosed();
    }
  }

  private StartPosition getResumePosition() {
    return resumeToken == null
        ? start
        : new EventBatch(List.of(), resumeToken, snapshot).getResumePosition();
  }

  private void relayAfterFailure(TidemarkException error) {
    if (upstream != null || !route.handleLocalFailure(error)) {
      throw error;
    }
    close();
    openUpstream();
  }

  private void openUpstream() {
    hasRelayedPosition = false;
    isUpstreamEmpty = false;
    upstream = route.openUpstream(getResumePosition());
  }

  private void readUpstream(UpstreamReader reader, Delivery delivery, int maxBytes) {
    EventBatch batch = maxBytes == 0 ? null : pollUpstream(reader);
    if (batch != null) {
      route.addRelayedEvents(batch, delivery);
      delivery.setResumeToken(batch.resumeToken());
    }
    delivery.setHasMore(batch != null || maxBytes == 0);
    delivery.setSnapshot(snapshot);
  }

  private @Nullable EventBatch pollUpstream(UpstreamReader reader) {
    EventBatch batch = reader.pollBatch();
    if (batch != null) {
      Token token = batch.resumeToken();
      hasRelayedPosition |=
          token.isEndOfPosition() && (snapshot != null || !token.equals(resumeToken));
      resumeToken = token;
      snapshot = batch.snapshot();
    } else if (!isUpstreamEmpty) {
      emptySinceNs = System.nanoTime();
    }
    isUpstreamEmpty = batch == null;
    return batch;
  }
}
