package io.tidemark.server.binlog;

import io.tidemark.server.limit.RateLimiter;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.TimeUnit;

/** Charges one reader's CPU time to a limit that all readers of a node share. For one thread. */
final class CpuThrottle {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final long CHARGE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);

  private final RateLimiter cpuNsLimiter;
  private long chargedCpuNs = THREADS.getCurrentThreadCpuTime();
  private long nextChargeTimeNs = System.nanoTime();

  CpuThrottle(RateLimiter cpuNsLimiter) {
    this.cpuNsLimiter = cpuNsLimiter;
  }

  /** Creates the shared limit, of {@code cpuPercent} of the machine's cores. */
  static RateLimiter createLimiter(int cpuPercent) {
    long cpuNsPerSecond = TimeUnit.SECONDS.toNanos(Runtime.getRuntime().availableProcessors());
    return new RateLimiter(cpuNsPerSecond / 100 * cpuPercent, System::nanoTime);
  }

  /** Sleeps while the readers have used more than their share. */
  void pauseIfOverLimit() throws InterruptedException {
    if (System.nanoTime() - nextChargeTimeNs < 0) {
      return;
    }
    long cpuNs = THREADS.getCurrentThreadCpuTime();
    TimeUnit.NANOSECONDS.sleep(cpuNsLimiter.reserveDelayNs(cpuNs - chargedCpuNs));
    chargedCpuNs = cpuNs;
    nextChargeTimeNs = System.nanoTime() + CHARGE_INTERVAL_NS;
  }
}
