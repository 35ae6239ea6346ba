package io.tidemark.server.http;

/** The schedulers of one I/O thread. Immutable. */
record Schedulers(FairScheduler tasks, StreamScheduler streams) {}
