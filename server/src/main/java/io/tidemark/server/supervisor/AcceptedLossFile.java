package io.tidemark.server.supervisor;

import io.tidemark.server.consensus.Consensus;
import io.tidemark.server.consensus.PeerStatus;
import io.tidemark.server.log.store.LogFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/**
 * Keeps with the MySQL data the position of the last accepted loss that it has reached. Unlike the
 * record and the marks, that outlasts the retention and the comparisons, so data with a lower
 * position than a peer's is known to have missed a forced promotion. Thread-safe.
 */
final class AcceptedLossFile {
  private static final String FILE_NAME = "tidemark.accepted-loss";
  private static final String SERVICE_NAME = "accepted-loss";

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  private final Path dataDirectory;
  private final Consensus consensus;
  private volatile long position;

  AcceptedLossFile(Path dataDirectory, Consensus consensus) throws IOException {
    this.dataDirectory = dataDirectory;
    this.consensus = consensus;
    loadPosition();
    consensus.registerService(
        SERVICE_NAME,
        (peerId, request) -> CompletableFuture.completedFuture(encodePosition(position)));
  }

  /** Loads the position of the current data, which is 0 if the file is missing or corrupt. */
  synchronized void loadPosition() throws IOException {
    Path file = dataDirectory.resolve(FILE_NAME);
    ByteBuffer content = Files.exists(file) ? LogFiles.readEnvelope(file) : null;
    publishPosition(content == null ? 0 : content.getLong());
  }

  long getPosition() {
    return position;
  }

  /** Stores {@code newPosition} durably, unless the data has reached a later accepted loss. */
  synchronized void raisePosition(long newPosition) throws IOException {
    if (newPosition > position) {
      writePosition(dataDirectory, newPosition);
      publishPosition(newPosition);
    }
  }

  /**
   * Returns the highest position of a serving peer. It asks {@code donorId}, whose last status can
   * be older than its marks. Blocks.
   */
  long fetchPeerPosition(String donorId) throws ExecutionException, InterruptedException {
    long historyId = consensus.getLog().getLineage().getCurrentId();
    long maxPosition = 0;
    for (PeerStatus peer : consensus.getMembers().peers()) {

      if (peer.nodeId().equals(donorId)) {
        maxPosition = Math.max(maxPosition, fetchPosition(donorId));
      } else if (peer.state().isServingHistory(historyId)) {
        maxPosition = Math.max(maxPosition, peer.state().acceptedLossPosition());
      }
    }
    return maxPosition;
  }

  static void writePosition(Path dataDirectory, long position) throws IOException {
    LogFiles.writeEnvelope(dataDirectory.resolve(FILE_NAME), encodePosition(position));
  }

  private long fetchPosition(String peerId) throws ExecutionException, InterruptedException {
    var response = consensus.sendRequest(peerId, SERVICE_NAME, new byte[0], REQUEST_TIMEOUT);
    return ByteBuffer.wrap(response.get()).getLong();
  }

  private void publishPosition(long newPosition) {
    position = newPosition;
    consensus.getLocalState().setAcceptedLossPosition(newPosition);
  }

  private static byte[] encodePosition(long position) {
    return ByteBuffer.allocate(Long.BYTES).putLong(position).array();
  }
}
