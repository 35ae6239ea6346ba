package io.tidemark.server.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Decides how long events wait for a debt that reads can cause too. Stopping the events pays off
 * the debt of their read-backs. Other reads can keep it at its maximum without end, so events then
 * continue for most of the time. It reads no clock. Thread-safe.
 */
final class SharedDebt {
  /** Slightly above the debt at which reads are refused, and so also the time to pay it off. */
  private static final long MAX_READ_DEBT_NS = MILLISECONDS.toNanos(1250);

  private static final long CYCLE_NS = MILLISECONDS.toNanos(4000);

  private volatile boolean isInDebt;
  private volatile long startNs;

  /** Returns how long events must wait, given the current debt. */
  long computeDelayNs(long debtNs, long nowNs) {
    if (isInDebt != (debtNs > 0)) {
      startNs = nowNs;
      isInDebt = debtNs > 0;
    }
    boolean isPersistent =
        debtNs > 0 && debtNs <= MAX_READ_DEBT_NS && (nowNs - startNs) % CYCLE_NS > MAX_READ_DEBT_NS;
    return isPersistent ? 0 : debtNs;
  }
}
