package io.tidemark.server.consensus.transport;

/** One message between peers. Thread-safe, because nobody modifies {@code body}. */
record Frame(byte kind, byte type, int requestId, byte[] body) {
  static final byte REQUEST = 1;
  static final byte RESPONSE = 2;

  /** A response whose body is an error message in UTF-8. */
  static final byte ERROR = 3;

  /** A message that has no response. */
  static final byte NOTICE = 4;

  /** The type of a request that keeps its connection open and exchanges {@link Incarnations}. */
  static final byte KEEPALIVE_TYPE = 0;
}
