package io.tidemark.server.stream;

import io.tidemark.protocol.json.Int64Format;

/** An encoding of events. Subscribers with the same format share the encoded bytes. Immutable. */
public enum EventFormat {
  /** The binary protocol's encoding. */
  BINARY,
  /** The binary protocol's encoding, without row images. */
  BINARY_KEYS_ONLY,
  /** One JSON object and a line feed per event. */
  JSON,
  /** Like {@link #JSON}, with 64-bit integers as strings. */
  JSON_INT64_AS_STRING,
  /** Like {@link #JSON}, with 64-bit integers as numbers. */
  JSON_INT64_AS_NUMBER;

  /** Returns the JSON format with {@code int64Format}. */
  public static EventFormat forJson(Int64Format int64Format) {
    return switch (int64Format) {
      case AUTO -> JSON;
      case STRING -> JSON_INT64_AS_STRING;
      case NUMBER -> JSON_INT64_AS_NUMBER;
    };
  }

  Int64Format getInt64Format() {
    return switch (this) {
      case JSON_INT64_AS_STRING -> Int64Format.STRING;
      case JSON_INT64_AS_NUMBER -> Int64Format.NUMBER;
      default -> Int64Format.AUTO;
    };
  }

  boolean isJson() {
    return this != BINARY && this != BINARY_KEYS_ONLY;
  }
}
