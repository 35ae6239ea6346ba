package io.tidemark.it.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.it.support.CommandResult;
import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.testing.TestPorts;
import io.tidemark.testkit.load.Tasks;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@code bench}, {@code bench-worker} and {@code verify} against a cluster of two shards. */
class BenchIT {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start(2);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void recordsHistoryThatVerifyAcceptsUntilItIsAltered(@TempDir Path directory) throws Exception {
    Path historyFile = directory.resolve("history.ndjson");
    JsonNode report = runBench("--history", historyFile, "--cold-reads", "shared");
    assertThat(report.at("/cold_read_ms/count")).isEqualTo(report.at("/read_back_ms/count"));

    JsonNode verdict = Launcher.runCommand("verify", historyFile, "--json").parseJson();
    assertThat(verdict.at("/record_counts/reads")).isEqualTo(report.at("/counts/events"));

    List<String> lines = new ArrayList<>(Files.readAllLines(historyFile));
    lines.remove(
        lines.stream().filter(line -> line.contains("\"event\"")).findFirst().orElseThrow());
    CommandResult rejection = Launcher.runCommand("verify", Files.write(historyFile, lines));
    assertThat(rejection.exitStatus()).isEqualTo(1);
    assertThat(rejection.stdout()).contains("VIOLATED", "skips");
  }

  @Test
  void resumesConsumersWithKeysThatItRevokes() throws Exception {
    JsonNode report =
        cluster
            .runCommand(
                "bench",
                "--json",
                "--rate=100",
                "--consumers=3",
                "--resumed-consumers=1",
                "--warmup=2s",
                "--duration=3s",
                "--orders=1000",
                "--cold-reads=random",
                "--cold-read-interval=20")
            .parseJson();

    assertThat(report.get("wrong_count").asLong()).isZero();
    assertThat(report.at("/counts/incomplete_streams").asLong()).isZero();
    assertThat(report.at("/replay_read_back_ms/count").asLong()).isPositive();
    assertThat(report.at("/cold_read_ms/count").asLong())
        .isBetween(1L, report.at("/counts/events").asLong() / 5);
    assertThat(cluster.runCommand("keys", "list").stdout()).doesNotContain("tidemark_bench");
  }

  @Test
  void mergesResultsOfRemoteWorkers() throws Exception {
    String address = "127.0.0.1:" + TestPorts.reserveRange(1);
    Future<List<CommandResult>> workers =
        Tasks.startTask(
            "workers",
            () ->
                Tasks.mapInParallel(
                    List.of("writer", "consumer", "both"),
                    role ->
                        cluster.runCommand(
                            "bench-worker", "--coordinator", address, "--role", role)));

    // Traffic is divided by the read-backs that complete within the duration, and three JVMs that
    // start without a warm-up can take seconds for their first one on a loaded machine.
    JsonNode report = runBenchFor(10, "--listen", address, "--workers", 3, "--watch-shards", 1);

    workers.get().forEach(CommandResult::assertSuccess);
    assertThat(report.at("/clock/max_error_ms").asDouble()).isPositive();
    assertThat(report.at("/details/watched_read_back_ms_by_second")).hasSize(10);
    assertThat(report.at("/details/read_back_ms_by_worker")).hasSize(2);
    assertThat(report.at("/details/event_ms_by_shard")).hasSize(2);
    assertThat(report.at("/details/workers").findValuesAsText("host"))
        .hasSize(3)
        .doesNotContain("");
    assertThat(report.get("bytes_per_read_back").asDouble()).isPositive();
    assertThat(report.get("packets_per_read_back").asDouble()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(strings = {"group", "http"})
  void checksReadBacksOfEachConsumerApi(String consumerApi) throws Exception {
    JsonNode report = runBench("--consumer-api", consumerApi);
    assertThat(report.at("/settings/consumer_api").asText()).isEqualTo(consumerApi);
    assertThat(cluster.runCommand("groups", "list").stdout()).doesNotContain("tidemark_bench");
  }

  @Test
  void checksReadBacksOfKeysOnlyEvents() throws Exception {
    JsonNode report = runBench("--keys-only", "--workload=single-row");
    assertThat(report.at("/settings/keys_only").asBoolean()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--seed=1",
        "--consumer-api=http",
        "--traffic=plain,bulk-transactions,long-alter,old-reads,replay"
      })
  void checksEveryConsumerOfTheMixedWorkload(String option) throws Exception {
    JsonNode report =
        cluster
            .runCommand(
                "bench",
                "--json",
                "--workload=mixed",
                "--shards=1",
                "--rate=100",
                "--consumers=6",
                "--duration=2s",
                "--warmup=0s",
                "--orders=4000",
                option)
            .parseJson();

    assertThat(report.get("wrong_count").asLong()).isZero();
    for (String timer : List.of("read_back", "cold_read", "job_read_back", "replay_read_back")) {
      assertThat(report.at("/" + timer + "_ms/count").asLong()).as(timer).isPositive();
    }
  }

  @Test
  void rejectsInvalidOptions() throws Exception {
    for (String option :
        List.of(
            "--rate=NaN",
            "--shards=3",
            "--duration=0s",
            "--workers=2",
            "--keys-only",
            "--traffic=json")) {
      assertThat(cluster.runCommand("bench", option).exitStatus()).as(option).isEqualTo(2);
    }
  }

  private static JsonNode runBench(Object... options) throws Exception {
    return runBenchFor(2, options);
  }

  private static JsonNode runBenchFor(int durationSeconds, Object... options) throws Exception {
    Stream<Object> common =
        Stream.of(
            "bench",
            "--json",
            "--rate=100",
            "--consumers=3",
            "--duration=" + durationSeconds + "s",
            "--warmup=0s",
            "--orders=1000",
            "--seed=1");
    JsonNode report =
        cluster.runCommand(Stream.concat(common, Stream.of(options)).toArray()).parseJson();
    assertThat(report.get("wrong_count").asLong()).isZero();
    assertThat(report.at("/counts/acknowledged_writes").asLong())
        .isBetween(150L * durationSeconds, 250L * durationSeconds);
    assertThat(report.at("/read_back_ms/count").asLong())
        .isGreaterThan(450L * durationSeconds)
        .isEqualTo(report.at("/counts/events").asLong());
    assertThat(report.at("/counts/compared_copies").asInt()).isEqualTo(6);
    assertThat(report.get("server_cores").asDouble()).isPositive();
    return report;
  }
}
