package io.tidemark.server.delivery;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.atomic.LongAdder;

/** The counters that subscriptions update. Thread-safe. */
public record StreamMetrics(LongAdder subscriptionCount, LongAdder deliveredEventCount) {
  /** Creates the counters and registers them. */
  public static StreamMetrics register(MeterRegistry registry) {
    var metrics = new StreamMetrics(new LongAdder(), new LongAdder());
    Gauge.builder("tidemark.stream.subscriptions", metrics.subscriptionCount, LongAdder::sum)
        .description("Open subscriptions")
        .register(registry);
    FunctionCounter.builder("tidemark.stream.events", metrics.deliveredEventCount, LongAdder::sum)
        .description("Events delivered to subscribers")
        .register(registry);
    return metrics;
  }

  static StreamMetrics register(MeterRegistry registry, EventTail tail, EventPipeline pipeline) {
    StreamMetrics metrics = register(registry);
    FunctionCounter.builder(
            "tidemark.stream.replayed.events", pipeline, EventPipeline::getReplayedEventCount)
        .description("Events decoded for subscribers behind the tail or in a large transaction")
        .register(registry);
    Gauge.builder("tidemark.stream.tail.bytes", tail, EventTail::getRetainedBytes)
        .description("Memory used by recent decoded transactions")
        .register(registry);
    return metrics;
  }
}
