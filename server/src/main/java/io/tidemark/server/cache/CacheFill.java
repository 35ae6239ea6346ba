package io.tidemark.server.cache;

import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.TableName;
import java.util.List;

/** A query whose result may enter the {@link RowCache}. Immutable and thread-safe. */
public final class CacheFill {
  public final TableName table;
  public final List<Key> keys;

  /** A lower bound of the state that the query reads. */
  public final long startPosition;

  /** Is equal for two fills only if there is no DDL between their start positions. */
  public final long schemaEpoch;

  /** False for a replay's query, whose result evicts only others of its kind. */
  final boolean isLive;

  final long serverEpoch;

  /** The number of requested clears at its start, or -1 if its table was quarantined. */
  final long clearEpoch;

  CacheFill(
      TableName table,
      List<Key> keys,
      boolean isLive,
      long startPosition,
      long schemaEpoch,
      long serverEpoch,
      long clearEpoch) {
    this.table = table;
    this.keys = keys;
    this.isLive = isLive;
    this.startPosition = startPosition;
    this.schemaEpoch = schemaEpoch;
    this.serverEpoch = serverEpoch;
    this.clearEpoch = clearEpoch;
  }
}
