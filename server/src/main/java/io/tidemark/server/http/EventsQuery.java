package io.tidemark.server.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.protocol.Selection;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.json.Int64Format;
import io.tidemark.protocol.row.TableName;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Stream;

/**
 * The validated parameters of {@code GET /v1/events}. Immutable and thread-safe.
 *
 * @param starts the start position of each subscribed shard
 * @param selectionLength the length of the parameter {@code select} in a URL
 */
record EventsQuery(
    SubscriptionRequest subscription,
    SortedMap<Integer, StartPosition> starts,
    boolean isServerSent,
    Int64Format int64Format,
    int selectionLength) {
  static final String SERVER_SENT_TYPE = "text/event-stream";

  /** The memory for the unsent events of other shards, per stream and at least per shard. */
  private static final int FORWARDING_BUFFER_BYTES = 256 << 10;

  private static final int MIN_SHARD_BUFFER_BYTES = 16 << 10;
  private static final String ALL_SHARDS = "all shards";

  static EventsQuery parse(ApiRequest request, ShardDirectory shards) {
    request.checkParameterNames(
        List.of("shard", "from", "table", "select", "require_tables", "keys_only", "int64"));
    SubscriptionRequest.Builder builder = SubscriptionRequest.builder();
    for (String shard : request.getParameters("shard")) {
      builder.shard(ApiRequest.parseValue("shard", () -> Integer.parseInt(shard)));
    }
    for (String table : request.getParameters("table")) {
      builder.table(ApiRequest.<TableName>parseValue("table", () -> TableName.parse(table)));
    }
    String selectionText = request.getParameter("select");
    int selectionLength = 0;
    if (selectionText != null) {
      if (!request.getParameters("table").isEmpty()) {
        throw ApiRequest.createInvalidError("give either 'table' or 'select', not both");
      }
      Selection selection = Selection.parse(selectionText);
      selectionLength = URLEncoder.encode(selection.toString(), StandardCharsets.UTF_8).length();
      builder.select(selection);
    }
    for (String value : request.getParameters("require_tables")) {
      builder.requireTables(parseBoolean("require_tables", value));
    }
    for (String value : request.getParameters("keys_only")) {
      builder.keysOnly(parseBoolean("keys_only", value));
    }
    addStartPositions(request, builder, shards);
    var starts = builder.build().resolveStartPositions(shards.getShardCount());
    builder.bufferBytes(Math.max(MIN_SHARD_BUFFER_BYTES, FORWARDING_BUFFER_BYTES / starts.size()));
    String accept = Objects.requireNonNullElse(request.getHeader(HttpHeaderNames.ACCEPT), "");
    return new EventsQuery(
        builder.build(),
        starts,
        accept.toLowerCase(Locale.ROOT).contains(SERVER_SENT_TYPE),
        request.getInt64Format(),
        selectionLength);
  }

  private static boolean parseBoolean(String name, String value) {
    if (!value.equals("true") && !value.equals("false")) {
      throw ApiRequest.createInvalidError("'" + name + "' must be true or false");
    }
    return value.equals("true");
  }

  private static void addStartPositions(
      ApiRequest request, SubscriptionRequest.Builder builder, ShardDirectory shards) {
    String lastEventId = Objects.requireNonNullElse(request.getHeader("last-event-id"), "");
    List<String> values =
        lastEventId.isEmpty() ? request.getParameters("from") : List.of(lastEventId.split(",", -1));
    Set<String> scopes = new HashSet<>();
    for (String value : values) {
      StartPosition start = StartPosition.parse(value);
      Token token = start.getLogToken();
      if (token != null) {
        shards.checkToken(token);
      }
      String scope = token == null ? ALL_SHARDS : "shard " + token.shard();
      if (!scopes.add(scope)) {
        throw ApiRequest.createInvalidError("'from' has more than one value for " + scope);
      }
      builder.from(start);
    }
    if (!scopes.contains(ALL_SHARDS)) {
      // An id lacks a shard that was added later. Starting it at latest would skip its events.
      Stream.of(StartPosition.earliest(), StartPosition.snapshot())
          .filter(start -> request.getParameters("from").contains(start.toString()))
          .findFirst()
          .or(() -> Optional.of(StartPosition.earliest()).filter(start -> !lastEventId.isEmpty()))
          .ifPresent(builder::from);
    }
  }
}
