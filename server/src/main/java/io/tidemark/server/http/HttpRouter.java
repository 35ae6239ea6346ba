package io.tidemark.server.http;

import io.netty.handler.codec.http.HttpMethod;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Maps a request's method and path to its handler. Thread-safe. */
public final class HttpRouter {
  /** The credential that a route requires. */
  public enum Access {
    PUBLIC,
    API_KEY,
    /** Any known key, even while the server cannot learn of a revocation. */
    LAST_KNOWN_KEY,
    /** The gateways' key or the admin key. */
    GATEWAY_KEY,
    ADMIN_KEY
  }

  /**
   * Handles one request on an I/O thread, without blocking. A thrown or returned {@code
   * TidemarkException} becomes the error response.
   */
  @FunctionalInterface
  public interface Handler {
    CompletableFuture<ApiResponse> handleRequest(ApiRequest request);
  }

  record Route(String path, Access access, Handler handler) {}

  private final Map<String, Map<HttpMethod, Route>> routesByPath = new ConcurrentHashMap<>();

  /** Adds a route. A {@code path} that ends with {@code *} matches every path with that prefix. */
  public void addRoute(HttpMethod method, String path, Access access, Handler handler) {
    var routes = routesByPath.computeIfAbsent(path, unused -> new ConcurrentHashMap<>());
    if (routes.putIfAbsent(method, new Route(path, access, handler)) != null) {
      throw new IllegalArgumentException("route " + method + " " + path + " already exists");
    }
  }

  /** Returns the routes of the exact path, or else of its longest prefix. */
  Map<HttpMethod, Route> findRoutes(String path) {
    Map<HttpMethod, Route> routes = routesByPath.get(path);
    if (routes != null) {
      return routes;
    }
    return routesByPath.entrySet().stream()
        .filter(entry -> entry.getKey().endsWith("*"))
        .filter(entry -> path.regionMatches(0, entry.getKey(), 0, entry.getKey().length() - 1))
        .max(Comparator.comparingInt(entry -> entry.getKey().length()))
        .map(Map.Entry::getValue)
        .orElse(Map.of());
  }
}
