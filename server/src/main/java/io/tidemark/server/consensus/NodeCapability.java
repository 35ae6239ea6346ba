package io.tidemark.server.consensus;

/**
 * A feature that a node may use only once every node of its shard supports it. A release supports
 * all of its constants. Peers exchange and store the names, so a constant is never renamed. What
 * commit e2265c8d supports needs no constant, because nodes refuse older peers.
 */
public enum NodeCapability {
  /**
   * The replicated states {@code topology} and {@code voters}, and the account roles admin and
   * replication.
   */
  LOG_FORMAT_3,
}
