package io.tidemark.server.http;

import io.netty.handler.codec.http.HttpMethod;
import io.tidemark.protocol.HostPort;
import io.tidemark.server.delivery.EventSource;
import io.tidemark.server.http.HttpRouter.Access;
import io.tidemark.server.role.NodeControl;
import io.tidemark.server.security.NodeTls;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The HTTP API of a node or gateway. Thread-safe. */
public final class HttpServer implements AutoCloseable {
  private final ShardDirectory shards;
  private final HttpListener listener;

  /** Creates the server with its built-in routes. It accepts connections after {@link #start}. */
  public HttpServer(HttpBackend backend, HttpSettings settings) {
    this.shards =
        new ShardDirectory(
            backend.localShards(),
            backend.servingState(),
            backend.clientConfigs(),
            backend.memory());
    this.listener =
        new HttpListener(
            backend.apiKeys(),
            backend.localShards().listEventSources(),
            settings,
            backend.pacing(),
            backend.admission(),
            backend.memory(),
            backend.registry());
    addRoutes(listener.getRouter(), backend, shards);
  }

  /** Returns the router, to which other components add their routes. */
  public HttpRouter getRouter() {
    return listener.getRouter();
  }

  public ShardDirectory getShardDirectory() {
    return shards;
  }

  /** Adds the routes of a node's status and role. */
  public void addOperatorRoutes(NodeControl control) {
    new OperatorEndpoints(control).addRoutes(getRouter());
  }

  /** Wakes the streams for the events of a shard that was added to the backend. */
  public void addEventSource(EventSource source) {
    listener.addEventSource(source);
  }

  /** Binds {@code address}, with plain HTTP if {@code tls} is null. */
  public void start(HostPort address, @Nullable NodeTls tls) throws IOException {
    listener.start(address, tls);
  }

  @Override
  public void close() {
    listener.close();
    shards.close();
  }

  private static void addRoutes(HttpRouter router, HttpBackend backend, ShardDirectory shards) {

    var reads = new ReadEndpoints(shards, backend.admission());
    router.addRoute(HttpMethod.POST, "/v1/read", Access.API_KEY, reads::handleRead);
    router.addRoute(
        HttpMethod.GET,
        TableEndpoints.PATH_PREFIX + "*",
        Access.API_KEY,
        new TableEndpoints(shards)::describeTable);
    router.addRoute(
        HttpMethod.GET,
        ThrottleEndpoint.PATH,
        Access.API_KEY,
        new ThrottleEndpoint(shards)::checkThrottle);
    router.addRoute(HttpMethod.POST, "/v1/wait", Access.API_KEY, reads::handleWait);
    router.addRoute(HttpMethod.POST, "/v1/token", Access.API_KEY, reads::handleToken);
    router.addRoute(
        HttpMethod.GET,
        "/v1/events",
        Access.API_KEY,
        request -> EventResponseStream.createResponse(request, backend, shards));
    new MonitoringEndpoints(backend.servingState(), backend.registry()).addRoutes(router);
  }
}
