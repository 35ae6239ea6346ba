package io.tidemark.testkit.replay;

import io.tidemark.client.ClientConfig;
import io.tidemark.protocol.StartPosition;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Prints the rate of one consumer in consecutive passes over an {@link OrderArchive}. */
public final class CatchUpBenchmark {
  private static final int PASS_COUNT = 3;

  private final ArchiveCluster cluster;
  private final ClientConfig.Node replica;

  private CatchUpBenchmark(ArchiveCluster cluster) throws IOException, InterruptedException {
    this.cluster = cluster;
    this.replica = cluster.waitForReplicas();
  }

  /**
   * Arguments: those of {@link ArchiveCluster}, the events per pass, and cases such as {@code
   * java:earliest}, {@code http:snapshot} or {@code tail:earliest}. {@code process:earliest} starts
   * a {@link FreshConsumer} for each pass, and {@code traffic:30s} only runs live traffic.
   */
  public static void main(String[] arguments) throws Exception {
    var benchmark = new CatchUpBenchmark(new ArchiveCluster(arguments));
    for (String name : List.of(arguments).subList(3, arguments.length)) {
      String[] parts = name.split(":", 2);
      if (parts[0].equals("traffic")) {
        runProcess(
            benchmark
                .cluster
                .createCommand(
                    "bench",
                    "--workload=single-row",
                    "--consumers=6",
                    "--key-skew=0",
                    "--duration=" + parts[1])
                .redirectOutput(ProcessBuilder.Redirect.DISCARD));
        continue;
      }
      StartPosition from = StartPosition.parse(parts[1]);
      long eventCount = Long.parseLong(arguments[2]);
      if (from.equals(StartPosition.snapshot())) {
        eventCount = Math.min(eventCount, OrderArchive.MAX_ROW_COUNT);
      }
      List<Long> rates = new ArrayList<>();
      while (rates.size() < PASS_COUNT) {
        long startNs = System.nanoTime();
        benchmark.consumeEvents(parts[0], from, eventCount);
        rates.add(eventCount * 1_000_000_000L / (System.nanoTime() - startNs));
      }
      System.out.printf("%s: %s events/s%n", name, rates);
    }
  }

  private void consumeEvents(String consumer, StartPosition from, long eventCount)
      throws IOException, InterruptedException {
    switch (consumer) {
      case "java" -> cluster.consumeRows(replica, from, eventCount, Instant.MAX);
      case "process" -> runProcess(cluster.createFreshConsumer(from, eventCount).inheritIO());
      case "http" -> consumeWithHttp(from, eventCount);
      case "tail" -> consumeWithTail(from, eventCount);
      default -> throw new IllegalArgumentException("unknown consumer '" + consumer + "'");
    }
  }

  /** Counts lines without parsing them, so the few heartbeats count as events. */
  private void consumeWithHttp(StartPosition from, long eventCount) throws IOException {
    String path = "/v1/events?shard=0&table=%s&from=%s".formatted(OrderArchive.TABLE, from);
    byte[] buffer = new byte[1 << 16];
    try (InputStream response = cluster.openHttpResponse(replica, path)) {
      for (long lineCount = 0; lineCount < eventCount; ) {
        int byteCount = response.read(buffer);
        if (byteCount < 0) {
          throw new EOFException("the response ended after " + lineCount + " lines");
        }
        for (int index = 0; index < byteCount; index++) {
          lineCount += buffer[index] == '\n' ? 1 : 0;
        }
      }
    }
  }

  private void consumeWithTail(StartPosition from, long eventCount)
      throws IOException, InterruptedException {
    runProcess(
        cluster
            .createCommand(
                "tail", "--table=" + OrderArchive.TABLE, "--from=" + from, "--limit=" + eventCount)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD));
  }

  private static void runProcess(ProcessBuilder process) throws IOException, InterruptedException {
    int exitStatus = process.redirectError(ProcessBuilder.Redirect.INHERIT).start().waitFor();
    if (exitStatus != 0) {
      throw new IOException(process.command() + " ended with exit status " + exitStatus);
    }
  }
}
