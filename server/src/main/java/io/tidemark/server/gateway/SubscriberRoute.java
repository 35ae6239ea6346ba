package io.tidemark.server.gateway;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.delivery.BatchEncoder;
import io.tidemark.server.delivery.Delivery;
import io.tidemark.server.delivery.EventFilter;
import io.tidemark.server.delivery.EventReader;
import io.tidemark.server.delivery.HeartbeatSubscription;
import io.tidemark.server.delivery.RelaySubscription;
import io.tidemark.server.delivery.ServerSubscription;
import io.tidemark.server.delivery.StreamMetrics;
import io.tidemark.server.delivery.StreamRequest;
import io.tidemark.server.delivery.UpstreamReader;
import io.tidemark.server.security.Principal;
import java.util.Objects;
import java.util.Set;

/**
 * Finds one subscriber's events on a gateway. Live events come from memory. A snapshot, or a start
 * before that memory, gets an upstream subscription of its own until it has caught up. Immutable.
 *
 * @param accessCheck throws once the subscriber may no longer be served
 */
record SubscriberRoute(
    StreamRequest request,
    EventFilter filter,
    RecentEvents recentEvents,
    Relays relays,
    Runnable accessCheck,
    StreamMetrics metrics,
    Runnable onReadable)
    implements RelaySubscription.Route {
  @Override
  public boolean isLocal(StartPosition from) {
    return !request.principal().hasColumnLists()
        && from instanceof StartPosition.AfterToken after
        && recentEvents.coversToken(after.token());
  }

  @Override
  public ServerSubscription subscribeLocally(StartPosition from) {
    Token token = Objects.requireNonNull(from.getLogToken());
    return wrapRelayedEvents(recentEvents.openReader(request, token, onReadable), token);
  }

  @Override
  public boolean handleLocalFailure(TidemarkException error) {
    return error.getCode() == ErrorCode.POSITION_EXPIRED;
  }

  @Override
  public UpstreamReader openUpstream(StartPosition from) {
    // The gateway's own key allows all tables, and a row of any of them can exceed its size limit.
    Principal principal = request.principal();
    Set<TableName> tables =
        request.tables().isEmpty() && !principal.canReadAllTables()
            ? principal.getTablePatterns()
            : request.tables();
    return relays.openReader(
        new StreamRequest(from, tables, principal, request.format())
            .withSelection(request.selection()),
        onReadable);
  }

  @Override
  public void handleUpstreamClosed() {
    relays.releasePermit(request.principal());
  }

  @Override
  public void addRelayedEvents(EventBatch batch, Delivery delivery) {
    delivery.addAccepted(
        BatchEncoder.encode(batch.events(), batch.resumeToken(), request.format()), filter);
  }

  @Override
  public ServerSubscription wrapRelayedEvents(EventReader reader, Token startToken) {
    return new HeartbeatSubscription(reader, startToken, accessCheck, System::nanoTime, metrics);
  }
}
