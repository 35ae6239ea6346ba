package io.tidemark.protocol.json;

import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.TableSchema;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The JSON that precedes each value in the rows and keys of one schema. Immutable. */
final class SchemaFragments {
  /** Direct-mapped. Threads share it without a lock, because the fields of an entry are final. */
  private static final @Nullable SchemaFragments[] CACHE = new SchemaFragments[1024];

  private final long fingerprint;
  final byte[][] rowPrefixes;
  final byte[][] keyPrefixes;

  private SchemaFragments(TableSchema schema) throws IOException {
    fingerprint = schema.getFingerprint();
    rowPrefixes = encodePrefixes(schema.getColumns());
    keyPrefixes = encodePrefixes(schema.getPrimaryKeyColumns());
  }

  static SchemaFragments of(TableSchema schema) throws IOException {
    int slot = schema.hashCode() & (CACHE.length - 1);
    SchemaFragments fragments = CACHE[slot];
    if (fragments == null || fragments.fingerprint != schema.getFingerprint()) {
      fragments = new SchemaFragments(schema);
      CACHE[slot] = fragments;
    }
    return fragments;
  }

  private static byte[][] encodePrefixes(List<Column> columns) throws IOException {
    byte[][] prefixes = new byte[columns.size()][];
    var buffer = new ByteArrayOutputStream();
    try (var output = new JsonOutput(buffer)) {
      for (int index = 0; index < prefixes.length; index++) {
        if (index > 0) {
          output.write(',');
        }
        output.writeString(columns.get(index).name());
        output.write(':');
        output.drainBuffer();
        prefixes[index] = buffer.toByteArray();
        buffer.reset();
      }
    }
    return prefixes;
  }
}
