package io.tidemark.server.archive.service;

import io.tidemark.server.limit.RateLimiter;
import java.util.concurrent.CancellationException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;

/** Limits the rate of a copy, and ends it when the node stops. Thread-safe. */
record Pacer(RateLimiter limiter, BooleanSupplier isStopped) implements IntConsumer {
  Pacer(long bytesPerSecond, BooleanSupplier isStopped) {
    this(new RateLimiter(bytesPerSecond, System::nanoTime), isStopped);
  }

  /** Blocks until {@code byteCount} bytes may be read. */
  @Override
  public void accept(int byteCount) {
    if (isStopped.getAsBoolean()) {
      throw new CancellationException("the node is stopping");
    }
    LockSupport.parkNanos(limiter.reserveDelayNs(byteCount));
  }
}
