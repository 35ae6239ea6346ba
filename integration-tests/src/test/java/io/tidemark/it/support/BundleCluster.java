package io.tidemark.it.support;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.cli.support.Polling;
import io.tidemark.cli.support.StatusReport;
import io.tidemark.client.ClientConfig;
import io.tidemark.mysql.control.ChildProcesses;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.mysql.testing.TestPorts;
import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.config.ConfigValue;
import io.tidemark.server.config.NodeSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A cluster of {@code cluster init} on loopback addresses. As on real machines, each node runs from
 * its own copy of its bundle, which no command updates. Not thread-safe.
 */
public final class BundleCluster implements AutoCloseable {
  private static final int PORTS_PER_SHARD = 30;
  private static final Path LOG_DIRECTORY = Path.of("target/cluster-logs");

  private final Path root;
  private final ClusterDirectory directory;
  private final Map<Path, Process> processesByMachine = new HashMap<>();

  /** Writes a cluster of one shard, with ports for {@code maxShardCount}. Starts no node. */
  public BundleCluster(int maxShardCount) throws IOException, InterruptedException {
    root = Files.createTempDirectory("tidemark-it-");
    directory = new ClusterDirectory(root.resolve("operator"));
    int firstPort = TestPorts.reserveRange(maxShardCount * PORTS_PER_SHARD);
    Path hosts =
        Files.writeString(root.resolve("hosts.txt"), "127.0.0.1@a 127.0.0.2@b 127.0.0.3@c");
    Launcher.runCommand(
            "cluster",
            "init",
            "--hosts=" + hosts,
            "--output-dir=" + directory.path(),
            "--node-data-dir=" + root.resolve("data"),
            "--mysql-port=" + firstPort,
            "--http-port=" + (firstPort + 1))
        .assertSuccess();
    ClusterConfig config = directory.loadConfig();
    ConfigValue mysqlOptions =
        ConfigValue.of(
            Map.of(
                "innodb_buffer_pool_size", "32M",
                "innodb_redo_log_capacity", "32M",
                "innodb_use_native_aio", "OFF"));
    directory.changeFiles(
        () ->
            new ClusterConfig(
                    config.credentialsDirectory(),
                    config.markerDirectory(),
                    mysqlOptions,
                    config.settings(),
                    config.shards())
                .save(directory.getConfigFile()));
  }

  public ClusterDirectory getDirectory() {
    return directory;
  }

  /** Returns a copy of the operator's current {@code client.json}, which no command updates. */
  public Path copyClientConfigFile() throws IOException {
    return Files.writeString(
        Files.createTempFile(root, "client", ".json"),
        Files.readString(directory.getClientConfigFile()));
  }

  /** Returns a client of the nodes in the operator's current file. */
  public AdminClient createAdminClient() throws IOException {
    return new AdminClient(ClientConfig.load(directory.getClientConfigFile()));
  }

  /** Runs a command with the operator's {@code client.json}. */
  public CommandResult runCommand(Object... arguments) throws IOException, InterruptedException {
    List<Object> command = new ArrayList<>(List.of(arguments));
    command.add("--client-config=" + directory.getClientConfigFile());
    return Launcher.runCommand(command.toArray());
  }

  /** Returns the directory of the machine that the operator's file lists for {@code nodeId}. */
  public Path getMachine(String nodeId) {
    NodeSpec node = directory.loadConfig().getMachine(nodeId);
    return root.resolve(node.getMachineId() + "-generation-" + node.getCertificateGeneration());
  }

  public NodeSpec getNode(String nodeId) {
    return directory.loadConfig().getNode(nodeId);
  }

  public Path getLogFile(Path machine) {
    return LOG_DIRECTORY.resolve(root.getFileName() + "-" + machine.getFileName() + ".log");
  }

  /** Starts the current machine of each of {@code nodeIds}. A new one first gets its bundle. */
  public void startNodes(String... nodeIds) throws IOException, InterruptedException {
    for (String nodeId : nodeIds) {
      Path machine = getMachine(nodeId);
      if (Files.notExists(machine)) {
        Path bundle = directory.getBundlesDirectory().resolve(nodeId);
        try (Stream<Path> files = Files.walk(bundle)) {
          for (Path file : files.toList()) {
            Files.copy(file, machine.resolve(bundle.relativize(file)));
          }
        }
      }
      startMachine(machine, nodeId);
    }
  }

  public void startMachine(Path machine, String nodeId) throws IOException, InterruptedException {
    Files.createDirectories(LOG_DIRECTORY);
    ProcessBuilder builder =
        Launcher.createProcessBuilder(
                "node", "--config", machine.resolve(ClusterConfig.FILE_NAME), "--node-id", nodeId)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile(machine).toFile()));
    builder
        .environment()
        .put(
            "TIDEMARK_NODE_JAVA_OPTS",
            "-Xmx384m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2");
    processesByMachine.put(machine, ChildProcesses.start(builder));
  }

  /** Kills the node of {@code machine}, and returns when its MySQL server has ended too. */
  public void killMachine(Path machine) {
    Process process = processesByMachine.remove(machine);
    List<ProcessHandle> tree =
        Stream.concat(Stream.of(process.toHandle()), process.descendants()).toList();
    tree.forEach(ProcessHandle::destroyForcibly);
    tree.forEach(handle -> handle.onExit().join());
  }

  public void waitUntilHealthy() throws IOException, InterruptedException {
    AdminClient client = createAdminClient();
    waitUntil("all nodes serve", () -> StatusReport.isHealthy(client.fetchStatuses()));
  }

  public void waitUntil(String description, Polling.Condition condition)
      throws IOException, InterruptedException {
    assertThat(Polling.waitUntil(TestCluster.TIMEOUT, condition)).as(description).isTrue();
  }

  @Override
  public void close() throws IOException {
    List.copyOf(processesByMachine.keySet()).forEach(this::killMachine);
    DurableFiles.deleteRecursively(directory.loadConfig().markerDirectory());
    DurableFiles.deleteRecursively(root);
  }
}
