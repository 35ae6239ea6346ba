package io.tidemark.server.consensus;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tidemark.server.log.PersistentLog;
import io.tidemark.server.watermark.Watermark;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Limits retention, so that the shard keeps two copies of each transaction. Deleting what the local
 * MySQL server has not synced makes its data unusable. Not thread-safe.
 */
public final class RetentionGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(RetentionGuard.class);
  private static final int PEER_COUNT = 2;

  private final Path file;
  private final Supplier<ShardMembers> members;

  /** Stored, so that a node can free a full disk on which its MySQL server cannot start. */
  private long syncedPosition = Watermark.UNKNOWN;

  /** It outlasts a crash of MySQL, which needs the log again for what it had not synced. */
  private long maxVisiblePosition = Watermark.UNKNOWN;

  public RetentionGuard(Path logDirectory, Supplier<ShardMembers> members) {
    this.file = logDirectory.resolve("mysql-position");
    this.members = members;
  }

  /** Reads the position of {@link #storeSyncedPosition}. A missing or torn file holds none. */
  public void loadSyncedPosition() throws IOException {
    try {
      ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
      if (content.remaining() == 2 * Long.BYTES
          && content.getLong(0) == ~content.getLong(Long.BYTES)) {
        syncedPosition = content.getLong(0);
      }
    } catch (NoSuchFileException e) {
      syncedPosition = Watermark.UNKNOWN;
    }
  }

  /** Needs no fsync, because an earlier position only retains more of the log. */
  public void storeSyncedPosition(long position) {
    if (position == Watermark.UNKNOWN || position == syncedPosition) {
      return;
    }
    syncedPosition = position;
    byte[] content =
        ByteBuffer.allocate(2 * Long.BYTES).putLong(position).putLong(~position).array();
    try {
      Files.write(file, content, CREATE, WRITE);
    } catch (IOException e) {
      LOGGER.info("Cannot write {}: {}", file, e.toString());
    }
  }

  /**
   * Returns how far the size limit of {@code log} may apply. That is beyond the synced position
   * only if the local MySQL server lags so far that the limit passes all that it has applied.
   */
  public long getMaxDeletablePosition(PersistentLog log, long visiblePosition) {
    maxVisiblePosition = Math.max(maxVisiblePosition, visiblePosition);
    long oversizePosition = log.findOversizePosition(getPeerPosition());
    return oversizePosition > maxVisiblePosition
        ? Math.max(syncedPosition, oversizePosition)
        : syncedPosition;
  }

  /** Returns the highest position that both peers have applied. */
  private long getPeerPosition() {
    List<Long> peerPositions =
        members.get().listReachablePeers().map(PeerStatus::visiblePosition).sorted().toList();
    return peerPositions.size() < PEER_COUNT ? Watermark.UNKNOWN : peerPositions.get(0);
  }
}
