package io.tidemark.mysql.binlog;

/**
 * Why the copies of a transaction's tables can differ although every applier succeeds. The log
 * stores the ordinal, so constants may only be appended. Immutable.
 */
public enum DivergenceRisk {
  /** The result depends on state of the primary that the log lacks. The primary is right. */
  UNLOGGED_STATE,
  /** The server's version can lose rows in an in-place rebuild, on any copy. */
  IN_PLACE_REBUILD,
  /** The rows come from a file that only the primary has. */
  TABLESPACE_IMPORT,
  /**
   * Both {@link #UNLOGGED_STATE} and {@link #IN_PLACE_REBUILD}, so no copy is known to be right.
   */
  INEXACT_REBUILD;

  public boolean rebuildsInPlace() {
    return this == IN_PLACE_REBUILD || this == INEXACT_REBUILD;
  }
}
