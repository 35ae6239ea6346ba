package io.tidemark.server.admission;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.atomic.LongAdder;

/** What one API key uses of this process. Thread-safe. */
public final class KeyUsage {
  private final LongAdder readCount = new LongAdder();
  private final LongAdder eventCount = new LongAdder();
  private final LongAdder sentBytes = new LongAdder();
  private final LongAdder totalSentBytes;
  final LongAdder subscriptionCount = new LongAdder();
  final LongAdder catchUpCount = new LongAdder();

  KeyUsage(String keyName, LongAdder totalSentBytes, MeterRegistry registry) {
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

  /** Counts a read of {@code keyCount} keys. */
  public void admitRead(int keyCount) {
    readCount.add(keyCount);
  }

  /** Counts bytes that a connection of this key has passed to its socket. */
  public void recordSentBytes(long byteCount) {
    sentBytes.add(byteCount);
    totalSentBytes.add(byteCount);
  }

  void recordEvents(int count) {
    eventCount.add(count);
  }
}
