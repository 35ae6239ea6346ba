package io.tidemark.testkit.load;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * What a load-generating process and its machine used between two samples. Immutable.
 *
 * @param cores the process's mean CPU use
 * @param stealCores the CPU that the hypervisor withheld from the machine
 * @param bytesPerS both directions of the machine's busiest network interface, headers included
 * @param packetsPerS the packets of those bytes
 */
public record MachineUsage(double cores, double stealCores, double bytesPerS, double packetsPerS) {
  static final MachineUsage NONE = new MachineUsage(0, 0, 0, 0);

  private static final int STEAL_FIELD_INDEX = 8;
  private static final long CLOCK_TICK_US = 10_000;

  record Traffic(long byteCount, long packetCount) {
    Traffic subtract(Traffic other) {
      return new Traffic(byteCount - other.byteCount, packetCount - other.packetCount);
    }
  }

  record Sample(long timeUs, long cpuUs, long stealUs, Map<String, Traffic> trafficByInterface) {}

  static Sample takeSample(long timeUs) throws IOException {
    String[] cpuFields = Files.readAllLines(Path.of("/proc/stat")).get(0).split(" +", -1);
    return new Sample(
        timeUs,
        TimeUnit.MICROSECONDS.convert(
            ProcessHandle.current().info().totalCpuDuration().orElseThrow()),
        Long.parseLong(cpuFields[STEAL_FIELD_INDEX]) * CLOCK_TICK_US,
        parseTraffic(Files.readString(Path.of("/proc/net/dev"))));
  }

  /** Parses {@code /proc/net/dev}, which counts a loopback packet as both received and sent. */
  static Map<String, Traffic> parseTraffic(String text) {
    Map<String, Traffic> trafficByInterface = new HashMap<>();
    for (String line : text.lines().skip(2).toList()) {
      String[] fields = line.strip().split("[: ]+", -1);
      int countsPerPacket = fields[0].equals("lo") ? 2 : 1;
      trafficByInterface.put(
          fields[0],
          new Traffic(
              (Long.parseLong(fields[1]) + Long.parseLong(fields[9])) / countsPerPacket,
              (Long.parseLong(fields[2]) + Long.parseLong(fields[10])) / countsPerPacket));
    }
    return trafficByInterface;
  }

  /** Counts one interface, because a tunnel's or a bridge's packets pass several. */
  static MachineUsage computeUsage(Sample start, Sample end) {
    double elapsedUs = Math.max(1, end.timeUs - start.timeUs);
    Traffic none = new Traffic(0, 0);
    Traffic traffic =
        end.trafficByInterface.entrySet().stream()
            .map(
                entry ->
                    entry
                        .getValue()
                        .subtract(start.trafficByInterface.getOrDefault(entry.getKey(), none)))
            .max(Comparator.comparingLong(Traffic::packetCount))
            .orElse(none);
    return new MachineUsage(
        (end.cpuUs - start.cpuUs) / elapsedUs,
        (end.stealUs - start.stealUs) / elapsedUs,
        traffic.byteCount / elapsedUs * RunClock.SECOND_US,
        traffic.packetCount / elapsedUs * RunClock.SECOND_US);
  }
}
