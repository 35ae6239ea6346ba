package io.tidemark.server.read;

/**
 * How a cache miss is answered. Only misses of equal modes share a query. Immutable.
 *
 * @param mayOverlay whether the query starts before its token is visible, so that its result needs
 *     the log and can be unresolved
 * @param isLive whether it precedes the reads of replaying consumers
 * @param releaseCount the result of {@link QuarantineGate#checkQuery}
 */
record QueryMode(boolean mayOverlay, boolean isLive, long releaseCount) {}
