package io.tidemark.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Handles {@code GET /v1/tables/DB.TABLE}. Thread-safe. */
record TableEndpoints(ShardDirectory shards) {
  static final String PATH_PREFIX = "/v1/tables/";

  CompletableFuture<ApiResponse> describeTable(ApiRequest request) {
    request.checkParameterNames(List.of("shard"));
    String name = request.getPath().substring(PATH_PREFIX.length());
    TableName table = ApiRequest.parseValue("table", () -> TableName.parse(name));
    String shardText = request.getParameter("shard");
    shards.checkServing();
    TidemarkClient client = shards.getClient(request);
    if (shardText == null) {
      return describeOnAnyShard(client, table, 0, null);
    }
    return describeOnShard(
        client, table, ApiRequest.parseValue("shard", () -> Integer.parseInt(shardText)));
  }

  /**
   * Asks the shards from {@code shard} on until one has the table.
   *
   * @param outage the failure of an earlier shard that did not answer, and so may have the table
   */
  private CompletableFuture<ApiResponse> describeOnAnyShard(
      TidemarkClient client, TableName table, int shard, @Nullable TidemarkException outage) {
    return describeOnShard(client, table, shard)
        .exceptionallyCompose(
            failure -> {
              if (!(TidemarkException.unwrapFailure(failure) instanceof TidemarkException error)
                  || !(error.isRetryable() || error.getCode() == ErrorCode.UNKNOWN_TABLE)) {
                return CompletableFuture.failedFuture(failure);
              }
              TidemarkException lastOutage = error.isRetryable() ? error : outage;
              return shard + 1 < shards.getShardCount()
                  ? describeOnAnyShard(client, table, shard + 1, lastOutage)
                  : CompletableFuture.failedFuture(lastOutage == null ? error : lastOutage);
            });
  }

  private static CompletableFuture<ApiResponse> describeOnShard(
      TidemarkClient client, TableName table, int shard) {
    return client
        .describeTable(shard, table)
        .thenApply(
            schema -> ApiResponse.writeJson(generator -> writeTable(generator, schema, shard)));
  }

  private static void writeTable(JsonGenerator generator, TableSchema schema, int shard)
      throws IOException {
    generator.writeStartObject();
    generator.writeStringField("table", schema.getTable().toString());
    generator.writeNumberField("shard", shard);
    generator.writeArrayFieldStart("columns");
    for (Column column : schema.getColumns()) {
      generator.writeStartObject();
      generator.writeStringField("name", column.name());
      generator.writeStringField("type", column.isVector() ? "VECTOR" : column.type().name());
      generator.writeBooleanField("unsigned", column.unsigned());
      generator.writeBooleanField("nullable", column.nullable());
      generator.writeNumberField("precision", column.precision());
      generator.writeNumberField("scale", column.scale());
      generator.writeEndObject();
    }
    generator.writeEndArray();
    generator.writeArrayFieldStart("key");
    for (String name : schema.getPrimaryKeyNames()) {
      generator.writeString(name);
    }
    generator.writeEndArray();
    generator.writeEndObject();
  }
}
