package io.tidemark.it.selection;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.EventLoops;
import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.Gateways;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.ChildProcesses;
import io.tidemark.mysql.testing.TestPorts;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TableSelection;
import io.tidemark.protocol.Token;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Counts the bytes and the servers' CPU time of consumers with and without selections, and times
 * replays and snapshots. Run it with {@code -Dit.test=SelectionBenchmark}. The properties {@code
 * rate}, {@code seconds}, {@code rounds}, {@code tenantsOnly} and {@code gateway} change the load.
 * Each consumer has a client of its own, and reads each row back if {@code readBack} is true.
 */
class SelectionBenchmark {
  private static final int TENANT_COUNT = 1000;
  private static final int RATE = Integer.getInteger("rate", 500);
  private static final int SECONDS = Integer.getInteger("seconds", 10);
  private static final int ROUND_COUNT = Integer.getInteger("rounds", 3);
  private static final boolean READS_BACK = Boolean.getBoolean("readBack");
  private static final TableSelection ORDERS = TableSelection.of("shop.orders");
  private static final List<String> COLUMNS =
      List.of("id", "tenant", "status", "c1", "c2", "c3", "c4", "c5", "note");

  private final Random random = new Random(1);
  private final LongAdder receivedBytes = new LongAdder();
  private final LongAdder eventCount = new LongAdder();
  private final LongAdder rowBytes = new LongAdder();
  private final List<ProcessHandle> servers = new ArrayList<>();
  private TestCluster cluster;
  private ClientConfig config;
  private int nextId;

  @Test
  void measureConsumers(@TempDir Path certificateDirectory) throws Exception {
    Process gateway = null;
    try (TestCluster started =
        TestCluster.builder().setting("role.slow_primary_timeout", "0s").start()) {
      cluster = started;
      config = cluster.getClientConfig();
      cluster.executeSql(
          0,
          "CREATE DATABASE shop",
          "CREATE TABLE shop.orders (id INT PRIMARY KEY, tenant INT, status VARCHAR(9) DEFAULT 'NEW', c1 INT DEFAULT 1,"
              + " c2 INT DEFAULT 2, c3 INT DEFAULT 3, c4 INT DEFAULT 4, c5 INT DEFAULT 5, note VARCHAR(300))",
          "CREATE TABLE shop.other LIKE shop.orders");
      if (Boolean.getBoolean("gateway")) {
        Gateways.issueCertificate(cluster, certificateDirectory);
        var address = new ClientConfig.Gateway("127.0.0.1:" + TestPorts.reservePort(), true);
        gateway =
            ChildProcesses.start(
                Gateways.createProcessBuilder(
                    cluster,
                    address.address(),
                    cluster.getLogFile("s0-a").resolveSibling("gateway"),
                    "--http-port=" + TestPorts.reservePort(),
                    "--certificates=" + certificateDirectory));
        config = config.withGateways(List.of(address));
        servers.add(gateway.toHandle());
        assertThat(Gateways.isAuthenticated(config)).isTrue();
      } else {
        for (var replica : cluster.getReplicas(0)) {
          servers.add(ProcessHandle.of(replica.pid()).orElseThrow());
        }
      }
      for (int round = 0; round < ROUND_COUNT; round++) {

        measureLive("100 unfiltered", 100, 100, index -> ORDERS);
        measureLive("1000 tenants", TENANT_COUNT, 1, index -> ORDERS.where("tenant", index));
      }
      if (!Boolean.getBoolean("tenantsOnly")) {
        measureLive("no consumers", 0, 0, index -> ORDERS);
        measureLive("100 projections", 100, 100, index -> ORDERS.columns(selectColumns(index + 1)));
        measureCatchUp();
      }
    } finally {
      if (gateway != null) {
        gateway.destroyForcibly();
      }
    }
  }

  private void measureLive(
      String name, int consumerCount, int copyCount, IntFunction<TableSelection> selections)
      throws Exception {
    List<TidemarkClient> clients = new ArrayList<>();
    try (var eventLoops = new EventLoops(2, this::allocateFrame)) {
      List<CompletableFuture<Void>> starts = new ArrayList<>();
      for (int index = 0; index < consumerCount; index++) {
        clients.add(
            TidemarkClient.connect(config, ClientOptions.DEFAULTS.withEventLoops(eventLoops)));
        Subscription subscription =
            clients
                .get(index)
                .subscribe(SubscriptionRequest.builder().select(selections.apply(index)).build());
        TidemarkClient client = clients.get(index);
        subscription.setReadableListener(() -> countEvents(client, subscription));
        starts.add(subscription.whenStarted());
        if (index % 50 == 49) {
          starts.forEach(CompletableFuture::join);
        }
      }
      writeRows("orders", 4, copyCount);
      receivedBytes.reset();
      long startNs = System.nanoTime();
      Duration idleStartTime = getIoThreadTime();
      writeRows("other", 4, 0);
      double idleCores =
          (double) getIoThreadTime().minus(idleStartTime).toNanos() / (System.nanoTime() - startNs);
      double idleBytesPerNs = (double) receivedBytes.sumThenReset() / (System.nanoTime() - startNs);
      rowBytes.reset();
      Duration startCpuTime = getServerCpuTime();
      Duration startIoTime = getIoThreadTime();
      startNs = System.nanoTime();
      writeRows("orders", SECONDS, copyCount);
      long durationNs = System.nanoTime() - startNs;
      System.out.printf(
          "RESULT %s: %.0f tx/s, %.3f server cores, %.3f of them on I/O threads (%.3f without events), %d bytes received, %d row bytes, %.0f bytes of as long a period of writes to another table%n",
          name,
          1e9 * RATE * SECONDS / durationNs,
          (double) getServerCpuTime().minus(startCpuTime).toNanos() / durationNs,
          (double) getIoThreadTime().minus(startIoTime).toNanos() / durationNs,
          idleCores,
          receivedBytes.sum(),
          rowBytes.sum(),
          idleBytesPerNs * durationNs);
      clients.forEach(TidemarkClient::close);
    }
  }

  private void measureCatchUp() throws Exception {
    try (TidemarkClient client = TidemarkClient.connect(config)) {
      Token start = cluster.getCommitToken(client, 0);
      try (Connection connection = cluster.openPrimaryConnection(0);
          Statement statement = connection.createStatement()) {
        for (int count = 0; count < 2000; count++) {
          statement.execute(formatInsert("orders", 200));
        }
      }
      Token end = cluster.getCommitToken(client, 0);
      for (int round = 0; round < ROUND_COUNT; round++) {
        for (StartPosition from : List.of(StartPosition.after(start), StartPosition.snapshot())) {
          for (TableSelection table :
              List.of(ORDERS, ORDERS.where("tenant", 7), ORDERS.columns("status"))) {
            timeCatchUp(client, table, from, end);
          }
        }
      }
    }
  }

  private void timeCatchUp(
      TidemarkClient client, TableSelection table, StartPosition from, Token end)
      throws InterruptedException {
    long startNs = System.nanoTime();
    long count = 0;
    try (Subscription subscription =
        client.subscribe(SubscriptionRequest.builder().select(table).from(from).build())) {
      EventBatch batch;
      do {
        batch = subscription.pollBatch(TestCluster.TIMEOUT);
        count += batch.events().size();
      } while (batch.snapshot() != null || end.isAfter(batch.resumeToken()));
    }
    System.out.printf(
        "RESULT %s of %s: %d events in %d ms%n",
        from.getLogToken() == null ? "snapshot" : "replay",
        table,
        count,
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs));
  }

  /** Commits one row per transaction, and waits until each has arrived {@code copyCount} times. */
  private void writeRows(String table, int seconds, int copyCount) throws Exception {
    eventCount.reset();
    int writerCount = 10;
    long startNs = System.nanoTime();
    List<CompletableFuture<Void>> writers = new ArrayList<>();
    for (int writer = 0; writer < writerCount; writer++) {
      int firstIndex = writer;
      Runnable task =
          () -> {
            try (Connection connection = cluster.openPrimaryConnection(0);
                Statement statement = connection.createStatement()) {
              for (int index = firstIndex; index < RATE * seconds; index += writerCount) {
                LockSupport.parkNanos(startNs + 1_000_000_000L * index / RATE - System.nanoTime());
                statement.execute(formatInsert(table, 1));
              }
            } catch (Exception e) {
              throw new IllegalStateException("a writer failed", e);
            }
          };
      writers.add(CompletableFuture.runAsync(task, runnable -> new Thread(runnable).start()));
    }
    writers.forEach(CompletableFuture::join);
    long expectedCount = (long) copyCount * RATE * seconds;
    cluster.waitUntil("all events have arrived", () -> eventCount.sum() >= expectedCount);
    assertThat(eventCount.sum()).isEqualTo(expectedCount);
  }

  private synchronized String formatInsert(String table, int rowCount) {
    List<String> rows = new ArrayList<>();
    byte[] note = new byte[125];
    while (rows.size() < rowCount) {
      random.nextBytes(note);
      // The cube gives the busiest tenant a tenth of the rows.
      int tenant = (int) (TENANT_COUNT * Math.pow(random.nextDouble(), 3));
      rows.add("(%d, %d, '%s')".formatted(nextId++, tenant, HexFormat.of().formatHex(note)));
    }
    return "INSERT shop." + table + " (id, tenant, note) VALUES " + String.join(",", rows);
  }

  private void countEvents(TidemarkClient client, Subscription subscription) {
    for (EventBatch batch; (batch = subscription.pollBatch()) != null; ) {
      for (ChangeEvent event : batch.events()) {
        rowBytes.add(event.after().getLength());
        if (READS_BACK) {
          var unused =
              client
                  .readAsync(
                      event.token(), event.table(), List.of(event.key()), TestCluster.TIMEOUT)
                  .thenAccept(
                      result ->
                          eventCount.add(
                              event.key().equals(result.getFirstRow().getKey()) ? 1 : 0));
        } else {
          eventCount.increment();
        }
      }
    }
  }

  private byte[] allocateFrame(int length) {
    receivedBytes.add(length);
    return new byte[length];
  }

  private Duration getServerCpuTime() {
    return servers.stream()
        .map(server -> server.info().totalCpuDuration().orElseThrow())
        .reduce(Duration.ZERO, Duration::plus);
  }

  /** Returns the CPU time of the threads that serve subscribers, which excludes the JIT's. */
  private Duration getIoThreadTime() throws IOException {
    long totalNs = 0;
    for (ProcessHandle server : servers) {
      try (var threads = Files.newDirectoryStream(Path.of("/proc/" + server.pid() + "/task"))) {
        for (Path thread : threads) {
          try {
            if (Files.readString(thread.resolve("comm")).startsWith("tidemark-binary")) {
              totalNs +=
                  Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ", -1)[0]);
            }
          } catch (NoSuchFileException expected) {
            // The thread has ended, which an I/O thread never does.
          }
        }
      }
    }
    return Duration.ofNanos(totalNs);
  }

  private static String[] selectColumns(int mask) {
    return IntStream.range(0, COLUMNS.size())
        .filter(index -> (mask >> index & 1) != 0)
        .mapToObj(COLUMNS::get)
        .toArray(String[]::new);
  }
}
