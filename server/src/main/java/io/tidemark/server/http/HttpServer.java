package io.tidemark.server.http;

import io.netty.handler.codec.http.HttpMethod;
import io.tidemark.protocol.HostPort;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.http.HttpRouter.Access;
import io.tidemark.server.security.NodeTls;
import java.io.IOException;
import java.util.List;

/** A node's HTTP API. It uses TLS unless it binds a loopback address. Thread-safe. */
public final class HttpServer implements AutoCloseable {
  private final NodeSpec self;
  private final NodeTls tls;
  private final ShardDirectory shards;
  private final HttpListener listener;

  /** Creates the server with its built-in routes. It accepts connections after {@link #start}. */
  public HttpServer(NodeSpec self, NodeTls tls, HttpBackend backend, HttpSettings settings) {
    this.self = self;
    this.tls = tls;
    this.shards =
        new ShardDirectory(self, backend.servingState(), backend.clientConfigs(), backend.memory());
    this.listener =
        new HttpListener(
            backend.apiKeys(),
            List.of(backend.events()),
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

  /** Binds the node's HTTP port. */
  public void start() throws IOException {
    listener.start(
        new HostPort(self.bindHost(), self.ports().http()), self.usesClientTls() ? tls : null);
  }

  @Override
  public void close() {
    listener.close();
    shards.close();
  }

  private static void addRoutes(HttpRouter router, HttpBackend backend, ShardDirectory shards) {

    var reads = new ReadEndpoints(backend.reads(), shards, backend.admission());
    router.addRoute(HttpMethod.POST, "/v1/read", Access.API_KEY, reads::handleRead);
    router.addRoute(
        HttpMethod.GET,
        TableEndpoints.PATH_PREFIX + "*",
        Access.API_KEY,
        new TableEndpoints(shards)::describeTable);
    router.addRoute(HttpMethod.POST, "/v1/wait", Access.API_KEY, reads::handleWait);
    router.addRoute(
        HttpMethod.GET,
        "/v1/events",
        Access.API_KEY,
        request -> EventResponseStream.createResponse(request, backend, shards));
    new MonitoringEndpoints(backend.servingState(), backend.registry()).addRoutes(router);
    new OperatorEndpoints(backend.control()).addRoutes(router);
  }
}
