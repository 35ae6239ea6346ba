package io.tidemark.server.read;

import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.wire.ReadRequest;
import java.util.List;

/** The part that read requests must share for one statement to answer them all. Immutable. */
record QueryShape(TableName table, List<String> keyColumns, boolean isWhere) {
  static QueryShape of(ReadRequest request) {
    return new QueryShape(request.table(), request.keyColumns(), request.isWhere());
  }
}
