package io.tidemark.protocol.row;

/**
 * The encodings of a value. An encoded value is a tag byte and a payload; a row or key is the
 * concatenation of its values. The tags are part of the wire format. Immutable.
 */
public enum ValueKind {
  /** SQL NULL, without a payload. */
  NULL(0),
  /** An integer within the range of {@code long}, as a zigzag varint. */
  INTEGER(1),
  /** An unsigned integer from 2^63 to 2^64 - 1, as 8 big-endian bytes. */
  LARGE_UNSIGNED(2),
  /** IEEE 754 binary32, big-endian. */
  FLOAT(3),
  /** IEEE 754 binary64, big-endian. */
  DOUBLE(4),
  /** A varint length and the ASCII text of a decimal number without an exponent. */
  DECIMAL(5),
  /** A varint length and UTF-8 text. Also holds temporal, ENUM, SET and JSON values. */
  TEXT(6),
  /** A varint length and bytes. */
  BYTES(7);

  private static final ValueKind[] KINDS_BY_TAG = new ValueKind[values().length];

  static {
    for (ValueKind kind : values()) {
      KINDS_BY_TAG[kind.tag] = kind;
    }
  }

  final byte tag;

  ValueKind(int tag) {
    this.tag = (byte) tag;
  }

  static ValueKind fromTag(int tag) {
    if (tag < 0 || tag >= KINDS_BY_TAG.length) {
      throw new IllegalArgumentException("unknown value tag " + tag);
    }
    return KINDS_BY_TAG[tag];
  }
}
