package io.tidemark.testkit.replay;

import io.tidemark.client.ClientConfig;
import io.tidemark.protocol.StartPosition;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Prints the live consumers' latency beside snapshots and replays on one replica. Short phases
 * alternate within one run, so that the machine's noise affects each kind alike.
 */
public final class InterferenceBenchmark {
  private static final int PHASE_S = 4;

  private record Phase(int consumerCount, StartPosition from) {
    static Phase parse(String text) {
      String[] parts = text.split(":", 2);
      return new Phase(Integer.parseInt(parts[0]), StartPosition.parse(parts[1]));
    }
  }

  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final ArchiveCluster cluster;
  private final ClientConfig.Node replica;
  private final long eventCount;

  private InterferenceBenchmark(ArchiveCluster cluster, long eventCount) throws Exception {
    this.cluster = cluster;
    this.replica = cluster.waitForReplicas();
    this.eventCount = eventCount;
  }

  /**
   * Arguments: those of {@link ArchiveCluster}, the archive's event count, the number of rounds,
   * and the consumers of each phase, such as {@code 0:latest}, {@code 4:snapshot} or {@code
   * 1:earliest}.
   */
  public static void main(String[] arguments) throws Exception {
    var benchmark =
        new InterferenceBenchmark(new ArchiveCluster(arguments), Long.parseLong(arguments[2]));
    try {
      benchmark.runRounds(
          Integer.parseInt(arguments[3]),
          List.of(arguments).subList(4, arguments.length).stream().map(Phase::parse).toList());
    } finally {
      benchmark.executor.shutdownNow();
    }
  }

  private void runRounds(int roundCount, List<Phase> phases) throws Exception {
    int phaseCount = roundCount * phases.size();
    long[] rowCounts = new long[phases.size()];
    try (var load = new LiveLoad(cluster, phaseCount * PHASE_S)) {
      for (int index = 0; index < phases.size(); index++) {
        runPhase(phases.get(index), load.getStartTime().minusSeconds(2L * (phases.size() - index)));
      }
      LiveLoad.sleepUntil(load.getStartTime());
      for (int index = 0; index < phaseCount; index++) {
        Instant endTime = load.getStartTime().plusSeconds((index + 1L) * PHASE_S);
        rowCounts[index % phases.size()] += runPhase(phases.get(index % phases.size()), endTime);
      }
      for (int index = 0; index < phases.size(); index++) {
        int phaseIndex = index;
        System.out.printf(
            "%d from=%s: %d events/s, %s%n",
            phases.get(index).consumerCount(),
            phases.get(index).from(),
            rowCounts[index] / roundCount / PHASE_S,
            load.formatLatency(second -> second / PHASE_S % phases.size() == phaseIndex));
      }
    }
  }

  /** Returns the number of events that the consumers of {@code phase} received together. */
  private long runPhase(Phase phase, Instant endTime) throws Exception {
    long passCount =
        phase.from().equals(StartPosition.snapshot())
            ? Math.min(eventCount, OrderArchive.MAX_ROW_COUNT)
            : eventCount;
    Callable<Long> consumer =
        () -> {
          long rowCount = 0;
          while (Instant.now().isBefore(endTime)) {
            rowCount += cluster.consumeRows(replica, phase.from(), passCount, endTime);
          }
          return rowCount;
        };
    long rowCount = 0;
    for (Future<Long> result :
        executor.invokeAll(Collections.nCopies(phase.consumerCount(), consumer))) {
      rowCount += result.get();
    }
    LiveLoad.sleepUntil(endTime);
    return rowCount;
  }
}
