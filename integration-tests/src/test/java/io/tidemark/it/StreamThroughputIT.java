package io.tidemark.it;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.HttpEventStream;
import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.json.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/**
 * Replays and snapshots a million rows through each interface, alone and beside live traffic. It
 * checks that no row is missing, and prints the rates and the live consumers' latency.
 */
@Tag("long")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class StreamThroughputIT {
  private static final int ROW_COUNT = 1_000_000;
  private static final int WRITER_COUNT = 50;
  private static final int ROWS_PER_CALL = 2500;
  private static final List<StartPosition> STARTS =
      List.of(StartPosition.earliest(), StartPosition.snapshot());
  // The table no longer changes, so a subscription from latest is the idle phase.
  private static final List<StartPosition> PHASE_STARTS =
      List.of(StartPosition.latest(), StartPosition.earliest(), StartPosition.snapshot());
  private static final int WARMUP_S = 20;
  private static final int PHASE_S = 5;
  private static final int PHASE_COUNT = 24;
  private static final ExecutorService EXECUTOR = Executors.newFixedThreadPool(WRITER_COUNT);
  private static TestCluster cluster;

  private interface RowConsumer {
    void consumeAllRows(StartPosition from) throws Exception;
  }

  /** Commits the rows in transactions of two. */
  @BeforeAll
  static void loadRows() throws Exception {
    cluster =
        TestCluster.builder()
            .nodeJavaOptions("-Xmx2g", "-XX:TieredStopAtLevel=4", "-XX:ActiveProcessorCount=8")
            .mysqlOption("innodb_buffer_pool_size", "1G")
            .start();
    cluster.executeSql(
        0,
        "CREATE DATABASE archive",
        "CREATE TABLE archive.orders (id INT PRIMARY KEY, customer_id BIGINT, total DECIMAL(12,2),"
            + " status VARCHAR(16) DEFAULT 'PAID', created_at DATETIME(3) DEFAULT NOW(3), note VARCHAR(100))",
        "CREATE PROCEDURE archive.insert_orders(n INT, end_id INT) WHILE n < end_id DO"
            + " INSERT INTO archive.orders (id, customer_id, total, note)"
            + " VALUES (n, n * 7, n / 100, SHA2(n, 256)), (n + 1, n * 9, n / 10, SHA2(-n, 256));"
            + " SET n = n + 2; END WHILE");
    List<Callable<Void>> writers = new ArrayList<>();
    for (int firstId = 0; firstId < ROW_COUNT; firstId += ROWS_PER_CALL) {
      String sql = "CALL archive.insert_orders(%d, %d)".formatted(firstId, firstId + ROWS_PER_CALL);
      writers.add(
          () -> {
            cluster.executeSql(0, sql);
            return null;
          });
    }
    for (Future<Void> writer : EXECUTOR.invokeAll(writers)) {
      writer.get();
    }
  }

  @AfterAll
  static void stopCluster() throws Exception {
    EXECUTOR.shutdownNow();
    cluster.close();
  }

  @Test
  @Order(1)
  void deliversAllRowsThroughEachInterface() throws Exception {
    for (StartPosition from : STARTS) {
      printRates("java", from, StreamThroughputIT::consumeWithClient);
      printRates("http", from, StreamThroughputIT::consumeWithHttp);
      printRates("tail", from, StreamThroughputIT::consumeWithCommand);
    }
  }

  /**
   * Alternates short phases within one run, so that the machine's noise affects each kind alike.
   */
  @Test
  @Order(2)
  void keepsLiveTrafficCorrectBesideReplaysAndSnapshots(@TempDir Path directory) throws Exception {
    Path reportFile = directory.resolve("report.json");
    Path logFile = directory.resolve("bench.log");
    Process bench =
        Launcher.createProcessBuilder(
                "bench",
                "--workload=single-row",
                "--consumers=100",
                "--orders=20000",
                "--key-skew=0",
                "--warmup=" + WARMUP_S + "s",
                "--duration=" + PHASE_COUNT * PHASE_S + "s",
                "--json",
                "--client-config=" + cluster.getClientConfigFile())
            .redirectOutput(reportFile.toFile())
            .redirectError(logFile.toFile())
            .start();
    try {
      cluster.waitUntil(
          "the load runs", () -> Files.readString(logFile).contains("Starting the load"));
      Instant phaseEnd = Instant.now().plusSeconds(WARMUP_S);
      for (int phase = 0; phase < PHASE_COUNT; phase++) {
        phaseEnd = phaseEnd.plusSeconds(PHASE_S);
        while (Instant.now().isBefore(phaseEnd)) {
          consumeUntil(PHASE_STARTS.get(phase % PHASE_STARTS.size()), phaseEnd);
        }
      }
      assertThat(bench.waitFor()).as(Files.readString(logFile)).isZero();
    } finally {
      bench.destroy();
    }
    JsonNode seconds =
        Json.MAPPER.readTree(reportFile.toFile()).at("/details/read_back_ms_by_second");
    PHASE_STARTS.forEach(from -> printLatency(seconds, from));
  }

  /** Prints the quartiles of the per-second p99, without each phase's first and last second. */
  private static void printLatency(JsonNode seconds, StartPosition from) {
    double[] values =
        IntStream.range(0, seconds.size())
            .filter(second -> PHASE_STARTS.get(second / PHASE_S % PHASE_STARTS.size()).equals(from))
            .filter(second -> second % PHASE_S > 0 && second % PHASE_S < PHASE_S - 1)
            .mapToDouble(second -> seconds.get(second).get("p99").asDouble())
            .sorted()
            .toArray();
    System.out.printf(
        "result: live p99 quartiles %.1f, %.1f, %.1f ms beside from=%s%n",
        values[values.length / 4], values[values.length / 2], values[3 * values.length / 4], from);
  }

  private static void printRates(String name, StartPosition from, RowConsumer consumer)
      throws Exception {
    List<Long> rates = new ArrayList<>();
    while (rates.size() < 4) {
      long startNs = System.nanoTime();
      consumer.consumeAllRows(from);
      rates.add(computeRowsPerSecond(startNs));
    }
    System.out.printf("result: %s from=%s %s rows/s%n", name, from, rates);
  }

  private static long computeRowsPerSecond(long startNs) {
    return ROW_COUNT * 1_000_000_000L / (System.nanoTime() - startNs);
  }

  private static void consumeWithClient(StartPosition from) throws InterruptedException {
    assertThat(consumeUntil(from, Instant.now().plus(TestCluster.TIMEOUT)).nextClearBit(0))
        .isEqualTo(ROW_COUNT);
  }

  private static BitSet consumeUntil(StartPosition from, Instant deadline)
      throws InterruptedException {
    BitSet receivedIds = new BitSet();
    try (TidemarkClient client = cluster.connectClient();
        Subscription subscription =
            client.subscribe(
                SubscriptionRequest.builder().table("archive.orders").from(from).build())) {
      for (int rowCount = 0; rowCount < ROW_COUNT && Instant.now().isBefore(deadline); ) {
        for (ChangeEvent event : subscription.poll(Duration.ofMillis(50))) {
          if (event.after() != null) {
            receivedIds.set(event.after().getInt(0));
            rowCount++;
          }
        }
      }
    }
    return receivedIds;
  }

  private static void consumeWithHttp(StartPosition from) throws Exception {
    String replicaId = cluster.getReplicas(0).get(0).id();
    try (var stream =
        HttpEventStream.open(cluster, replicaId, "table=archive.orders&from=" + from)) {
      for (int rowCount = 0; rowCount < ROW_COUNT; ) {
        if (stream.readLine().contains("\"key\":{")) {
          rowCount++;
        }
      }
    }
  }

  private static void consumeWithCommand(StartPosition from) throws Exception {
    Process process =
        Launcher.createProcessBuilder(
                "tail",
                "--table=archive.orders",
                "--from=" + from,
                "--limit=" + ROW_COUNT,
                "--client-config=" + cluster.getClientConfigFile())
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    assertThat(process.waitFor()).isZero();
  }
}
