package io.tidemark.server.http;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationFeature;
import io.netty.handler.codec.http.HttpMethod;
import io.tidemark.client.GroupAdmin;
import io.tidemark.protocol.GroupRequest;
import io.tidemark.protocol.GroupRequest.Action;
import io.tidemark.protocol.Selection;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.json.Json;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.http.HttpRouter.Access;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
            "heartbeat",
            endpoints::sendHeartbeats,
            "leave",
            endpoints::leaveGroup,
            "commit",
            request -> endpoints.commitOffset(request, Action.COMMIT),
            "release",
            request -> endpoints.commitOffset(request, Action.RELEASE),
            "reset",
            endpoints::resetOffsets,
            "set-tables",
            endpoints::setTables,
            "delete",
            request -> endpoints.changeGroup(request, GroupAdmin::deleteGroup),
            "pause",
            request -> endpoints.changeGroup(request, GroupAdmin::pauseGroup),
            "resume",
            request -> endpoints.changeGroup(request, GroupAdmin::resumeGroup));
    router.addRoute(HttpMethod.POST, "/v1/groups/skip", Access.API_KEY, endpoints::skipEvent);
    router.addRoute(
        HttpMethod.POST, "/v1/groups/backfill", Access.API_KEY, endpoints::backfillTable);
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

  private CompletableFuture<ApiResponse> sendHeartbeats(ApiRequest request) {
    JsonBody body = request.parseBody(List.of("group", "member", "tables", "select", "from"));
    String group = getName(body, "group");
    String member = getName(body, "member");
    List<TableName> tables = body.hasField("tables") ? getTables(body) : null;
    Selection selection = findSelection(request, body);
    return createAdmin(request, FAN_OUT_TIMEOUT)
        .sendHeartbeats(
            shard -> {
              GroupRequest heartbeat = GroupRequest.heartbeat(shard, group, member);
              if (selection != null) {
                return heartbeat.withSelection(selection);
              }
              return tables == null ? heartbeat : heartbeat.withTables(tables);
            },
            findStart(body))
        .thenApply(ApiResponse::ofJson);
  }

  private CompletableFuture<ApiResponse> leaveGroup(ApiRequest request) {
    JsonBody body = request.parseBody(List.of("group", "member"));
    String group = getName(body, "group");
    String member = getName(body, "member");
    return createAdmin(request, FAN_OUT_TIMEOUT)
        .sendRequests(null, shard -> GroupRequest.leave(shard, group, member))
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
        new GroupRequest(
            action, shard, group, member, epoch, body.findString("offset"), null, null);
    shards.checkServing();
    return shards
        .getClient(request)
        .sendGroupRequest(commit, CHANGE_TIMEOUT)
        .thenApply(statuses -> ApiResponse.ofJson(statuses.get(0)));
  }

  private CompletableFuture<ApiResponse> resetOffsets(ApiRequest request) {
    JsonBody body = request.parseBody(List.of("group", "to", "shard", "dry_run"));
    GroupAdmin admin = createAdmin(request, CHANGE_TIMEOUT);
    String group = getName(body, "group");
    String target = body.getString("to");
    Integer shard = body.findInteger("shard");
    return (body.getFlag("dry_run")
            ? admin.previewReset(group, target, shard)
            : admin.resetOffsets(group, target, shard))
        .thenApply(ApiResponse::ofJson);
  }

  private CompletableFuture<ApiResponse> setTables(ApiRequest request) {
    JsonBody body = request.parseBody(List.of("group", "tables", "select"));
    String group = getName(body, "group");
    Selection selection = findSelection(request, body);
    GroupAdmin admin = createAdmin(request, CHANGE_TIMEOUT);
    return (selection == null
            ? admin.setTables(group, getTables(body))
            : admin.setSelection(group, selection))
        .thenApply(ApiResponse::ofJson);
  }

  private CompletableFuture<ApiResponse> changeGroup(
      ApiRequest request,
      BiFunction<GroupAdmin, String, CompletableFuture<GroupAdmin.Report>> change) {
    String group = getName(request.parseBody(List.of("group")), "group");
    return change.apply(createAdmin(request, CHANGE_TIMEOUT), group).thenApply(ApiResponse::ofJson);
  }

  private CompletableFuture<ApiResponse> skipEvent(ApiRequest request) {
    JsonBody body = request.parseBody(List.of("group", "token"));
    return createAdmin(request, CHANGE_TIMEOUT)
        .skipEvent(getName(body, "group"), Token.parse(body.getString("token")))
        .thenApply(ApiResponse::ofJson);
  }

  private CompletableFuture<ApiResponse> backfillTable(ApiRequest request) {
    JsonBody body = request.parseBody(List.of("group", "table"));
    String name = body.getString("table");
    TableName table = ApiRequest.parseValue("table", () -> TableName.parse(name));
    return createAdmin(request, CHANGE_TIMEOUT)
        .backfillTable(getName(body, "group"), table)
        .thenApply(ApiResponse::ofJson);
  }

  private GroupAdmin createAdmin(ApiRequest request, Duration timeout) {
    shards.checkServing();
    return new GroupAdmin(shards.getClient(request), timeout);
  }

  /** Reads {@code select} from the body's text, because {@code body} omits nested values. */
  private static @Nullable Selection findSelection(ApiRequest request, JsonBody body) {
    if (!body.hasField("select")) {
      return null;
    }
    if (body.hasField("tables")) {
      throw ApiRequest.createInvalidError("give either 'tables' or 'select', not both");
    }
    try (JsonParser parser = Json.MAPPER.createParser(request.getBody())) {
      parser.nextToken();
      while (!"select".equals(parser.nextFieldName())) {
        parser.nextToken();
        parser.skipChildren();
      }
      parser.nextToken();
      return Json.MAPPER
          .reader()
          .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .readValue(parser, Selection.class);
    } catch (IOException e) {
      throw ApiRequest.createInvalidError("field 'select' is not valid JSON: " + e.getMessage());
    }
  }

  private static List<TableName> getTables(JsonBody body) {
    List<String> names = body.getStrings("tables");
    return ApiRequest.parseValue("tables", () -> names.stream().map(TableName::parse).toList());
  }

  private static StartPosition.@Nullable Named findStart(JsonBody body) {
    String text = body.findString("from");
    return text == null
        ? null
        : Stream.of(StartPosition.Named.values())
            .filter(named -> named.toString().equals(text))
            .findFirst()
            .orElseThrow(
                () ->
                    ApiRequest.createInvalidError(
                        "field 'from' must be earliest, latest or snapshot"));
  }

  private static String getName(JsonBody body, String field) {
    return GroupRequest.checkName(field, body.getString(field));
  }
}
