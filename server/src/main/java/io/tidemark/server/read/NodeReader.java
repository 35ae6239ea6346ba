package io.tidemark.server.read;

import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.server.cache.RowSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A gateway's token reads on a node. Thread-safe. */
public interface NodeReader {
  /** Reads one result per request from one state at or after {@code position}, without blocking. */
  CompletableFuture<List<RowSet>> readRows(List<ReadRequest> requests, long position);
}
