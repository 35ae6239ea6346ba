package io.tidemark.testkit.replay;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.protocol.json.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** A {@code bench} process with the target's write rate and consumer count. Not thread-safe. */
final class LiveLoad implements AutoCloseable {
  private static final int START_DELAY_MS = 500;
  private static final int WARMUP_S = 15;

  private final Path reportFile = Files.createTempFile("tidemark-bench", ".json");
  private final Process process;
  private final BufferedReader progress;
  private final Instant startTime;

  /** Returns when the warm-up starts. */
  LiveLoad(ArchiveCluster cluster, int durationS) throws IOException {
    // With uniform keys, the lock queue of the busiest row does not hide other delays.
    process =
        cluster
            .createCommand(
                "bench",
                "--workload=single-row",
                "--consumers=" + System.getenv().getOrDefault("CONSUMER_COUNT", "300"),
                "--orders=20000",
                "--key-skew=0",
                "--warmup=" + WARMUP_S + "s",
                "--duration=" + durationS + "s",
                "--json")
            .redirectOutput(reportFile.toFile())
            .start();
    progress = process.errorReader();
    if (progress
        .lines()
        .peek(System.err::println)
        .noneMatch(line -> line.contains("Starting the load"))) {
      throw new IOException("bench ended before it started the load");
    }
    startTime = Instant.now().plusMillis(START_DELAY_MS).plusSeconds(WARMUP_S);
  }

  /** Returns the end of the warm-up. */
  Instant getStartTime() {
    return startTime;
  }

  /** Waits for the end, and formats the quartiles of the p99 of the selected seconds. */
  String formatLatency(IntPredicate secondFilter) throws IOException, InterruptedException {
    progress.transferTo(Writer.nullWriter());
    if (process.waitFor() != 0) {
      throw new IOException("bench failed: " + Files.readString(reportFile));
    }
    JsonNode seconds =
        Json.MAPPER.readTree(reportFile.toFile()).at("/details/read_back_ms_by_second");
    double[] values =
        IntStream.range(0, seconds.size())
            .filter(secondFilter)
            .mapToDouble(second -> seconds.get(second).get("p99").asDouble())
            .sorted()
            .toArray();
    return "live p99 %.1f ms (quartiles %.1f to %.1f, worst %.1f, of %d seconds)"
        .formatted(
            values[values.length / 2],
            values[values.length / 4],
            values[3 * values.length / 4],
            values[values.length - 1],
            values.length);
  }

  @Override
  public void close() throws IOException {
    process.destroy();
    Files.delete(reportFile);
  }

  static void sleepUntil(Instant time) throws InterruptedException {
    Thread.sleep(Math.max(0, Duration.between(Instant.now(), time).toMillis()));
  }
}
