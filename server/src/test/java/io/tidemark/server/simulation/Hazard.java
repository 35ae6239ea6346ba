package io.tidemark.server.simulation;

/** How an applier fails to reproduce a transaction. */
enum Hazard {
  NONE,
  /** The log shows that the result can differ, and it does. */
  INEXACT,
  /** The strict form stops the applier, and the idempotent one gives other rows. */
  STRICT_ERROR,
  /** Every form stops the applier. */
  ERROR,
  /** Every form crashes the server. */
  CRASH
}
