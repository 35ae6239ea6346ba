package io.tidemark.server.quarantine;

/** Why a copy's table may differ from the primary's. The names are stored. */
public enum QuarantineReason {
  /** The log has a row transaction that an applier cannot reproduce exactly. */
  INEXACT_TRANSACTION,

  /** The log has a DDL statement whose result can differ between copies. */
  INEXACT_DDL,

  /** The applier failed or crashed on a transaction. */
  APPLIER_FAILURE,

  /** Only a comparison found the difference, so the primary may be the wrong copy. */
  COMPARISON,
  /** This version of MySQL can lose rows in a rebuild, on any copy. No difference is known. */
  IN_PLACE_REBUILD,
  /** An operator has promoted a copy that may lack rows of this one. */
  ACCEPTED_LOSS,
  /** Both replicas had undecided keys, so one that now equals the primary may be its clone. */
  UNDECIDED;

  /** Returns whether the copy failed to reproduce a change, as opposed to merely differing. */
  public boolean isKnownCause() {
    return this == INEXACT_TRANSACTION || this == INEXACT_DDL || this == APPLIER_FAILURE;
  }
}
