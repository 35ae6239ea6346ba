package io.tidemark.server.consensus;

import java.util.concurrent.CompletableFuture;

/** Serves requests of this shard's other nodes. Called on an event loop, so it must not block. */
public interface PeerService {
  /** The size limit of a request and of a response. */
  int MAX_MESSAGE_BYTES = 16 << 20;

  /** Yields the response. The caller receives a failure's text in an {@code IOException}. */
  CompletableFuture<byte[]> handleRequest(String peerId, byte[] request);
}
