package io.tidemark.server.http;

import static io.tidemark.server.http.ApiRequest.createInvalidError;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.protocol.json.Json;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a request body. A null field counts as absent, and a field of the wrong type is an
 * invalid request. Immutable and thread-safe.
 */
public final class JsonBody {
  // Nested values other than lists of strings are omitted, because a tree can take fifty times the
  // size of its text.
  private final ObjectNode root = Json.MAPPER.createObjectNode();

  JsonBody(JsonParser parser, List<String> knownFields) throws IOException {
    if (parser.nextToken() != JsonToken.START_OBJECT) {
      throw createInvalidError("the body must be a JSON object; known fields: " + knownFields);
    }
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      if (!knownFields.contains(name)) {
        throw createInvalidError("unknown field '" + name + "'; known: " + knownFields);
      }
      switch (parser.nextToken()) {
        case VALUE_STRING -> root.put(name, parser.getText());
        case VALUE_NUMBER_INT -> root.put(name, parser.getBigIntegerValue());
        case VALUE_NUMBER_FLOAT -> root.put(name, parser.getDoubleValue());
        case VALUE_TRUE, VALUE_FALSE -> root.put(name, parser.getBooleanValue());
        case START_ARRAY -> readArray(parser, root.putArray(name));
        case START_OBJECT -> root.putObject(name);
        default -> root.putNull(name);
      }
      parser.skipChildren();
    }
    if (parser.nextToken() != null) {
      throw createInvalidError("the body has content after its JSON object");
    }
  }

  /** Returns whether the field {@code name} is present. */
  public boolean hasField(String name) {
    return root.hasNonNull(name);
  }

  /** Returns the string field {@code name}, or null if it is absent. */
  public @Nullable String findString(String name) {
    if (root.hasNonNull(name) && !root.path(name).isTextual()) {
      throw createInvalidError("field '" + name + "' must be a string");
    }
    return root.path(name).textValue();
  }

  /** Returns the required string field {@code name}. */
  public String getString(String name) {
    String value = findString(name);
    if (value == null) {
      throw createInvalidError("field '" + name + "' is missing");
    }
    return value;
  }

  /** Returns the boolean field {@code name}, or false if it is absent. */
  public boolean getFlag(String name) {
    if (root.hasNonNull(name) && !root.path(name).isBoolean()) {
      throw createInvalidError("field '" + name + "' must be true or false");
    }
    return root.path(name).booleanValue();
  }

  /** Returns the non-negative integer field {@code name}, or null if it is absent. */
  public @Nullable Integer findInteger(String name) {
    Long value = findNumber(name, Integer.MAX_VALUE);
    return value == null ? null : Integer.valueOf(value.intValue());
  }

  /** Like {@link #findInteger}, for 64 bits. */
  public @Nullable Long findLong(String name) {
    return findNumber(name, Long.MAX_VALUE);
  }

  /** Like {@link #findLong}, for a required field. */
  public long getLong(String name) {
    Long value = findLong(name);
    if (value == null) {
      throw createInvalidError("field '" + name + "' is missing");
    }
    return value;
  }

  /** Returns the required field {@code name}, an array of strings. */
  public List<String> getStrings(String name) {
    checkArray(name);
    if (!root.path(name).valueStream().allMatch(JsonNode::isTextual)) {
      throw createInvalidError("field '" + name + "' must contain only strings");
    }
    return root.path(name).valueStream().map(JsonNode::asText).toList();
  }

  /** Requires the array field {@code name}. Its elements are read from the body's text. */
  public void checkArray(String name) {
    if (!root.path(name).isArray()) {
      throw createInvalidError("field '" + name + "' must be an array");
    }
  }

  private static void readArray(JsonParser parser, ArrayNode array) throws IOException {
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      array.add(parser.hasToken(JsonToken.VALUE_STRING) ? parser.getText() : null);
      parser.skipChildren();
    }
  }

  private @Nullable Long findNumber(String name, long maxValue) {
    if (!root.hasNonNull(name)) {
      return null;
    }
    JsonNode value = root.path(name);
    if (!value.canConvertToExactIntegral()
        || !value.canConvertToLong()
        || value.longValue() < 0
        || value.longValue() > maxValue) {
      throw createInvalidError("field '" + name + "' must be an integer from 0 to " + maxValue);
    }
    return value.longValue();
  }
}
