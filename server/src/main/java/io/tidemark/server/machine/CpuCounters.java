package io.tidemark.server.machine;

import java.io.BufferedReader;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * Cumulative times that explain why a thread ran late. Immutable.
 *
 * @param runQueueNs how long the thread has waited for a core
 * @param garbageCollectionNs how long the garbage collector has paused the JVM
 * @param busyNs how long the machine's cores have run, in sum
 * @param stealNs how long a hypervisor has withheld cores that had work, in sum
 */
public record CpuCounters(long runQueueNs, long garbageCollectionNs, long busyNs, long stealNs) {
  private static final Path SCHEDULER_FILE = Path.of("/proc/thread-self/schedstat");
  private static final Path MACHINE_FILE = Path.of("/proc/stat");
  private static final long NANOS_PER_TICK = 10_000_000;

  /** Of the first line of {@code /proc/stat}: user, nice, system, irq and softirq. */
  private static final List<Integer> BUSY_FIELD_INDEXES = List.of(1, 2, 3, 6, 7);

  private static final int STEAL_FIELD_INDEX = 8;

  /**
   * Reads the counters of the calling thread.
   *
   * @throws IOException if the kernel keeps no scheduler statistics
   */
  static CpuCounters readCounters() throws IOException {
    long garbageCollectionMillis =
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            // A concurrent collector reports its cycles apart from its pauses.
            .filter(collector -> !collector.getName().endsWith("Cycles"))
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum();
    return parseCounters(
        readFirstLine(SCHEDULER_FILE), readFirstLine(MACHINE_FILE), garbageCollectionMillis);
  }

  static CpuCounters parseCounters(
      String schedulerLine, String machineLine, long garbageCollectionMillis) throws IOException {
    String[] schedulerFields = schedulerLine.split(" ", -1);
    if (Long.parseLong(schedulerFields[2]) == 0) {
      throw new IOException(SCHEDULER_FILE + " counts no time slices");
    }
    String[] machineFields = machineLine.split(" +", -1);
    long busyTickCount =
        BUSY_FIELD_INDEXES.stream().mapToLong(index -> Long.parseLong(machineFields[index])).sum();
    return new CpuCounters(
        Long.parseLong(schedulerFields[1]),
        TimeUnit.MILLISECONDS.toNanos(garbageCollectionMillis),
        busyTickCount * NANOS_PER_TICK,
        Long.parseLong(machineFields[STEAL_FIELD_INDEX]) * NANOS_PER_TICK);
  }

  private static String readFirstLine(Path file) throws IOException {
    try (BufferedReader reader = Files.newBufferedReader(file)) {
      return Objects.requireNonNull(reader.readLine(), file.toString());
    }
  }
}
