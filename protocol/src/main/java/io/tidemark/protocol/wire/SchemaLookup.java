package io.tidemark.protocol.wire;

import io.tidemark.protocol.row.TableSchema;
import org.jspecify.annotations.Nullable;

/** Resolves the schema fingerprints of encoded events and rows, on the decoding thread. */
@FunctionalInterface
public interface SchemaLookup {
  /** Returns the schema with {@code fingerprint}, or null if it is unknown. */
  @Nullable TableSchema findSchema(long fingerprint);

  /** Returns the schema with {@code fingerprint}; an unknown one makes the frame malformed. */
  default TableSchema getSchema(long fingerprint) {
    TableSchema schema = findSchema(fingerprint);
    if (schema == null) {
      throw Fields.createMalformedError("unknown schema fingerprint " + fingerprint);
    }
    return schema;
  }
}
