package io.tidemark.server.read;

import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.protocol.wire.ReadRequest;

/** Validates the keys of a request. Stateless. */
final class KeyLists {
  private KeyLists() {}

  /**
   * Returns {@code request} with values in the form in which rows hold them, or throws {@code
   * INVALID_REQUEST}.
   */
  static ReadRequest normalizeRequest(TableSchema schema, ReadRequest request) {
    try {
      return request.isWhere()
          ? ReadRequest.ofWhere(request.table(), schema.normalizeWhere(request.keys().get(0)))
          : ReadRequest.of(
              request.table(), request.keys().stream().map(schema::normalizeKey).toList());
    } catch (IllegalArgumentException e) {
      throw TidemarkException.ofInvalidArgument(e);
    }
  }
}
