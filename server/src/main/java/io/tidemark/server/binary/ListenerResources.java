package io.tidemark.server.binary;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.tidemark.protocol.wire.Zstandard;
import io.tidemark.server.delivery.BlockCompressor;
import io.tidemark.server.limit.FairLimit;
import io.tidemark.server.limit.MemoryAccount;
import io.tidemark.server.limit.MemoryBudget;
import io.tidemark.server.limit.RateLimiter;

/** The limits and meters that the threads of one listener share. Thread-safe. */
final class ListenerResources {
  /** About a tenth of a core. */
  private static final long COMPRESSED_BYTES_PER_THREAD_SECOND = 24 << 20;

  final ServerLoad load = new ServerLoad();
  final BlockCompressor compressor;
  final FairLimit connections;
  final FairLimit subscriptions;
  final MemoryAccount buffers;
  final Counter flushes;
  final Counter sentEvents;
  final Counter unchangedRows;

  /** Whether the process is about to stop, so that new connections should use other servers. */
  volatile boolean isDraining;

  ListenerResources(ListenerSettings settings, MemoryBudget memory, MeterRegistry registry) {
    compressor =
        new BlockCompressor(
            "zstd",
            Zstandard::compressBytes,
            new RateLimiter(
                COMPRESSED_BYTES_PER_THREAD_SECOND * settings.threadCount(), System::nanoTime),
            registry);
    connections = new FairLimit(settings.maxConnections());
    subscriptions = new FairLimit(settings.maxSubscriptions());
    buffers = memory.getAccount("binary_buffers", settings.maxBufferedBytes());
    flushes = registry.counter("tidemark.binary.flushes");
    sentEvents = registry.counter("tidemark.binary.events");
    unchangedRows = registry.counter("tidemark.binary.unchanged.rows");
    registry.gauge("tidemark.binary.connections", connections, FairLimit::getUsedAmount);
    registry.gauge("tidemark.binary.subscriptions", subscriptions, FairLimit::getUsedAmount);
    registry.gauge("tidemark.binary.buffered.bytes", buffers, MemoryAccount::getUsedBytes);
  }
}
