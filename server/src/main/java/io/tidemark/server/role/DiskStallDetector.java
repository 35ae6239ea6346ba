package io.tidemark.server.role;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Detects a local disk that completes no write while the peers' disks do. A disk that is only busy
 * still completes writes, and a failover would abort the statement that keeps it busy. See
 * journal/decisions/flow-control.md. Not thread-safe.
 */
final class DiskStallDetector {
  /** The observations. No method blocks on a disk. */
  interface Disks {
    /** Returns the writes that the local block device has completed, if the kernel reports them. */
    OptionalLong readWriteCount();

    /** Completes once a synchronous write has ended. */
    CompletableFuture<Void> probeLocalDisk();

    /** Succeeds if such a write succeeds promptly on each peer. */
    CompletableFuture<Void> probePeerDisks();
  }

  private final Disks disks;
  private final long timeoutNs;
  private long progressTimeNs;
  private long lastPosition = -1;
  private long lastWriteCount;
  private @Nullable CompletableFuture<Void> localProbe;
  private @Nullable CompletableFuture<Void> peerProbe;

  DiskStallDetector(Disks disks, Duration timeout) {
    this.disks = disks;
    timeoutNs = timeout.toNanos();
  }

  /**
   * Returns whether neither the disk nor {@code committedPosition} has advanced for the timeout.
   */
  boolean isStalled(long nowNs, long committedPosition) {
    OptionalLong writeCount = disks.readWriteCount();
    if (writeCount.isEmpty()
        || writeCount.getAsLong() != lastWriteCount
        || committedPosition != lastPosition
        || (localProbe != null && localProbe.isDone())) {
      lastWriteCount = writeCount.orElse(0);
      lastPosition = committedPosition;
      progressTimeNs = nowNs;
      localProbe = null;
      peerProbe = null;
    }
    if (localProbe == null) {
      if (nowNs - progressTimeNs >= timeoutNs / 4) {
        localProbe = disks.probeLocalDisk();
        // After a pause of the caller, the probe still gets its time.
        progressTimeNs = nowNs - timeoutNs / 4;
      }
      return false;
    }
    long stallNs = nowNs - progressTimeNs;
    if (peerProbe == null || peerProbe.isCompletedExceptionally()) {
      peerProbe = stallNs >= timeoutNs / 4 * 3 ? disks.probePeerDisks() : null;
      return false;
    }
    return peerProbe.isDone() && !peerProbe.isCompletedExceptionally() && stallNs >= timeoutNs;
  }
}
