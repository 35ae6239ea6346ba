package io.tidemark.server.delivery;

import io.tidemark.mysql.decode.RowTooLargeException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.TableName;

/** Identifies the event that a {@code REQUEST_TOO_LARGE} error is about. Immutable. */
final class OversizedEventException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final transient Token token;
  private final transient TableName table;

  OversizedEventException(Token token, RowTooLargeException cause) {
    super(cause);
    this.token = token;
    this.table = cause.getTable();
  }

  Token getToken() {
    return token;
  }

  boolean isRejectedBy(EventFilter filter) {
    return !filter.acceptsRowsOf(table);
  }
}
