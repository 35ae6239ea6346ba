package io.tidemark.server.role;

import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the leadership to a replica when the local disk has stalled. It needs a thread of its own,
 * because the role thread can block on that disk. Not thread-safe.
 */
public final class DiskWatchdog {
  public static final Duration CHECK_INTERVAL = Duration.ofMillis(50);

  private static final Logger LOGGER = LoggerFactory.getLogger(DiskWatchdog.class);

  private final RoleContext context;
  private final DiskStallDetector detector;

  public DiskWatchdog(RoleContext context, DiskProbe probe, Duration timeout) {
    this.context = context;
    detector = new DiskStallDetector(probe, timeout);
  }

  public void checkDisk() {
    if (context.consensus().getState().isLeader()
        && detector.isStalled(context.clockNs().getAsLong(), context.watermarks().durable().get())
        && context.getMembers().areAllPeersReachable()
        && context.findMostCurrentReplica().isPresent()) {
      context.resignLeadership();
      // The log may be on the same disk.
      LOGGER.warn("Resigned the leadership, because the disk completes no writes");
    }
  }
}
