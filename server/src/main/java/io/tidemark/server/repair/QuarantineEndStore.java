package io.tidemark.server.repair;

import io.tidemark.protocol.json.Json;
import io.tidemark.server.consensus.Consensus;
import io.tidemark.server.consensus.NodeCapability;
import io.tidemark.server.log.ReplicatedState;
import io.tidemark.server.quarantine.QuarantineEnd;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Commits {@link QuarantineEnd} records, and keeps the last position that the log may not
 * reproduce. A snapshot is that position as a long. Thread-safe.
 */
public final class QuarantineEndStore implements ReplicatedState {
  private static final long COMMIT_TIMEOUT_SECONDS = 5;

  private volatile long unreproducedPosition;

  /** Commits {@code end}, unless a node of the shard could not apply it. */
  public static void commitRecord(Consensus consensus, QuarantineEnd end)
      throws IOException, InterruptedException {
    if (!consensus.isEnabled(NodeCapability.LOG_FORMAT_3)) {
      return;
    }
    try {
      consensus
          .submitCommand(QuarantineEnd.STATE_NAME, Json.toBytes(end))
          .get(COMMIT_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (ExecutionException | TimeoutException e) {
      throw new IOException("cannot log the end of a quarantine: " + e, e);
    }
  }

  /** Returns the position from which a backup must be, for a restore of later ones to be exact. */
  public long getUnreproducedPosition() {
    return unreproducedPosition;
  }

  @Override
  public synchronized byte[] applyCommand(byte[] command) {
    QuarantineEnd end = Json.fromBytes(command, QuarantineEnd.class);
    if (end.kind() == QuarantineEnd.Kind.UNREPRODUCED) {
      unreproducedPosition = Math.max(unreproducedPosition, end.position());
    }
    return new byte[0];
  }

  @Override
  public byte[] saveSnapshot() {
    return unreproducedPosition == 0
        ? new byte[0]
        : ByteBuffer.allocate(Long.BYTES).putLong(unreproducedPosition).array();
  }

  @Override
  public synchronized void restoreSnapshot(byte[] snapshot) {
    unreproducedPosition = snapshot.length == 0 ? 0 : ByteBuffer.wrap(snapshot).getLong();
  }
}
