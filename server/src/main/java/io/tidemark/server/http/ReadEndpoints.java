package io.tidemark.server.http;

import io.tidemark.client.VisiblePosition;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.MultiReadResult;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.json.Int64Format;
import io.tidemark.protocol.json.ReadResultJson;
import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.protocol.wire.ReadRequestJson;
import io.tidemark.server.admission.AdmissionController;
import io.tidemark.server.delivery.Failures;
import io.tidemark.server.quarantine.QuarantinedException;
import io.tidemark.server.read.ReadService;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Handles {@code POST} of {@code /v1/read}, {@code /v1/wait} and {@code /v1/token}. Thread-safe.
 */
record ReadEndpoints(ShardDirectory shards, AdmissionController admission) {
  private static final int DEFAULT_TIMEOUT_MS = 5_000;
  private static final int LARGE_RESULT_BYTES = 128 << 10;
  static final int MAX_TIMEOUT_MS = 60_000;

  /** A forwarded request needs time for the network even if it may not wait for visibility. */
  private static final Duration MIN_FORWARDING_TIMEOUT = Duration.ofMillis(500);

  CompletableFuture<ApiResponse> handleRead(ApiRequest request) {
    return runHandler(request, this::answerRead);
  }

  CompletableFuture<ApiResponse> handleWait(ApiRequest request) {
    return runHandler(request, this::answerWait);
  }

  CompletableFuture<ApiResponse> handleToken(ApiRequest request) {
    return runHandler(request, this::answerToken);
  }

  /**
   * An unexpected failure is retryable, because a read has no effect and other copies can answer.
   */
  private static CompletableFuture<ApiResponse> runHandler(
      ApiRequest request, Function<ApiRequest, CompletableFuture<ApiResponse>> handler) {
    return CompletableFuture.completedFuture(request)
        .thenCompose(handler)
        .exceptionally(
            failure -> {
              TidemarkException error = Failures.translate(failure);
              throw error.getCode() == ErrorCode.INTERNAL
                  ? TidemarkException.of(ErrorCode.UNAVAILABLE, error.getMessage())
                  : error;
            });
  }

  private CompletableFuture<ApiResponse> answerRead(ApiRequest request) {
    request.checkParameterNames(List.of("int64"));
    Int64Format int64Format = request.getInt64Format();
    JsonBody body =
        request.parseBody(
            List.of("token", "table", "keys", "where", "columns", "reads", "timeout_ms"));
    Token token = parseToken(body.getString("token"));
    boolean hasReads = body.hasField("reads");
    if (hasReads && Stream.of("table", "keys", "where", "columns").anyMatch(body::hasField)) {
      throw ApiRequest.createInvalidError(
          "with 'reads', the fields 'table', 'keys', 'where' and 'columns' belong in its elements");
    }
    ReadRequestJson selections = ReadRequestJson.parseBody(request.getBody(), hasReads);
    Duration timeout = parseTimeout(body);
    shards.checkServing();
    long startTimeNs = System.nanoTime();
    // JSON keys name their columns, so a read of zero keys first fetches the schema.
    return readRows(request, token, selections.getSchemaRequests(), timeout)
        .thenComposeAsync(
            described ->
                selections.readRows(
                    described,
                    requests ->
                        readRows(
                            request,
                            token,
                            requests,
                            timeout.minusNanos(System.nanoTime() - startTimeNs))),
            request.getExecutor())
        .thenApplyAsync(result -> formatRows(result, hasReads, int64Format), request.getExecutor());
  }

  private CompletableFuture<ApiResponse> answerWait(ApiRequest request) {
    request.checkParameterNames(List.of("int64"));
    JsonBody body = request.parseBody(List.of("token", "shard", "gtid", "timeout_ms"));
    String token = body.findString("token");
    String gtid = body.findString("gtid");
    Integer shard = body.findInteger("shard");
    CompletableFuture<VisiblePosition> result;
    if (token != null && gtid == null && (shard == null || shard == Token.parse(token).shard())) {
      result = awaitToken(request, parseToken(token), parseTimeout(body));
    } else if (token == null && gtid != null && shard != null) {
      result = awaitGtids(request, shard, gtid, parseTimeout(body));
    } else {
      throw ApiRequest.createInvalidError("the body needs either 'token', or 'shard' and 'gtid'");
    }
    return result.thenApply(
        position ->
            ApiResponse.writeJson(
                generator -> {
                  generator.writeStartObject();
                  generator.writeStringField("token", position.token().toString());
                  generator.writeStringField("mysql_address", position.mysqlAddress());
                  generator.writeEndObject();
                }));
  }

  private CompletableFuture<ApiResponse> answerToken(ApiRequest request) {
    request.checkParameterNames(List.of("int64"));
    JsonBody body = request.parseBody(List.of("shard", "timeout_ms"));
    Integer shard = body.findInteger("shard");
    if (shard == null) {
      throw ApiRequest.createInvalidError("field 'shard' is missing");
    }
    shards.checkServing();
    return shards
        .getClient(request)
        .getCurrentTokenAsync(shard, getForwardingTimeout(parseTimeout(body)))
        .thenApply(token -> ApiResponse.ofJson(Map.of("token", token.toString())));
  }

  private CompletableFuture<MultiReadResult> readRows(
      ApiRequest request, Token token, List<ReadRequest> requests, Duration timeout) {
    admission.getUsage(request.getPrincipal()).admitRead(ReadRequest.countKeys(requests));
    return routeRequest(
        shards.getLocalShards().findReads(token),
        reads ->
            reads
                .read(
                    request.getPrincipal(),
                    token,
                    ReadRequest.removeColumns(requests),
                    Math.max(0, timeout.toMillis()))
                .thenApply(
                    result ->
                        ReadRequest.projectResults(
                            requests, result, shards.getMemory().getLargeRows()::allocateEncoding)),
        () -> shards.getClient(request).readAsync(token, requests, getForwardingTimeout(timeout)));
  }

  /**
   * Forwards a request for another shard, or one that this copy refuses because of a quarantine.
   */
  private static <C, T> CompletableFuture<T> routeRequest(
      @Nullable C localCopy,
      Function<C, CompletableFuture<T>> local,
      Supplier<CompletableFuture<T>> remote) {
    return localCopy != null
        ? local
            .apply(localCopy)
            .exceptionallyCompose(
                failure ->
                    QuarantinedException.isCauseOf(failure)
                        ? remote.get()
                        : CompletableFuture.failedFuture(failure))
        : remote.get();
  }

  /** Like {@link #routeRequest}, but a primary names itself only if no replica answers in time. */
  private CompletableFuture<VisiblePosition> routeWait(
      int shard,
      Duration timeout,
      Function<ReadService, CompletableFuture<Token>> localWait,
      Function<Duration, CompletableFuture<VisiblePosition>> remote) {
    long startTimeNs = System.nanoTime();
    Supplier<CompletableFuture<VisiblePosition>> forward =
        () ->
            remote.apply(getForwardingTimeout(timeout.minusNanos(System.nanoTime() - startTimeNs)));
    if (!(shards.getLocalShards() instanceof LocalShards.OfNode node)
        || node.self().shard() != shard) {
      return forward.get();
    }
    String mysqlAddress = node.self().getMysqlAddress().toString();
    Function<ReadService, CompletableFuture<VisiblePosition>> local =
        localWait.andThen(
            wait -> wait.thenApply(token -> new VisiblePosition(token, mysqlAddress)));
    if (shards.isPrimary()) {
      return local
          .apply(node.reads())
          .thenCompose(position -> forward.get().exceptionally(failure -> position));
    }
    return routeRequest(node.reads(), local, forward);
  }

  private CompletableFuture<VisiblePosition> awaitToken(
      ApiRequest request, Token token, Duration timeout) {
    shards.checkServing();
    return routeWait(
        token.shard(),
        timeout,
        reads -> reads.awaitToken(request.getPrincipal(), token, timeout.toMillis()),
        remoteTimeout -> shards.getClient(request).waitForTokenAsync(token, remoteTimeout));
  }

  private CompletableFuture<VisiblePosition> awaitGtids(
      ApiRequest request, int shard, String gtidText, Duration timeout) {
    GtidSet gtids = ApiRequest.parseValue("gtid", () -> GtidSet.parse(gtidText));
    if (gtids.isEmpty()) {
      throw ApiRequest.createInvalidError("field 'gtid' is empty");
    }
    shards.checkServing();
    return routeWait(
        shard,
        timeout,
        reads -> reads.awaitGtids(request.getPrincipal(), gtids, timeout.toMillis()),
        remoteTimeout ->
            shards.getClient(request).waitForGtidAsync(shard, gtidText, remoteTimeout));
  }

  private Token parseToken(String text) {
    Token token = Token.parse(text);
    shards.checkToken(token);
    return token;
  }

  private static Duration parseTimeout(JsonBody body) {
    Integer timeoutMs = body.findInteger("timeout_ms");
    return Duration.ofMillis(
        timeoutMs == null ? DEFAULT_TIMEOUT_MS : Math.min(timeoutMs, MAX_TIMEOUT_MS));
  }

  private static Duration getForwardingTimeout(Duration timeout) {
    return timeout.compareTo(MIN_FORWARDING_TIMEOUT) < 0 ? MIN_FORWARDING_TIMEOUT : timeout;
  }

  private static ApiResponse formatRows(
      MultiReadResult response, boolean hasReads, Int64Format int64Format) {
    ApiResponse.JsonWriter writer =
        hasReads
            ? generator -> ReadResultJson.writeResult(generator, response, int64Format)
            : generator ->
                ReadResultJson.writeResult(generator, response.results().get(0), int64Format);
    long rowBytes =
        response.results().stream()
            .flatMap(result -> result.rows().stream())
            .mapToLong(row -> row == null ? 0 : row.getLength())
            .sum();
    return rowBytes < LARGE_RESULT_BYTES
        ? ApiResponse.writeJson(writer)
        : new ApiResponse.LargeJson(writer);
  }
}
