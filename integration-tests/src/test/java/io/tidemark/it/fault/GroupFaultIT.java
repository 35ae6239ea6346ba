package io.tidemark.it.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.GroupAdmin;
import io.tidemark.client.GroupConsumer;
import io.tidemark.client.GroupOptions;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.Gateways;
import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.testing.TestPorts;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.GroupStatus;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Row;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Checks what consumer groups achieve while their members and the primary fail. */
@Timeout(900)
class GroupFaultIT {
  private static final long SEED = Long.getLong("group.fault.seed", 1);
  private static final int ROUND_COUNT = Integer.getInteger("group.fault.rounds", 2);
  private static final int ROW_COUNT = 3000;
  private static final int PARALLELISM = 4;
  private static final List<String> PRIMARY_KEYS =
      List.of("tenant_id, id", "id", "serial", "id, serial", "id, tenant_id");

  private enum Fault {
    CRASH,
    STOP,
    SNAPSHOT,
    KEY_DDL,
    FAILOVER
  }

  /** One step of a writer, whose outcome is unknown if it throws. */
  private interface Write {
    void execute(Statement statement, Random random) throws SQLException;
  }

  /** A row of the sink; {@code version} is null once the row is deleted. */
  private record SinkRow(Token token, Long version) {}

  @TempDir private static Path directory;
  private static TestCluster cluster;
  private static Process gateway;
  private static ClientConfig gatewayConfig;

  private final Random random = new Random(SEED);
  private final Map<Long, SinkRow> imageSink = new ConcurrentHashMap<>();
  private final Map<Long, Long> readSink = new ConcurrentHashMap<>();
  private final Set<Operation> handledOperations = ConcurrentHashMap.newKeySet();
  private final Set<Integer> handledVersions = ConcurrentHashMap.newKeySet();
  private final Deque<Member> members = new ArrayDeque<>();
  private final Deque<Process> dispatchers = new ArrayDeque<>();
  private volatile boolean isWriting = true;
  private int keyChangeCount;

  /** A member whose handler catches every exception of its slow part, interrupts included. */
  private final class Member {
    final CountDownLatch blockedHandlers = new CountDownLatch(PARALLELISM);
    volatile boolean isStopping;
    final TidemarkClient client =
        TidemarkClient.connect(random.nextBoolean() ? gatewayConfig : cluster.getClientConfig());
    final GroupConsumer consumer =
        client.joinGroup(
            GroupOptions.of("sink")
                .withParallelism(PARALLELISM)
                .withDrainTimeout(Duration.ofMillis(20)),
            SubscriptionRequest.builder()
                .table("sink.items")
                .from(StartPosition.snapshot())
                .build(),
            this::handleEvent);

    void handleEvent(ChangeEvent event) {
      try {
        if (isStopping && event.operation() != Operation.READ) {
          blockedHandlers.countDown();
          Thread.sleep(TestCluster.TIMEOUT.toMillis());
        }
        Thread.sleep(1);
        handledOperations.add(event.operation());
        if (event.key() != null) {
          applyEvent(event);
        }
      } catch (InterruptedException e) {
        // The group must deliver the event again.
      }
    }

    void applyEvent(ChangeEvent event) throws InterruptedException {
      long id = (event.after() == null ? event.before() : event.after()).getLong("id");
      Row current = client.readRow(event);
      readSink.compute(
          id, (unused, previous) -> current == null ? null : current.getLong("version"));
      var row =
          new SinkRow(
              event.token(), event.after() == null ? null : event.after().getLong("version"));
      imageSink.merge(id, row, (stored, next) -> event.supersedes(stored.token()) ? next : stored);
      if (event.after() != null && event.operation() != Operation.READ) {
        handledVersions.add(event.after().getInt("version"));
      }
    }

    void crash() {
      client.close();
      consumer.close();
    }

    /** Stops while handlers are blocked, if this member receives changes. */
    void stop() throws InterruptedException {
      isStopping = true;
      boolean unused = blockedHandlers.await(1, TimeUnit.SECONDS);
      consumer.close();
      client.close();
    }
  }

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start(1);
    String address = "127.0.0.1:" + TestPorts.reservePort();
    gateway =
        Gateways.createProcessBuilder(cluster, address, directory.resolve("gateway.log")).start();
    gatewayConfig =
        cluster.getClientConfig().withGateways(List.of(new ClientConfig.Gateway(address, false)));
  }

  @AfterAll
  static void stopCluster() throws Exception {
    gateway.destroyForcibly();
    cluster.close();
  }

  @AfterEach
  void stopConsumers() {
    isWriting = false;
    members.forEach(Member::crash);
    dispatchers.forEach(Process::destroyForcibly);
  }

  @Test
  void sinksEqualTheTable() throws Exception {
    cluster.executeSql(
        0,
        "CREATE DATABASE sink",
        "CREATE TABLE sink.items (id INT UNIQUE, tenant_id INT, serial INT NOT NULL UNIQUE, version INT, PRIMARY KEY (id, tenant_id))",
        IntStream.range(0, ROW_COUNT)
            .mapToObj(id -> formatItem(id, 0))
            .collect(Collectors.joining(",", "INSERT sink.items VALUES ", "")));
    // The range of changed ids moves on, so that no later write hides a lost event.
    AtomicInteger writeCount = new AtomicInteger();
    NavigableSet<Integer> acknowledgedVersions = new ConcurrentSkipListSet<>();
    Future<?> writer =
        startWriter(
            (statement, writerRandom) -> {
              int version = writeCount.incrementAndGet();
              int id =
                  version / 2 + writerRandom.nextInt(writerRandom.nextBoolean() ? 20 : ROW_COUNT);
              if (writerRandom.nextInt(3) == 0) {
                statement.execute("DELETE FROM sink.items WHERE id = " + id);
              } else {
                statement.execute("REPLACE sink.items VALUES " + formatItem(id, version));
                acknowledgedVersions.add(version);
              }
            });
    members.add(new Member());
    cluster.waitUntil("the snapshot has started", () -> !imageSink.isEmpty());
    int startVersion = writeCount.get();
    injectFault(Fault.CRASH);
    members.add(new Member());
    for (int round = 0; round < ROUND_COUNT; round++) {
      List<Fault> faults = new ArrayList<>(List.of(Fault.values()));
      faults.addAll(List.of(Fault.STOP, Fault.SNAPSHOT, Fault.KEY_DDL, Fault.KEY_DDL));
      Collections.shuffle(faults, random);
      for (Fault fault : faults) {
        cluster.waitUntil(
            "a member consumes", () -> members.stream().anyMatch(GroupFaultIT::isOwner));
        Thread.sleep(random.nextInt(1000));
        injectFault(fault);
      }
    }
    isWriting = false;
    writer.get();

    cluster.executeSql(0, "INSERT sink.items VALUES " + formatItem(-1, 0));
    waitUntilConsumed("sink");
    Set<String> expected =
        new TreeSet<>(
            cluster.queryRows(cluster.waitForPrimary(0), "SELECT id, version FROM sink.items"));
    assertThat(
            imageSink.entrySet().stream()
                .filter(entry -> entry.getValue().version() != null)
                .map(entry -> entry.getKey() + " " + entry.getValue().version()))
        .hasSameElementsAs(expected);
    assertThat(readSink.entrySet().stream().map(entry -> entry.getKey() + " " + entry.getValue()))
        .hasSameElementsAs(expected);
    // A later snapshot restores the row of a lost event, so equal sinks do not prove this.
    assertThat(acknowledgedVersions.tailSet(startVersion, false))
        .isNotEmpty()
        .filteredOn(version -> !handledVersions.contains(version))
        .as("acknowledged writes without a handled event")
        .isEmpty();
    assertThat(handledOperations)
        .contains(Operation.READ, Operation.CREATE, Operation.DELETE, Operation.DDL);
  }

  @Test
  void exampleDispatchesEveryPaidOrderThatWasNotRefunded() throws Exception {
    Path examples = Launcher.PROJECT_DIRECTORY.resolve("examples");
    cluster.runCommand("sql", Files.readString(examples.resolve("schema.sql"))).assertSuccess();
    Path outputFile = directory.resolve("instructions");
    ProcessBuilder dispatcher =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                Launcher.runCommand("classpath").assertSuccess().stdout().strip(),
                examples
                    .resolve("src/main/java/io/tidemark/examples/WarehouseDispatch.java")
                    .toString(),
                cluster.getClientConfigFile().toString())
            .redirectOutput(ProcessBuilder.Redirect.appendTo(outputFile.toFile()))
            .redirectError(ProcessBuilder.Redirect.DISCARD);
    AtomicInteger orderCount = new AtomicInteger();
    Future<?> writer =
        startWriter(
            (statement, writerRandom) -> {
              int id = orderCount.incrementAndGet();
              statement.execute("INSERT shop.orders VALUES (%d, 'lamp', 20, 'PAID')".formatted(id));
              // Each payment is half of the total, and precedes or follows its order.
              for (int count = 0; count < 3; count++) {
                statement.execute(
                    "INSERT shop.payments VALUES (%d, %d, 10)"
                        .formatted(3 * id + count, id + writerRandom.nextInt(-20, 5)));
              }
              statement.execute(
                  "UPDATE shop.orders SET status = 'REFUNDED' WHERE status = 'PAID' AND id % 2 = 0 AND id = "
                      + (id - writerRandom.nextInt(20)));
            });
    for (Fault fault : List.of(Fault.CRASH, Fault.FAILOVER, Fault.STOP)) {
      dispatchers.add(dispatcher.start());
      long outputBytes = Files.size(outputFile);
      cluster.waitUntil(
          "the example prints instructions", () -> Files.size(outputFile) > outputBytes + 2000);
      if (fault == Fault.FAILOVER) {
        injectFault(fault);
      } else {
        dispatchers.forEach(fault == Fault.CRASH ? Process::destroyForcibly : Process::destroy);
      }
    }
    dispatchers.add(dispatcher.start());
    isWriting = false;
    writer.get();

    NodeStatus primary = cluster.waitForPrimary(0);
    waitUntilConsumed("warehouse-dispatch");
    assertThat(
            cluster.queryRows(
                primary,
                "SELECT DISTINCT status FROM shop.orders WHERE (SELECT SUM(amount) FROM shop.payments WHERE order_id = orders.id) >= total"))
        .containsExactlyInAnyOrder("DISPATCHED", "REFUNDED");
    assertThat(Files.readAllLines(outputFile).stream().filter(line -> line.startsWith("dispatch")))
        .hasSameElementsAs(
            cluster.queryRows(
                primary,
                "SELECT 'dispatch order', id FROM shop.orders WHERE (SELECT SUM(amount) FROM shop.payments WHERE order_id = orders.id) >= total AND status <> 'REFUNDED'"));
  }

  private void injectFault(Fault fault) throws Exception {
    switch (fault) {
      case CRASH, STOP -> {
        Member owner =
            members.stream().filter(GroupFaultIT::isOwner).findFirst().orElse(members.element());
        members.remove(owner);
        if (fault == Fault.CRASH) {
          owner.crash();
        } else {
          owner.stop();
        }
        members.add(new Member());
      }
      case SNAPSHOT ->
          new GroupAdmin(members.element().client, TestCluster.TIMEOUT)
              .resetOffsets("sink", "snapshot", null)
              .get();
      case KEY_DDL ->
          cluster.executeSql(
              0,
              "ALTER TABLE sink.items DROP PRIMARY KEY, ADD PRIMARY KEY (%s), ALGORITHM=COPY"
                  .formatted(PRIMARY_KEYS.get(keyChangeCount++ % PRIMARY_KEYS.size())));
      case FAILOVER -> {
        cluster.killNode(cluster.waitForPrimary(0).id());
        cluster.start();
      }
    }
  }

  private Future<?> startWriter(Write write) {
    Random writerRandom = new Random(random.nextLong());
    var task =
        new FutureTask<Void>(
            () -> {
              while (isWriting) {
                try (Connection connection = cluster.openPrimaryConnection(0);
                    Statement statement = connection.createStatement()) {
                  while (isWriting) {
                    write.execute(statement, writerRandom);
                    Thread.sleep(5);
                  }
                } catch (SQLException e) {
                  Thread.sleep(
                      100); // The primary has failed, or the statement was a deadlock's victim.
                }
              }
              return null;
            });
    new Thread(task, "writer").start();
    return task;
  }

  private static void waitUntilConsumed(String group) throws Exception {
    try (TidemarkClient client = cluster.connectClient()) {
      var admin = new GroupAdmin(client, TestCluster.TIMEOUT);
      cluster.waitUntil(
          "group " + group + " has no backlog",
          () ->
              admin.listGroups(0).join().groups().stream()
                  .anyMatch(status -> status.group().equals(group) && isAtEnd(status)));
    }
  }

  private static boolean isAtEnd(GroupStatus status) {
    return Long.valueOf(0).equals(status.lagTransactions())
        && StartPosition.parse(status.offset()) instanceof StartPosition.AfterToken after
        && after.token().isEndOfPosition();
  }

  private static boolean isOwner(Member member) {
    return !member.consumer.getOwnedShards().isEmpty();
  }

  private static String formatItem(int id, int version) {
    return "(%d, %d, %d, %d)".formatted(id, id % 7, 1_000_000 - id, version);
  }
}
