package io.tidemark.server.consensus;

/**
 * A feature that a node may use only once every node of its shard supports it. A release supports
 * all of its constants. Peers exchange and store the names, so a constant is never renamed.
 */
public enum Capability {
  /** The replicated state {@code forks-v1}. */
  FORKS,

  /** Consumer groups' tables, creation times and first offsets. */
  GROUP_ORIGINS,

  /** The hashes of revoked API keys, and the merging of other shards' keys. */
  KEY_MERGES,

  /** Requests to a {@link PeerService}. */
  PEER_SERVICES,
  /** Log entries with transaction attributes, table definitions and corrected statements. */
  LOG_FORMAT_2,
  /**
   * The quarantine reasons {@code IN_PLACE_REBUILD}, {@code ACCEPTED_LOSS} and {@code UNDECIDED}.
   */
  QUARANTINE_REASONS,
}
