package io.tidemark.protocol.wire;

/**
 * An extension of the binary protocol. A side uses one only if the other side's {@link
 * Capabilities} have it. The constant's name is transmitted, so it must never change. Immutable.
 */
public enum Capability {
  /** The client accepts the parent tables of cascades in EVENTS frames. */
  CASCADE_PARENTS,
  /** The server accepts the key columns of a {@link Message.DefineTable}. */
  KEY_COLUMNS,

  /**
   * The server accepts MULTI_READ frames, and a {@link Message.DefineTable} for a {@code where}.
   */
  MULTI_READ,

  /** The server accepts {@link Message.FollowEffects}. */
  CACHE_EFFECTS,

  /** The client accepts {@link Message.Schema#hasCommonKeyCollations}. */
  KEY_COLLATIONS,

  /** The server refuses key columns without keys if DDL after the token has converted them. */
  KEY_CONVERSIONS,

  /** The server accepts {@link Message.QuotaKey}. */
  QUOTA_KEYS,
  /** The client accepts events in the form of {@link CompactEventCodec}. */
  COMPACT_EVENTS,
  /**
   * The server accepts READ_BATCH and HELD_MULTI_READ frames, and the client RESULT_BATCH frames.
   */
  COMPACT_READS,
  /** The client asks for COMPRESSED_EVENTS frames. */
  ZSTD_BLOCKS,

  /** The server accepts {@link Message.Probe}. */
  LOAD_REPORTS,
  /** The client accepts {@link Message.TopologyNotice}, and the server sends it. */
  TOPOLOGY,

  /** The server accepts a selection in subscriptions and groups, and the columns of a read. */
  SELECTIONS,
  /** The server accepts {@link Message.CheckThrottle}. */
  THROTTLE,

  /** The client accepts {@link Message.Schema#hasLabels}. */
  COLUMN_LABELS,

  /** The server accepts {@link Message.GetCurrentToken}. */
  CURRENT_TOKENS,
}
