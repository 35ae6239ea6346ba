package io.tidemark.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.tidemark.protocol.json.Json;
import io.tidemark.server.http.ApiRequest;
import io.tidemark.server.http.ApiResponse;
import io.tidemark.server.http.HttpRouter;
import io.tidemark.server.http.HttpRouter.Access;
import io.tidemark.server.security.ApiKeys;
import io.tidemark.server.topology.GatewayHeartbeat;
import io.tidemark.server.topology.GossipMessage;
import io.tidemark.server.topology.MoveGuard;
import io.tidemark.server.topology.MoveRequest;
import io.tidemark.server.topology.Topology;
import io.tidemark.server.topology.TopologyAgent;
import io.tidemark.server.topology.TopologyCache;
import io.tidemark.server.topology.TopologyNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** The HTTP endpoints that read, change and spread the topology. Thread-safe. */
record TopologyRoutes(TopologyCache cache, TopologyAgent agent) {
  static final String TOPOLOGY_PATH = "/v1/topology";
  static final String CHANGE_PATH = "/v1/admin/topology";
  static final String GOSSIP_PATH = CHANGE_PATH + "/gossip";
  static final String GATEWAYS_PATH = "/v1/admin/gateways";
  static final String VOTERS_PATH = "/v1/admin/voters";

  static final String MOVE_PATH = VOTERS_PATH + "/move";

  static void addMoveRoute(HttpRouter router, TopologyAgent agent, MoveGuard guard) {
    router.addRoute(
        HttpMethod.POST,
        MOVE_PATH,
        Access.ADMIN_KEY,
        request ->
            agent
                .moveVoter(parseBody(request, MoveRequest.class), guard)
                .thenApply(ApiResponse::ofJson));
  }

  void addTo(HttpRouter router) {
    router.addRoute(HttpMethod.GET, TOPOLOGY_PATH, Access.API_KEY, this::getTopology);
    router.addRoute(
        HttpMethod.GET,
        PrometheusTarget.DISCOVERY_PATH,
        Access.API_KEY,
        request ->
            ApiResponse.ofJson(PrometheusTarget.listTargets(cache.getTopology())).toFuture());
    router.addRoute(
        HttpMethod.POST,
        CHANGE_PATH,
        Access.ADMIN_KEY,
        request ->
            agent
                .changeTopology(parseBody(request, Topology.class))
                .thenApply(ApiResponse::ofJson));
    router.addRoute(
        HttpMethod.POST,
        VOTERS_PATH,
        Access.ADMIN_KEY,
        request ->
            agent
                .replaceVoter(parseBody(request, TopologyNode.class))
                .thenApply(ApiResponse::ofJson));
    router.addRoute(HttpMethod.POST, GOSSIP_PATH, Access.ADMIN_KEY, this::handleGossip);
    router.addRoute(HttpMethod.POST, GATEWAYS_PATH, Access.GATEWAY_KEY, this::handleHeartbeat);
  }

  private CompletableFuture<ApiResponse> getTopology(ApiRequest request) {
    request.checkParameterNames(List.of());
    Topology topology = cache.getTopology();
    // A MySQL option can name tables that the key may not read.
    boolean showsSettings = request.getPrincipal().canReadAllTables();
    var response =
        ApiResponse.ofJson(
            showsSettings
                ? topology
                : topology.withSettings(Map.of(), Map.of()).withOverrides(List.of()));
    String entityTag = '"' + ApiKeys.hashKey(new String(response.body(), UTF_8)) + '"';
    if (entityTag.equals(request.getHeader(HttpHeaderNames.IF_NONE_MATCH))) {
      response = ApiResponse.of(response.contentType(), new byte[0]).withStatus(304);
    }
    return response.withHeader("etag", entityTag).toFuture();
  }

  /** Ignores unknown fields, which a later release can add. */
  private CompletableFuture<ApiResponse> handleGossip(ApiRequest request) {
    GossipMessage message =
        ApiRequest.parseValue("body", () -> Json.fromBytes(request.getBody(), GossipMessage.class));
    return agent.handleGossip(message).thenApply(ApiResponse::ofJson);
  }

  private CompletableFuture<ApiResponse> handleHeartbeat(ApiRequest request) {
    GatewayHeartbeat heartbeat =
        ApiRequest.parseValue(
            "body", () -> Json.fromBytes(request.getBody(), GatewayHeartbeat.class));
    return agent.handleHeartbeat(heartbeat).thenApply(ApiResponse::ofJson);
  }

  /** Refuses an unknown field, because ignoring a misspelled one would erase its value. */
  private static <T> T parseBody(ApiRequest request, Class<T> type) {
    try {
      T value =
          Json.MAPPER
              .readerFor(type)
              .with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
              .readValue(request.getBody());
      if (value != null) {
        return value;
      }
    } catch (JsonMappingException e) {
      throw ApiRequest.createInvalidError(describeError(e));
    } catch (IOException e) {
      throw ApiRequest.createInvalidError("the body is not valid JSON");
    }
    throw ApiRequest.createInvalidError("the body must be a JSON object");
  }

  private static String describeError(JsonMappingException error) {
    String path =
        error.getPath().stream()
            .map(
                part ->
                    part.getIndex() < 0 ? "." + part.getFieldName() : "[" + part.getIndex() + "]")
            .collect(Collectors.joining("", "body", ": "));
    if (error.getCause() instanceof IllegalArgumentException cause) {
      return path + cause.getMessage();
    }
    return path
        + (error instanceof UnrecognizedPropertyException ? "unknown field" : "invalid value");
  }
}
