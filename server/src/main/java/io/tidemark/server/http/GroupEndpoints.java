package io.tidemark.server.http;

import io.netty.handler.codec.http.HttpMethod;
import io.tidemark.client.GroupAdmin;
import io.tidemark.protocol.GroupRequest;
import io.tidemark.protocol.GroupRequest.Action;
import io.tidemark.server.http.HttpRouter.Access;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The routes under {@code /v1/groups}, which forward to the shards' leaders. Thread-safe. */
public final class GroupEndpoints {
  /** Short, so that an unavailable shard cannot make a member miss its sessions on the others. */
  private static final Duration FAN_OUT_TIMEOUT = Duration.ofSeconds(1);

  private static final Duration CHANGE_TIMEOUT = Duration.ofSeconds(5);

  private final ShardDirectory shards;

  private GroupEndpoints(ShardDirectory shards) {
    this.shards = shards;
  }

  public static void addRoutes(HttpServer server) {
    GroupEndpoints endpoints = new GroupEndpoints(server.getShardDirectory());
    HttpRouter router = server.getRouter();
    router.addRoute(HttpMethod.GET, "/v1/groups", Access.API_KEY, endpoints::listGroups);
    Map<String, HttpRouter.Handler> handlers =
        Map.of(
            "heartbeat", request -> endpoints.updateSession(request, Action.HEARTBEAT),
            "leave", request -> endpoints.updateSession(request, Action.LEAVE),
            "commit", request -> endpoints.commitOffset(request, Action.COMMIT),
            "release", request -> endpoints.commitOffset(request, Action.RELEASE),
            "reset", endpoints::resetOffsets,
            "delete", endpoints::deleteGroup);
    handlers.forEach(
        (name, handler) ->
            router.addRoute(HttpMethod.POST, "/v1/groups/" + name, Access.API_KEY, handler));
  }

  private CompletableFuture<ApiResponse> listGroups(ApiRequest request) {
    request.checkParameterNames(List.of("shard"));
    String text = request.getParameter("shard");
    Integer shard =
        text == null ? null : ApiRequest.parseValue("shard", () -> Integer.valueOf(text));
    return createAdmin(request, FAN_OUT_TIMEOUT).listGroups(shard).thenApply(ApiResponse::ofJson);
  }

  private CompletableFuture<ApiResponse> updateSession(ApiRequest request, Action action) {
    JsonBody body = request.parseBody(List.of("group", "member"));
    String group = getName(body, "group");
    String member = getName(body, "member");
    return createAdmin(request, FAN_OUT_TIMEOUT)
        .sendRequests(null, shard -> new GroupRequest(action, shard, group, member, 0, null, null))
        .thenApply(ApiResponse::ofJson);
  }

  private CompletableFuture<ApiResponse> commitOffset(ApiRequest request, Action action) {
    JsonBody body = request.parseBody(List.of("group", "member", "shard", "epoch", "offset"));
    Integer shard = body.findInteger("shard");
    Long epoch = body.findLong("epoch");
    if (shard == null || epoch == null) {
      throw ApiRequest.createInvalidError("fields 'shard' and 'epoch' are required");
    }
    String group = getName(body, "group");
    String member = getName(body, "member");
    var commit =
        new GroupRequest(action, shard, group, member, epoch, body.findString("offset"), null);
    shards.checkServing();
    return shards
        .getClient(request)
        .sendGroupRequest(commit, CHANGE_TIMEOUT)
        .thenApply(statuses -> ApiResponse.ofJson(statuses.get(0)));
  }

  private CompletableFuture<ApiResponse> resetOffsets(ApiRequest request) {
    JsonBody body = request.parseBody(List.of("group", "to", "shard"));
    return createAdmin(request, CHANGE_TIMEOUT)
        .resetOffsets(getName(body, "group"), body.getString("to"), body.findInteger("shard"))
        .thenApply(ApiResponse::ofJson);
  }

  private CompletableFuture<ApiResponse> deleteGroup(ApiRequest request) {
    String group = getName(request.parseBody(List.of("group")), "group");
    return createAdmin(request, CHANGE_TIMEOUT).deleteGroup(group).thenApply(ApiResponse::ofJson);
  }

  private GroupAdmin createAdmin(ApiRequest request, Duration timeout) {
    shards.checkServing();
    return new GroupAdmin(shards.getClient(request), timeout);
  }

  private static String getName(JsonBody body, String field) {
    return GroupRequest.checkName(field, body.getString(field));
  }
}
