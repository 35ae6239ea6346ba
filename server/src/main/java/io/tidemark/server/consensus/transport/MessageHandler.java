package io.tidemark.server.consensus.transport;

import java.util.concurrent.CompletableFuture;

/**
 * Handles the messages of authenticated peers. Called on several event loops, so it must be
 * thread-safe and must not block.
 */
public interface MessageHandler {
  /** Handles one message and yields the response body, which is dropped for a notice. */
  CompletableFuture<byte[]> handleMessage(String peerId, byte type, byte[] body);
}
