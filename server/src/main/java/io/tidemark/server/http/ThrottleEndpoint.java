package io.tidemark.server.http;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Handles {@code GET /v1/throttle} by asking the shard's primary. Thread-safe. */
record ThrottleEndpoint(ShardDirectory shards) {
  static final String PATH = "/v1/throttle";

  CompletableFuture<ApiResponse> checkThrottle(ApiRequest request) {
    request.checkParameterNames(List.of("shard"));
    String shardText = request.getParameter("shard");
    if (shardText == null) {
      throw ApiRequest.createInvalidError("parameter 'shard' is required");
    }
    int shard = ApiRequest.parseValue("shard", () -> Integer.parseInt(shardText));
    return shards
        .getClient(request)
        .checkThrottleAsync(shard)
        .thenApply(
            reason ->
                reason.isEmpty()
                    ? ApiResponse.ofJson(Map.of("shard", shard))
                    : ApiResponse.ofError(
                        TidemarkException.of(ErrorCode.OVERLOADED, reason.get())));
  }
}
