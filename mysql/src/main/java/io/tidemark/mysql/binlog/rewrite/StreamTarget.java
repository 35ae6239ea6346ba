package io.tidemark.mysql.binlog.rewrite;

/** Who receives rewritten events. Immutable. */
public enum StreamTarget {
  /** A node's own MySQL server, which applies a repair in the IDEMPOTENT mode. */
  NODE,

  /** A stock replica outside the cluster. A repair becomes the changes that consumers receive. */
  REPLICA,

  /**
   * A change capture tool. It gets a repair as a {@link #REPLICA} does, but none of the partial row
   * images that keep an applier from computing other values.
   */
  CHANGE_CAPTURE
}
