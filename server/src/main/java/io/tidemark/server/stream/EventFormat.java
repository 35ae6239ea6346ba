package io.tidemark.server.stream;

/** An encoding of events. Subscribers with the same format share the encoded bytes. Immutable. */
public enum EventFormat {
  /** The binary protocol's encoding. */
  BINARY,
  /** The binary protocol's encoding, without row images. */
  BINARY_KEYS_ONLY,
  /** One JSON object and a line feed per event. */
  JSON,
  /** Like {@link #JSON}, with 64-bit integers as strings. */
  JSON_INT64_AS_STRING;

  boolean isJson() {
    return this == JSON || this == JSON_INT64_AS_STRING;
  }
}
