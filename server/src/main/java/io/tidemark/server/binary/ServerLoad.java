package io.tidemark.server.binary;

import io.tidemark.client.internal.routing.LoadLimit;
import io.tidemark.protocol.wire.Message;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Measures the load that a listener reports to its clients, on demand. Thread-safe. */
final class ServerLoad {
  private static final long SUMMARY_LIFETIME_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MIN_CPU_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** An authenticated connection. Thread-safe. */
  interface Client {
    boolean hasSubscriptions();

    Message.@Nullable ClientReport findRecentReport(long nowNs);

    /** Makes the client use other servers, while this one still answers. */
    void requestMove();
  }

  private record Summary(
      long timeNs, int clientCount, int clientLimit, int slowPercent, int medianDelayUs) {}

  private record CpuSample(long timeNs, long cpuTimeNs, int busyPercent) {}

  private static final ThreadLocal<CpuSample> CPU_SAMPLES =
      ThreadLocal.withInitial(
          () -> new CpuSample(System.nanoTime(), THREADS.getCurrentThreadCpuTime(), 0));

  private final Set<Client> clients = ConcurrentHashMap.newKeySet();
  private volatile Summary summary =
      new Summary(System.nanoTime() - SUMMARY_LIFETIME_NS, 0, 0, 0, 0);
  private final LoadLimit limit = new LoadLimit(System.nanoTime());

  void addClient(Client client) {
    clients.add(client);
  }

  void removeClient(Client client) {
    clients.remove(client);
  }

  /** Returns the connections by whether they are in use. */
  Map<Boolean, List<Client>> partitionClientsByUse() {
    long nowNs = System.nanoTime();
    return clients.stream()
        .collect(
            Collectors.partitioningBy(client -> isInUse(client, client.findRecentReport(nowNs))));
  }

  /** Returns the listener's clients, and the utilization of the calling I/O thread. */
  Message.Load measureLoad() {
    long nowNs = System.nanoTime();
    Summary current = summary;
    if (nowNs - current.timeNs() >= SUMMARY_LIFETIME_NS) {
      current = updateSummary();
    }
    return new Message.Load(
        current.clientCount(),
        current.clientLimit(),
        current.slowPercent(),
        measureBusyPercent(nowNs),
        current.medianDelayUs());
  }

  private synchronized Summary updateSummary() {
    long nowNs = System.nanoTime();
    int clientCount = 0;
    int connectionCount = 0;
    int slowVerdictCount = 0;
    List<Integer> delaysUs = new ArrayList<>();
    for (Client client : clients) {
      Message.ClientReport report = client.findRecentReport(nowNs);
      boolean isInUse = isInUse(client, report);
      clientCount += isInUse ? 1 : 0;
      connectionCount += isInUse || report != null ? 1 : 0;
      if (report != null) {
        slowVerdictCount += report.isSlow() ? 1 : 0;
        if (isInUse) {
          delaysUs.add(report.lastDelayUs());
        }
      }
    }
    Collections.sort(delaysUs);
    summary =
        new Summary(
            nowNs,
            clientCount,
            limit.updateLimit(clientCount, connectionCount, slowVerdictCount, nowNs),
            100 * slowVerdictCount / Math.max(1, connectionCount),
            delaysUs.isEmpty() ? 0 : delaysUs.get((delaysUs.size() - 1) / 2));
    return summary;
  }

  private static boolean isInUse(Client client, Message.@Nullable ClientReport report) {
    return client.hasSubscriptions() || (report != null && report.isInUse());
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
