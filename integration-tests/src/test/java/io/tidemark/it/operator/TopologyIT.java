package io.tidemark.it.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.GroupAdmin;
import io.tidemark.client.JdbcClient;
import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.BundleCluster;
import io.tidemark.it.support.CommandResult;
import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.TestCluster;
import io.tidemark.kafka.TidemarkSourceConnector;
import io.tidemark.mysql.control.ChildProcesses;
import io.tidemark.mysql.testing.TestPorts;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.GroupStatus;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.RetryableException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.config.Ports;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;
import org.apache.kafka.connect.source.SourceConnectorContext;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;

/**
 * A cluster gains a shard and loses all of its first machines. No node gets a new file, and the
 * writer, the gateway, the consumers, HAProxy and Prometheus keep running with the first {@code
 * client.json}. Each test continues from the previous one.
 */
@Tag("external-tools")
@Timeout(900)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class TopologyIT {
  private static final Set<Long> ORDER_IDS = new HashSet<>();

  private static BundleCluster cluster;
  private static Path firstClientFile;
  private static Path twoShardClientFile;
  private static Process gateway;
  private static JdbcClient writer;
  private static TopologyConsumers consumers;
  private static TopologyTools tools;
  private static Token firstShardToken;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = new BundleCluster(2);
    cluster.startNodes("s0-a", "s0-b", "s0-c");
    cluster.waitUntilHealthy();
    firstClientFile = cluster.copyClientConfigFile();
    String address = "127.0.0.1:" + TestPorts.reservePort();
    gateway =
        ChildProcesses.start(
            Launcher.createProcessBuilder(
                    "gateway", "--client-config=" + firstClientFile, "--listen=" + address)
                .redirectErrorStream(true)
                .redirectOutput(cluster.getLogFile(Path.of("gateway")).toFile()));
    ClientConfig config = ClientConfig.load(firstClientFile);
    writer = JdbcClient.connect(config);
    createTable(0);
    consumers = new TopologyConsumers(config, new ClientConfig.Gateway(address, false));
    cluster.waitUntil(
        "the member consumes", () -> consumers.getMember().getOwnedShards().size() == 1);
    tools = new TopologyTools(cluster, firstClientFile);
    tools.startTools();
    firstShardToken = insertOrder(0);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    try (var unusedCluster = cluster;
        var unusedTools = tools;
        var unusedWriter = writer;
        var unusedConsumers = consumers) {
      gateway.destroyForcibly();
    }
  }

  @Test
  @Order(1)
  void importsTheFileWithItsZonesAndWithoutSecrets() throws Exception {
    CommandResult result = cluster.runCommand("topology", "--json").assertSuccess();
    ClientConfig config = ClientConfig.load(firstClientFile);

    assertThat(result.parseJson().path("version").asLong()).isEqualTo(1);
    assertThat(result.parseJson().findValuesAsText("zone")).containsExactly("a", "b", "c");
    assertThat(result.stdout())
        .doesNotContain(config.apiKey(), config.adminKey(), config.mysql().password());
    assertThat(cluster.runCommand("topology").assertSuccess().stdout()).startsWith("Version 1 ");
    assertThat(cluster.runCommand("status", "--json").parseJson().findValuesAsText("zone"))
        .containsExactly("a", "b", "c");
  }

  @Test
  @Order(2)
  void refusedChangesChangeNothing() throws Exception {
    String files = Files.readString(cluster.getDirectory().getConfigFile());
    JsonNode topology = fetchTopology();
    AdminClient client = cluster.createAdminClient();
    String leaderId = client.getPrimary(0).id();

    assertThat(addShard("127.0.0.4@a", "127.0.0.5@b", "127.0.0.6@A").stderr())
        .contains("s1-a and s1-c are both in zone 'a'");
    assertThat(addShard("127.0.0.4", "127.0.0.5", "127.0.0.6").stderr()).contains("HOST@ZONE");
    assertThat(cluster.runCommand("replace-node", "--node-id=s0-a", "--host=127.0.0.9@b").stderr())
        .contains("s0-a and s0-b are both in zone 'b'");
    ObjectNode outdated = topology.<ObjectNode>deepCopy().put("version", 0);
    assertThatThrownBy(() -> client.sendAdminRequest(leaderId, "/v1/admin/topology", outdated))
        .hasFieldOrPropertyWithValue("code", ErrorCode.VERSION_CONFLICT);
    ObjectNode moved = topology.deepCopy();
    moved.withObject("/shards/0/nodes/1").put("generation", 2);
    assertThatThrownBy(() -> client.sendAdminRequest(leaderId, "/v1/admin/topology", moved))
        .hasMessageContaining("use replace-node");
    moved.withObject("/shards/0/nodes/1").put("zonee", "d");
    assertThatThrownBy(() -> client.sendAdminRequest(leaderId, "/v1/admin/topology", moved))
        .hasMessage("body.shards[0].nodes[1].zonee: unknown field");

    assertThat(fetchTopology()).isEqualTo(topology);
    assertThat(cluster.getDirectory().getConfigFile()).hasContent(files);
    assertThat(client.getPrimary(0).id()).isEqualTo(leaderId);
  }

  @Test
  @Order(3)
  void runningClientsDiscoverAnAddedShard() throws Exception {
    addShard("127.0.0.4@a", "127.0.0.5@b", "127.0.0.6@c").assertSuccess();
    assertThat(fetchTopology().at("/shards/1/state").asText()).isEqualTo("pending");
    try (TidemarkClient client = TidemarkClient.connect(firstClientFile)) {
      assertThat(client.discoverShards().get()).isEqualTo(1);
      assertThatThrownBy(() -> client.readRow(Token.endOf(1, 1, 0), "shop.orders", Key.of(1)))
          .isInstanceOf(RetryableException.class);
    }

    var connector = new TidemarkSourceConnector();
    Semaphore reconfigurations = startConnector(connector);
    try (BufferedReader stream = openEventStream()) {
      cluster.startNodes("s1-a", "s1-b", "s1-c");
      cluster.waitUntilHealthy();
      twoShardClientFile = cluster.copyClientConfigFile();
      createTable(1);
      insertOrder(1);

      waitUntilConsumed();
      assertThat(stream.lines().filter(line -> line.contains("\"op\":\"c\"")).findFirst())
          .hasValueSatisfying(line -> assertThat(line).contains("\"shard\":1"));
      reconfigurations.acquire();
      assertThat(connector.taskConfigs(4))
          .extracting(task -> task.get("tidemark.task.shards"))
          .containsExactly("0", "1");
    } finally {
      connector.stop();
    }
    cluster.waitUntil("HAProxy reaches shard 1", () -> tools.canWriteThroughProxy(1));
    cluster.waitUntil("Prometheus scrapes shard 1", () -> tools.isScraped("s1-c", "127.0.0.6"));
    assertThat(fetchTopology().at("/shards/1/state").asText()).isEqualTo("active");
  }

  @Test
  @Order(4)
  void clientsThatStartWithTheFirstFileIncludeTheAddedShard() throws Exception {
    long earlierId = ORDER_IDS.size();
    try (TidemarkClient resumedClient = TidemarkClient.connect(firstClientFile);
        TidemarkClient newClient = TidemarkClient.connect(firstClientFile);
        TidemarkClient adminClient = TidemarkClient.connect(firstClientFile);
        TidemarkClient reader = TidemarkClient.connect(firstClientFile);
        Subscription resumed =
            resumedClient.subscribe(SubscriptionRequest.builder().from(firstShardToken).build());
        Subscription latest = newClient.subscribe(SubscriptionRequest.builder().build())) {
      latest.whenStarted().get();
      Token token = insertOrder(1);
      long laterId = ORDER_IDS.size();

      assertThat(pollThrough(resumed, laterId)).containsExactly(earlierId, laterId);
      assertThat(pollThrough(latest, laterId)).containsExactly(laterId);
      assertThat(reader.readRow(token, "shop.orders", Key.of(laterId))).isNotNull();
      assertThat(new GroupAdmin(adminClient, TestCluster.TIMEOUT).listGroups(null).get().groups())
          .extracting(GroupStatus::shard)
          .containsExactly(0, 1);
    }
  }

  @Test
  @Order(5)
  void everyoneFollowsTheMoveOfAllMachinesOfAShard() throws Exception {
    for (String nodeId : List.of("s0-a", "s0-b", "s0-c")) {
      moveNode(nodeId, "127.0.1." + (nodeId.charAt(3) - 'a' + 1));
      insertOrder(0);
      waitUntilConsumed();
      cluster.waitUntil("HAProxy reaches " + nodeId, () -> tools.canWriteThroughProxy(0));
      cluster.waitUntil(
          "Prometheus scrapes a new machine", () -> tools.isScraped("s0-a", "127.0.1.1"));
    }

    // This writer uses no other shard, and none of its addresses of shard 0 is valid.
    try (JdbcClient lateWriter = JdbcClient.connect(ClientConfig.load(twoShardClientFile));
        Connection connection = lateWriter.getPrimaryDataSource(0).getConnection()) {
      assertThat(connection.getMetaData().getURL()).contains("//127.0.1.");
    }
    JsonNode status =
        Launcher.runCommand("status", "--json", "--client-config", twoShardClientFile).parseJson();
    assertThat(status.findValuesAsText("role")).hasSize(6).doesNotContain("down");
  }

  @Test
  @Order(6)
  void replacedMachinesThatReturnTogetherStayOut() throws Exception {
    List<Path> machines = new ArrayList<>();
    for (String nodeId : List.of("s0-b", "s0-c")) {
      machines.add(restartFirstMachine(nodeId));
    }
    for (Path machine : machines) {
      cluster.waitUntil(
          machine + " learns of its replacement",
          () -> Files.readString(cluster.getLogFile(machine)).contains("has left its shard"));
    }

    insertOrder(0);
    waitUntilConsumed();
    cluster.waitUntilHealthy();
    for (Path machine : machines) {
      ClusterConfig file = ClusterConfig.load(machine.resolve(ClusterConfig.FILE_NAME));
      String nodeId = machine.getFileName().toString().substring(0, "s0-b".length());
      AdminClient client = new AdminClient(file.createClientConfig());
      cluster.waitUntil(
          machine + " answers", () -> client.fetchStatus(nodeId).role() != NodeRole.DOWN);
      assertThat(client.fetchStatus(nodeId).role()).isEqualTo(NodeRole.RECOVERING);
      assertThat(client.fetchStatus(nodeId).detail()).startsWith("replaced by generation 2");
      cluster.killMachine(machine);
    }
  }

  @Test
  @Order(7)
  void otherShardMovesItsPrimaryToANewMachineWhileTheHomeShardIsDown() throws Exception {
    for (String nodeId : List.of("s0-a", "s0-b", "s0-c")) {
      cluster.killMachine(cluster.getMachine(nodeId));
    }

    moveNode("s1-b", "127.0.1.5");
    insertOrder(1);
    waitUntilConsumed();
    // This machine's file lists the previous address of the primary.
    Path machine = cluster.getMachine("s1-a");
    Launcher.runCommand(
            "backup",
            "--config",
            machine.resolve(ClusterConfig.FILE_NAME),
            "--node-id=s1-a",
            "--output-dir",
            machine.resolve("backup"))
        .assertSuccess();

    cluster.startNodes("s0-a", "s0-b", "s0-c");
    cluster.waitUntilHealthy();
    AdminClient client = cluster.createAdminClient();
    cluster.waitUntil(
        "the topology copies the replacement",
        () ->
            client
                .sendAdminRequest("s0-a", "/v1/topology", null)
                .at("/shards/1/nodes/1/host")
                .asText()
                .equals("127.0.1.5"));
  }

  /** Replaces the running {@code nodeId}, and makes the new machine the primary. */
  private static void moveNode(String nodeId, String host) throws Exception {
    Path machine = cluster.getMachine(nodeId);
    NodeSpec previous = cluster.getNode(nodeId);
    cluster.runCommand("replace-node", "--node-id", nodeId, "--host", host).assertSuccess();
    // Both machines listen on the same loopback ports, and have the same data directory.
    cluster.killMachine(machine);
    Files.move(previous.dataDirectory(), machine.resolve("data"));
    cluster.startNodes(nodeId);
    AdminClient client = cluster.createAdminClient();
    cluster.waitUntil(
        "shard " + previous.shard() + " has three copies",
        () -> client.fetchStatuses(previous.shard()).stream().allMatch(s -> s.role().isServing()));
    cluster.runCommand("switchover", "--shard", previous.shard(), "--to", nodeId).assertSuccess();
  }

  /** Starts the first machine of {@code nodeId} with its old disk and file, on unused ports. */
  private static Path restartFirstMachine(String nodeId) throws Exception {
    Path machine = cluster.getMachine(nodeId).resolveSibling(nodeId + "-generation-1");
    Path file = machine.resolve(ClusterConfig.FILE_NAME);
    ClusterConfig config = ClusterConfig.load(file);
    NodeSpec old = config.getNode(nodeId);
    Ports ports = Ports.startingAt(TestPorts.reserveRange(5));
    NodeSpec moved =
        new NodeSpec(nodeId, 0, old.host(), old.host(), ports, machine.resolve("data"), Map.of())
            .withZone(old.zone());
    new ClusterConfig(
            config.credentialsDirectory(),
            config.markerDirectory().resolve("old"),
            config.mysqlOptions(),
            config.settings(),
            config.shards())
        .mapNodes(node -> node.equals(old) ? moved : node)
        .save(file);
    Files.delete(cluster.getLogFile(machine));
    cluster.startMachine(machine, nodeId);
    return machine;
  }

  /** Returns a semaphore that counts the connector's requests for new tasks. */
  private static Semaphore startConnector(TidemarkSourceConnector connector) {
    Semaphore reconfigurations = new Semaphore(0);
    connector.initialize(
        (SourceConnectorContext)
            Proxy.newProxyInstance(
                TopologyIT.class.getClassLoader(),
                new Class<?>[] {SourceConnectorContext.class},
                (proxy, method, arguments) -> {
                  assertThat(method.getName()).isEqualTo("requestTaskReconfiguration");
                  reconfigurations.release();
                  return null;
                }));
    connector.start(
        Map.of("tidemark.client.config", firstClientFile.toString(), "topic.prefix", "p"));
    assertThat(connector.taskConfigs(4)).hasSize(1);
    return reconfigurations;
  }

  private static BufferedReader openEventStream() throws Exception {
    ClientConfig config = ClientConfig.load(firstClientFile);
    var connection =
        URI.create(config.getNodes(0).get(0).httpUrl() + "/v1/events?from=latest")
            .toURL()
            .openConnection();
    connection.setRequestProperty("Authorization", "Bearer " + config.apiKey());
    return new BufferedReader(new InputStreamReader(connection.getInputStream(), UTF_8));
  }

  private static CommandResult addShard(String first, String second, String third)
      throws Exception {
    return cluster.runCommand("cluster", "add-shard", first, second, third);
  }

  private static JsonNode fetchTopology() throws Exception {
    return cluster.runCommand("topology", "--json").assertSuccess().parseJson();
  }

  private static void waitUntilConsumed() throws Exception {
    cluster.waitUntil(
        "all consumers have " + ORDER_IDS,
        () -> consumers.pollOrderIds().values().stream().allMatch(ORDER_IDS::equals));
    cluster.waitUntil(
        "Python has " + ORDER_IDS, () -> tools.readPythonOrderIds().equals(ORDER_IDS));
    assertThat(consumers.getMember().getShardFailures()).isEmpty();
  }

  private static List<Long> pollThrough(Subscription subscription, long orderId) throws Exception {
    List<Long> orderIds = new ArrayList<>();
    while (!orderIds.contains(orderId)) {
      List<ChangeEvent> events = subscription.poll(TestCluster.TIMEOUT);
      assertThat(events).isNotEmpty();
      events.stream().filter(e -> e.key() != null).forEach(e -> orderIds.add(e.key().getLong(0)));
    }
    return orderIds;
  }

  private static void createTable(int shard) throws Exception {
    try (Connection connection = writer.getPrimaryDataSource(shard).getConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE DATABASE shop");
      statement.execute("CREATE TABLE shop.orders (id BIGINT PRIMARY KEY)");
    }
  }

  private static Token insertOrder(int shard) throws Exception {
    long orderId = ORDER_IDS.size() + 1L;
    try (Connection connection = writer.getPrimaryDataSource(shard).getConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("INSERT shop.orders SET id = " + orderId);
      ORDER_IDS.add(orderId);
      return writer.getCommitToken(shard, connection);
    }
  }
}
