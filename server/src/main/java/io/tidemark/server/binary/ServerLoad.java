package io.tidemark.server.binary;

import io.tidemark.protocol.wire.Message;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Measures the load that a listener reports to its clients, on demand. Thread-safe. */
final class ServerLoad {
  private static final long SUMMARY_LIFETIME_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MIN_CPU_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** An authenticated connection. Thread-safe. */
  interface Client {
    /** Returns whether the client gets its events or reads here, and is not only on standby. */
    boolean isInUse(long nowNs);

    /** Returns the probe delay that the client has recently reported, or 0. */
    int getDelayUs(long nowNs);
  }

  private record Summary(long timeNs, int clientCount, int medianDelayUs) {}

  private record CpuSample(long timeNs, long cpuTimeNs, int busyPercent) {}

  private static final ThreadLocal<CpuSample> CPU_SAMPLES =
      ThreadLocal.withInitial(
          () -> new CpuSample(System.nanoTime(), THREADS.getCurrentThreadCpuTime(), 0));

  private final Set<Client> clients = ConcurrentHashMap.newKeySet();
  private volatile Summary summary = new Summary(System.nanoTime() - SUMMARY_LIFETIME_NS, 0, 0);

  void addClient(Client client) {
    clients.add(client);
  }

  void removeClient(Client client) {
    clients.remove(client);
  }

  /** Returns the listener's clients, and the utilization of the calling I/O thread. */
  Message.Load measureLoad() {
    long nowNs = System.nanoTime();
    Summary current = summary;
    if (nowNs - current.timeNs() >= SUMMARY_LIFETIME_NS) {
      current = summarizeClients(nowNs);
      summary = current;
    }
    return new Message.Load(
        current.clientCount(), measureBusyPercent(nowNs), current.medianDelayUs());
  }

  private Summary summarizeClients(long nowNs) {
    int[] delaysUs =
        clients.stream()
            .filter(client -> client.isInUse(nowNs))
            .mapToInt(client -> client.getDelayUs(nowNs))
            .sorted()
            .toArray();
    int reportCount = (int) Arrays.stream(delaysUs).filter(delayUs -> delayUs > 0).count();
    int medianDelayUs = reportCount == 0 ? 0 : delaysUs[delaysUs.length - 1 - reportCount / 2];
    return new Summary(nowNs, delaysUs.length, medianDelayUs);
  }

  private static int measureBusyPercent(long nowNs) {
    CpuSample sample = CPU_SAMPLES.get();
    long elapsedNs = nowNs - sample.timeNs();
    if (elapsedNs >= MIN_CPU_INTERVAL_NS) {
      long cpuTimeNs = THREADS.getCurrentThreadCpuTime();
      int busyPercent = (int) Math.min(100, 100 * (cpuTimeNs - sample.cpuTimeNs()) / elapsedNs);
      sample = new CpuSample(nowNs, cpuTimeNs, busyPercent);
      CPU_SAMPLES.set(sample);
    }
    return sample.busyPercent();
  }
}
