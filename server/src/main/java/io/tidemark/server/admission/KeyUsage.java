package io.tidemark.server.admission;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.security.KeyQuota;
import io.tidemark.server.security.Principal;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;

/** Counts and limits what one API key uses of this process. Thread-safe. */
public final class KeyUsage {
  private final LongAdder readCount = new LongAdder();
  private final LongAdder eventCount = new LongAdder();
  private final LongAdder sentBytes = new LongAdder();
  private final LongAdder totalSentBytes;
  final LongAdder subscriptionCount = new LongAdder();
  final LongAdder catchUpCount = new LongAdder();

  private final LongAdder refusalCount = new LongAdder();
  private final LongSupplier clockNs;
  private volatile Principal principal;
  private volatile QuotaLimiter limiter;

  KeyUsage(
      Principal principal, LongAdder totalSentBytes, LongSupplier clockNs, MeterRegistry registry) {
    this.principal = principal;
    this.clockNs = clockNs;
    limiter = new QuotaLimiter(principal.getQuota(), clockNs);
    String keyName = principal.getName();
    FunctionCounter.builder("tidemark.key.refused.reads", refusalCount, LongAdder::sum)
        .description("Reads refused because of an API key's quota")
        .tag("key", keyName)
        .register(registry);
    this.totalSentBytes = totalSentBytes;
    FunctionCounter.builder("tidemark.key.reads", readCount, LongAdder::sum)
        .description("Row keys and conditions that an API key has read")
        .tag("key", keyName)
        .register(registry);
    FunctionCounter.builder("tidemark.key.events", eventCount, LongAdder::sum)
        .description("Events sent to an API key")
        .tag("key", keyName)
        .register(registry);
    FunctionCounter.builder("tidemark.key.sent.bytes", sentBytes, LongAdder::sum)
        .description("Bytes of events and results sent to an API key")
        .tag("key", keyName)
        .register(registry);
    Gauge.builder("tidemark.key.subscriptions", subscriptionCount::sum)
        .description("Open subscriptions of an API key")
        .tag("key", keyName)
        .register(registry);
    Gauge.builder("tidemark.key.catch.up.subscriptions", catchUpCount::sum)
        .description("Those of them that are behind or in a snapshot")
        .tag("key", keyName)
        .register(registry);
  }

  /** Counts a read of {@code keyCount} keys, or throws {@code OVERLOADED} far beyond the quota. */
  public void admitRead(int keyCount) {
    QuotaLimiter current = getLimiter();
    if (!current.tryAdmitRead(keyCount)) {
      refusalCount.increment();
      throw TidemarkException.of(
          ErrorCode.OVERLOADED,
          "API key '%s' exceeds its quota: reads_per_second=%d, bytes_per_second=%d"
              .formatted(
                  principal, current.quota.readsPerSecond(), current.quota.bytesPerSecond()));
    }
    readCount.add(keyCount);
  }

  /** Counts bytes that a connection of this key has passed to its socket. */
  public void recordSentBytes(long byteCount) {
    sentBytes.add(byteCount);
    totalSentBytes.add(byteCount);
    getLimiter().recordSentBytes(byteCount);
  }

  void recordEvents(int count, int byteCount) {
    eventCount.add(count);
    getLimiter().recordEvents(count, byteCount);
  }

  /** Follows the quota of {@code candidate} if it has replaced a revoked key of the same name. */
  void updatePrincipal(Principal candidate) {
    if (principal.isRevoked()) {
      principal = candidate;
    }
  }

  @SuppressWarnings("ReferenceEquality") // Each read calls this.
  QuotaLimiter getLimiter() {
    QuotaLimiter current = limiter;
    KeyQuota quota = principal.getQuota();
    if (current.quota != quota && !current.quota.equals(quota)) {
      current = new QuotaLimiter(quota, clockNs);
      limiter = current;
    }
    return current;
  }

  UsageReport.Key createReport() {
    KeyQuota quota = principal.getQuota();
    return new UsageReport.Key(
        principal.getName(),
        readCount.sum(),
        eventCount.sum(),
        sentBytes.sum(),
        refusalCount.sum(),
        subscriptionCount.sum(),
        catchUpCount.sum(),
        quota.readsPerSecond(),
        quota.bytesPerSecond());
  }
}
