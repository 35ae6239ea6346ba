package io.tidemark.server.http;

import static io.tidemark.server.http.ApiRequest.createInvalidError;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a request body. A null field counts as absent, and a field of the wrong type is an
 * invalid request. Immutable and thread-safe.
 */
public final class JsonBody {
  private final JsonNode root;

  JsonBody(JsonNode root, List<String> knownFields) {
    if (!root.isObject()) {
      throw createInvalidError("the body must be a JSON object; known fields: " + knownFields);
    }
    for (Map.Entry<String, JsonNode> field : root.properties()) {
      if (!knownFields.contains(field.getKey())) {
        throw createInvalidError("unknown field '" + field.getKey() + "'; known: " + knownFields);
      }
    }
    this.root = root;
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

  /** Returns the non-negative integer field {@code name}, or null if it is absent. */
  public @Nullable Integer findInteger(String name) {
    Long value = findNumber(name, Integer.MAX_VALUE);
    return value == null ? null : Integer.valueOf(value.intValue());
  }

  /** Like {@link #findInteger}, for 64 bits. */
  public @Nullable Long findLong(String name) {
    return findNumber(name, Long.MAX_VALUE);
  }

  /** Returns the required array field {@code name}, which callers must not modify. */
  public JsonNode getArray(String name) {
    if (!root.path(name).isArray()) {
      throw createInvalidError("field '" + name + "' must be an array");
    }
    return root.path(name);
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
