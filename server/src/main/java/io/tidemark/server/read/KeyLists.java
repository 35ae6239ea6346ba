package io.tidemark.server.read;

import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.TableSchema;
import java.util.ArrayList;
import java.util.List;

/** Validates the keys of a request. Stateless. */
final class KeyLists {
  private KeyLists() {}

  /**
   * Returns {@code keys} in the form in which rows hold them, or throws {@code INVALID_REQUEST}.
   */
  static List<Key> normalizeKeys(TableSchema schema, List<Key> keys) {
    try {
      List<Key> normalized = new ArrayList<>(keys.size());
      for (Key key : keys) {
        normalized.add(schema.normalizeKey(key));
      }
      return normalized.equals(keys) ? keys : normalized;
    } catch (IllegalArgumentException e) {
      throw TidemarkException.ofInvalidArgument(e);
    }
  }
}
