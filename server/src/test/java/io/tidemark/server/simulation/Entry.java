package io.tidemark.server.simulation;

import org.jspecify.annotations.Nullable;

/** A Raft entry. It holds a genesis, a {@link Transaction}, or nothing at the start of a term. */
record Entry(long term, @Nullable Object content) {}
