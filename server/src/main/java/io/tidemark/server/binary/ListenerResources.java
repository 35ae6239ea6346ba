package io.tidemark.server.binary;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.tidemark.server.limit.FairLimit;

/** The limits and meters that the threads of one listener share. Thread-safe. */
final class ListenerResources {
  final FairLimit connections;
  final FairLimit subscriptions;
  final BufferBudget buffers;
  final Counter flushes;
  final Counter sentEvents;

  ListenerResources(ListenerSettings settings, MeterRegistry registry) {
    connections = new FairLimit(settings.maxConnections());
    subscriptions = new FairLimit(settings.maxSubscriptions());
    buffers = new BufferBudget(settings.maxBufferedBytes());
    flushes = registry.counter("tidemark.binary.flushes");
    sentEvents = registry.counter("tidemark.binary.events");
    registry.gauge("tidemark.binary.connections", connections, FairLimit::getUsedAmount);
    registry.gauge("tidemark.binary.subscriptions", subscriptions, FairLimit::getUsedAmount);
    registry.gauge("tidemark.binary.buffered.bytes", buffers, BufferBudget::getUsedBytes);
  }
}
