package io.tidemark.server.delivery;

import io.tidemark.protocol.json.Int64Format;

/**
 * Everything that decides an event's bytes. Subscribers with equal formats share them, on nodes and
 * gateways. Immutable and thread-safe.
 *
 * @param isKeysOnly whether row events omit their rows
 */
public record EventFormat(Codec codec, boolean isKeysOnly) {
  /** The form in which events are decoded and from which all other formats are transcoded. */
  public static final EventFormat BINARY = forBinary(false);

  /** An encoding of events. */
  public sealed interface Codec {
    /** The binary protocol's general encoding. */
    record Binary() implements Codec {}

    /** The short encoding of row events, among which any event can have the general one. */
    record Compact() implements Codec {}

    /** One JSON object and a line feed per event. */
    record Json(Int64Format int64Format) implements Codec {}
  }

  public static EventFormat forBinary(boolean isKeysOnly) {
    return new EventFormat(new Codec.Binary(), isKeysOnly);
  }

  public static EventFormat forCompact(boolean isKeysOnly) {
    return new EventFormat(new Codec.Compact(), isKeysOnly);
  }

  public static EventFormat forJson(Int64Format int64Format, boolean isKeysOnly) {
    return new EventFormat(new Codec.Json(int64Format), isKeysOnly);
  }

  /** Returns whether a subscriber with this format can receive a {@link #BINARY} batch as it is. */
  boolean acceptsBinary() {
    return !isJson() && !isKeysOnly;
  }

  boolean isJson() {
    return codec instanceof Codec.Json;
  }
}
