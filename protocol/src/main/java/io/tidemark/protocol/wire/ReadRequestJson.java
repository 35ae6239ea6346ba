package io.tidemark.protocol.wire;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.MultiReadResult;
import io.tidemark.protocol.ReadResult;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.json.Json;
import io.tidemark.protocol.json.RowJson;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.KeyMismatchException;
import io.tidemark.protocol.row.Projection;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The reads of a JSON request. Their values stay in the text until the schemas are known, because a
 * column's type decides what a string or a decimal number means. Invalid input throws {@link
 * TidemarkException}. Immutable and thread-safe, if the text is not modified.
 */
public final class ReadRequestJson {
  /** One read, whose {@code keys} or {@code where} starts at {@code offset} of the text. */
  private record Selection(
      String path, TableName table, boolean isWhere, int offset, List<String> columns) {}

  private final byte[] json;
  private final List<Selection> selections;

  private ReadRequestJson(byte[] json, List<Selection> selections) {
    this.json = json;
    this.selections = selections;
  }

  /** Parses a UTF-8 object with either {@code reads} or the fields of one read, among others. */
  public static ReadRequestJson parseBody(byte[] json, boolean hasReads) {
    try (JsonParser parser = Json.MAPPER.createParser(json)) {
      parser.nextToken();
      if (!hasReads) {
        return new ReadRequestJson(json, List.of(readSelection(parser, "")));
      }
      while (!"reads".equals(parser.nextFieldName()) && parser.nextToken() != null) {
        parser.skipChildren();
      }
      return new ReadRequestJson(json, readSelections(parser));
    } catch (IOException e) {
      throw createError("the body", "is not valid JSON: " + e.getMessage());
    }
  }

  /** Parses a UTF-8 array of reads. */
  public static ReadRequestJson parseArray(byte[] json) {
    try (JsonParser parser = Json.MAPPER.createParser(json)) {
      List<Selection> selections = readSelections(parser);
      if (parser.nextToken() != null) {
        throw createError("reads", "has content after its JSON array");
      }
      return new ReadRequestJson(json, selections);
    } catch (IOException e) {
      throw createError("reads", "is not valid JSON: " + e.getMessage());
    }
  }

  /** Returns the reads of zero keys whose result {@link #toRequests} needs. */
  public List<ReadRequest> getSchemaRequests() {
    return selections.stream()
        .map(Selection::table)
        .distinct()
        .map(table -> ReadRequest.of(table, List.of()))
        .toList();
  }

  /** Converts the values with the schemas in the result of {@link #getSchemaRequests}. */
  public List<ReadRequest> toRequests(MultiReadResult schemaResult) {
    Map<TableName, TableSchema> schemas = new HashMap<>();
    schemaResult
        .results()
        .forEach(result -> schemas.put(result.schema().getTable(), result.schema()));
    return selections.stream()
        .map(
            selection ->
                toRequest(selection, requireNonNull(schemas.get(selection.table())))
                    .withColumns(selection.columns()))
        .toList();
  }

  /**
   * Passes the result of {@link #toRequests} to {@code reader}. If a key does not fit, a read that
   * names the key columns and has no keys tells whether DDL after the token is the reason.
   */
  public CompletableFuture<MultiReadResult> readRows(
      MultiReadResult schemaResult,
      Function<List<ReadRequest>, CompletableFuture<MultiReadResult>> reader) {
    List<ReadRequest> requests;
    try {
      requests = toRequests(schemaResult);
    } catch (TidemarkException e) {
      return reader
          .apply(
              schemaResult.results().stream()
                  .map(ReadResult::schema)
                  .map(
                      schema ->
                          new ReadRequest(
                              schema.getTable(), schema.getPrimaryKeyNames(), List.of(), false))
                  .toList())
          .thenCompose(result -> CompletableFuture.failedFuture(e));
    }
    return reader.apply(requests);
  }

  private ReadRequest toRequest(Selection selection, TableSchema schema) {
    List<Key> keys = new ArrayList<>();
    int offset = selection.offset();
    try (JsonParser parser = Json.MAPPER.createParser(json, offset, json.length - offset)) {
      if (selection.isWhere()) {
        return ReadRequest.ofWhere(selection.table(), RowJson.readWhere(parser, schema));
      }
      parser.nextToken();
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        keys.add(RowJson.readKey(parser, schema));
      }
      return ReadRequest.of(selection.table(), keys);
    } catch (KeyMismatchException e) {
      throw TidemarkException.ofInvalidArgument(e);
    } catch (IOException | IllegalArgumentException e) {
      String field = selection.isWhere() ? "where:" : "keys[" + keys.size() + "]:";
      throw createError(selection.path() + field, String.valueOf(e.getMessage()));
    }
  }

  private static List<Selection> readSelections(JsonParser parser) throws IOException {
    if (parser.nextToken() != JsonToken.START_ARRAY) {
      throw createError("field 'reads'", "must be an array");
    }
    List<Selection> selections = new ArrayList<>();
    while (parser.nextToken() != JsonToken.END_ARRAY
        && selections.size() <= ReadRequest.MAX_READ_COUNT) {
      String path = "reads[" + selections.size() + "]";
      if (!parser.isExpectedStartObjectToken()) {
        throw createError(path, "must be an object");
      }
      selections.add(readSelection(parser, path + "."));
    }
    ReadRequest.checkReadCount(selections.size());
    return selections;
  }

  /** Reads an object's fields. {@code path} prefixes their names, and is empty for the body. */
  private static Selection readSelection(JsonParser parser, String path) throws IOException {
    TableName table = null;
    boolean isWhere = false;
    int offset = 0;
    int selectorCount = 0;
    List<String> columns = List.of();
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      boolean isSelector = name.equals("keys") || name.equals("where");
      if (!path.isEmpty() && !isSelector && !name.equals("table") && !name.equals("columns")) {
        throw createError(
            "unknown field '" + path + name + "';", "known: [table, keys, where, columns]");
      }
      boolean isPresent = parser.nextToken() != JsonToken.VALUE_NULL;
      if (isPresent && isSelector) {
        isWhere = name.equals("where");
        offset = getSelectorOffset(parser, path + name, isWhere);
        selectorCount++;
      } else if (isPresent && name.equals("table")) {
        table = readTable(parser, path + name);
      } else if (isPresent && name.equals("columns")) {
        columns = readColumns(parser, path + name);
      }
      parser.skipChildren();
    }
    if (table == null) {
      throw createError("field '" + path + "table'", "is missing");
    }
    if (selectorCount != 1) {
      throw createError("exactly one of '" + path + "keys' and '" + path + "where'", "is required");
    }
    return new Selection(path, table, isWhere, offset, columns);
  }

  private static List<String> readColumns(JsonParser parser, String field) throws IOException {
    List<String> names = new ArrayList<>();
    boolean isArray = parser.isExpectedStartArrayToken();
    while (isArray
        && names.size() <= Projection.MAX_COLUMN_COUNT
        && parser.nextToken() == JsonToken.VALUE_STRING) {
      names.add(parser.getText());
    }
    if (names.isEmpty() || !parser.hasToken(JsonToken.END_ARRAY)) {
      throw createError(
          "field '" + field + "'",
          "must be an array of 1 to " + Projection.MAX_COLUMN_COUNT + " column names");
    }
    return names;
  }

  private static int getSelectorOffset(JsonParser parser, String field, boolean isWhere) {
    if (!parser.hasToken(isWhere ? JsonToken.START_OBJECT : JsonToken.START_ARRAY)) {
      throw createError(
          "field '" + field + "'", isWhere ? "must be an object" : "must be an array");
    }
    long offset = parser.currentTokenLocation().getByteOffset();
    if (offset < 0) {
      throw createError("the request", "must be encoded in UTF-8");
    }
    return (int) offset;
  }

  private static TableName readTable(JsonParser parser, String field) throws IOException {
    if (!parser.hasToken(JsonToken.VALUE_STRING)) {
      throw createError("field '" + field + "'", "must be a string");
    }
    try {
      return TableName.parse(parser.getText());
    } catch (IllegalArgumentException e) {
      throw createError(field + ":", String.valueOf(e.getMessage()));
    }
  }

  private static TidemarkException createError(String subject, String problem) {
    return TidemarkException.of(ErrorCode.INVALID_REQUEST, subject + " " + problem);
  }
}
