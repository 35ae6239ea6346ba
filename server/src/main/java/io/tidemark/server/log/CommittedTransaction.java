package io.tidemark.server.log;

/** A transaction together with the summary of the prefix that it ends. Immutable. */
record CommittedTransaction(PrefixSummary prefix, LoggedTransaction transaction) {}
