package io.tidemark.cli.cluster;

import io.tidemark.cli.support.CommandException;
import io.tidemark.cli.support.Polling;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.mysql.control.MysqlInstallation;
import io.tidemark.mysql.control.MysqlLocator;
import io.tidemark.mysql.control.MysqlVersion;
import io.tidemark.mysql.control.PortReservation;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.config.Ports;
import io.tidemark.server.config.SettingsBinder;
import io.tidemark.server.config.ShardSpec;
import io.tidemark.server.node.NodeSettings;
import io.tidemark.server.supervisor.MysqlDataDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A cluster whose nodes are processes on this machine's loopback interface. Its whole state is in
 * its directory, so any process can manage it. Thread-safe.
 */
public final class LocalCluster implements AutoCloseable {
  public static final int PORTS_PER_SHARD = 20;
  public static final int DEFAULT_BASE_PORT = 7100;
  public static final int MAX_SHARD_COUNT = 256;

  private static final Logger LOGGER = LoggerFactory.getLogger(LocalCluster.class);
  static final String HOST = "127.0.0.1";
  private static final int PORTS_PER_NODE = 5;
  private static final String NODE_OPTIONS_VARIABLE = "TIDEMARK_NODE_JAVA_OPTS";

  private final ClusterDirectory directory;
  private final Path markerDirectory;
  private final boolean isTemporary;
  private final Map<String, String> machineIdsByNode = new ConcurrentHashMap<>();
  private final AdminClient adminClient;
  private volatile List<String> nodeJavaOptions = List.of();
  private volatile Map<String, String> nodeEnvironment = Map.of();
  private volatile @Nullable PortReservation portReservation;
  private volatile @Nullable CleanupProcess cleanupProcess;
  private boolean isDeleted;

  private LocalCluster(ClusterDirectory directory, boolean isTemporary) throws IOException {
    if (directory.hasBundles()) {
      throw new CommandException(
          directory.path()
              + " was written by 'cluster init'; manage its nodes on their own machines");
    }
    this.directory = directory;
    this.isTemporary = isTemporary;
    ClusterConfig config = directory.loadConfig();
    this.markerDirectory = config.markerDirectory();
    config.getNodes().forEach(node -> machineIdsByNode.put(node.id(), node.getMachineId()));
    this.adminClient = new AdminClient(config.createClientConfig());
  }

  /** Writes the configuration and credentials of a new local cluster. Starts nothing. */
  public static void initialize(Path directory, int shardCount, int basePort) throws IOException {
    initialize(directory, shardCount, basePort, Map.of(), Map.of());
  }

  private static void initialize(
      Path directory,
      int shardCount,
      int basePort,
      Map<String, String> mysqlOverrides,
      Map<String, ?> settings)
      throws IOException {
    ClusterDirectory clusterDirectory = new ClusterDirectory(directory);
    List<NodeSpec> nodes = new ArrayList<>();
    for (int shard = 0; shard < shardCount; shard++) {
      for (int index = 0; index < ShardSpec.NODES_PER_SHARD; index++) {
        String id = ClusterDirectory.getNodeId(nodes.size());
        Ports ports = Ports.startingAt(basePort + shard * PORTS_PER_SHARD + index * PORTS_PER_NODE);
        Path dataDirectory = clusterDirectory.path().resolve("data").resolve(id);
        String zone = id.substring(id.indexOf('-') + 1);
        nodes.add(
            new NodeSpec(id, shard, HOST, HOST, ports, dataDirectory, Map.of()).withZone(zone));
      }
    }
    // Checked before any file exists, so that the user can retry with another base port.
    nodes.forEach(LocalPorts::checkAvailable);
    Map<String, String> mysqlOptions = LocalSizing.forThisMachine(nodes.size()).getMysqlOptions();
    mysqlOptions.putAll(mysqlOverrides);
    clusterDirectory.initialize(nodes, mysqlOptions, settings);
  }

  /** Opens an initialized cluster whose nodes outlive this process. */
  public static LocalCluster open(Path directory) throws IOException {
    return new LocalCluster(new ClusterDirectory(directory), false);
  }

  /**
   * Opens an initialized cluster that belongs to this process: {@link #close} or the end of the JVM
   * kills its nodes and deletes {@code directory}.
   */
  public static LocalCluster openTemporary(Path directory) throws IOException {
    LocalCluster cluster = new LocalCluster(new ClusterDirectory(directory), true);
    cluster.cleanupProcess =
        new CleanupProcess(List.of(cluster.markerDirectory, cluster.directory.path()));
    Runtime.getRuntime().addShutdownHook(new Thread(cluster::close, "local-cluster-cleanup"));
    return cluster;
  }

  /** Starts a cluster as {@link #openTemporary} describes, in a new directory and on free ports. */
  public static LocalCluster startTemporary(int shardCount)
      throws IOException, InterruptedException {
    return startTemporary(shardCount, Map.of(), Map.of());
  }

  /** Like {@link #startTemporary(int)}, with further {@code mysql_options} and {@code settings}. */
  public static LocalCluster startTemporary(
      int shardCount, Map<String, String> mysqlOverrides, Map<String, ?> settings)
      throws IOException, InterruptedException {
    PortReservation ports = PortReservation.reserve(shardCount * PORTS_PER_SHARD);
    Path directory = Files.createTempDirectory("tidemark-");
    initialize(directory, shardCount, ports.getFirstPort(), mysqlOverrides, settings);
    LocalCluster cluster = openTemporary(directory);
    cluster.portReservation = ports;
    try {
      cluster.start();
      return cluster;
    } catch (IOException | InterruptedException | RuntimeException e) {
      cluster.close();
      throw e;
    }
  }

  /** Returns the path of {@code bin/tidemark}, which passes it as a system property. */
  public static Path getLauncher() {
    return Path.of(
        Objects.requireNonNull(
            System.getProperty("tidemark.launcher"),
            "system property tidemark.launcher is not set"));
  }

  public ClusterDirectory getDirectory() {
    return directory;
  }

  public Path getClientConfigFile() {
    return directory.getClientConfigFile();
  }

  public AdminClient getAdminClient() {
    return adminClient;
  }

  public Path getLogFile(String nodeId) {
    return getNode(nodeId).getLogFile();
  }

  /** Returns the node's process if it exists, also while it is paused. */
  public Optional<ProcessIdentity> findProcess(String nodeId) throws IOException {
    return getNode(nodeId).findProcess();
  }

  /** Sets JVM options, which override the defaults, for the nodes that start from now on. */
  public void setNodeJavaOptions(List<String> options) {
    nodeJavaOptions = List.copyOf(options);
  }

  /** Overrides environment variables of the nodes that start from now on. */
  public void setNodeEnvironment(Map<String, String> variables) {
    nodeEnvironment = Map.copyOf(variables);
  }

  /** Starts the nodes that have no process, and returns when every shard accepts writes. */
  public void start() throws IOException, InterruptedException {
    start(Duration.ofSeconds(120 + 10L * adminClient.getConfig().shards().size()));
  }

  /** Calls {@link #start()} with a time limit. The nodes keep running if it throws. */
  public void start(Duration timeout) throws IOException, InterruptedException {
    directory.writeDerivedFiles();
    List<LocalNode> startedNodes = startProcesses(directory.loadConfig().getNodes());
    startProcesses(directory.loadConfig().spares());
    new StartupWaiter(adminClient, startedNodes).waitUntilReady(timeout);
  }

  /** Starts the process of one node unless it has one. Does not wait for the node to serve. */
  public void startNode(String nodeId) throws IOException, InterruptedException {
    startProcesses(List.of(directory.loadConfig().getMachine(nodeId)));
  }

  /** Waits until a node whose process was started serves, and fails if that process exits. */
  public void waitUntilServing(String nodeId, Duration timeout)
      throws IOException, InterruptedException {
    Polling.Condition isServing =
        () -> {
          getNode(nodeId).checkRunning();
          return adminClient.fetchStatus(nodeId).role().isServing();
        };
    if (!Polling.waitUntil(timeout, isServing)) {
      throw new CommandException(
          "node "
              + nodeId
              + " does not serve after "
              + timeout.toSeconds()
              + " s: "
              + adminClient.fetchStatus(nodeId).detail());
    }
  }

  /**
   * Stops every node and keeps the data. It deletes the recovery markers, as a reboot does, so that
   * nothing remains outside the cluster's directory. The next start therefore needs all nodes.
   */
  public void stop() throws IOException, InterruptedException {
    stopProcesses(getNodeIds(), "TERM", Duration.ZERO);
    deleteMarkers();
  }

  /** Stops one node, which first hands its primary role to a peer. */
  public void stopNode(String nodeId) throws IOException, InterruptedException {
    NodeSettings settings =
        SettingsBinder.bind(directory.loadConfig().settings(), NodeSettings.class);
    stopProcesses(List.of(nodeId), "TERM", settings.role().handoverTimeout());
  }

  /** Kills one node, and returns when its MySQL server has ended too. */
  public void killNode(String nodeId) throws IOException, InterruptedException {
    stopProcesses(List.of(nodeId), "KILL", Duration.ZERO);
  }

  /** Returns every node's status. A node that is down still has its pids and data directory. */
  public List<NodeStatus> getStatuses() throws IOException, InterruptedException {
    ClusterConfig config = directory.loadConfig();
    List<NodeStatus> statuses = new ArrayList<>();
    for (NodeStatus status : adminClient.fetchStatuses()) {
      statuses.add(status.role() == NodeRole.DOWN ? addLocalFields(status, config) : status);
    }
    return statuses;
  }

  /** Kills and deletes a temporary cluster. Has no effect on any other. */
  @Override
  public synchronized void close() {
    if (!isTemporary || isDeleted) {
      return;
    }
    isDeleted = true;
    try {
      stopProcesses(getNodeIds(), "KILL", Duration.ZERO);
      deleteMarkers();
      DurableFiles.deleteRecursively(directory.path());
      if (cleanupProcess != null) {
        cleanupProcess.cancelCleanup();
      }
      if (portReservation != null) {
        portReservation.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      // The shutdown hook repeats the cleanup.
      isDeleted = false;
      Thread.currentThread().interrupt();
    }
  }

  private void deleteMarkers() throws IOException {
    for (String nodeId : getNodeIds()) {
      DurableFiles.deleteRecursively(markerDirectory.resolve(nodeId));
    }
    try {
      Files.deleteIfExists(markerDirectory);
    } catch (FileSystemException e) {
      LOGGER.debug("Keeping marker_directory {}, which has other uses", markerDirectory, e);
    }
  }

  private NodeStatus addLocalFields(NodeStatus status, ClusterConfig config) throws IOException {
    Optional<ProcessIdentity> process = findProcess(status.id());
    return new NodeStatus(
        status.id(),
        status.shard(),
        status.role(),
        process.map(ProcessIdentity::pid).orElse(null),
        findMysqlProcess(status.id()).map(ProcessIdentity::pid).orElse(null),
        null,
        config.getNode(status.id()).dataDirectory().toString(),
        status.mysqlAddress(),
        status.httpUrl(),
        null,
        null,
        null,
        null,
        process.isPresent() ? status.detail() : "no process",
        List.of(),
        /* needsClone= */ false,
        null,
        null,
        status.zone(),
        status.isVoter(),
        status.version(),
        status.mysqlVersion(),
        config.getNode(status.id()).getBinlogAddress().toString());
  }

  /** Returns the process of the node's MySQL server. A primary also has watchdog processes. */
  public Optional<ProcessIdentity> findMysqlProcess(String nodeId) throws IOException {
    return findProcess(nodeId)
        .flatMap(
            node ->
                node.findDescendants().stream()
                    .filter(process -> process.getProgramName().startsWith("mysqld"))
                    .findFirst());
  }

  private synchronized List<LocalNode> startProcesses(List<NodeSpec> nodes)
      throws IOException, InterruptedException {
    installMysql(nodes);
    Map<String, String> environment = createNodeEnvironment();
    List<LocalNode> stoppedNodes = new ArrayList<>();
    runStartLocked(
        () -> {
          for (NodeSpec node : nodes) {
            machineIdsByNode.put(node.id(), node.getMachineId());
            if (findProcess(node.id()).isEmpty()) {
              LocalPorts.waitUntilAvailable(node);
              stoppedNodes.add(getNode(node.id()));
            }
          }
          for (LocalNode node : stoppedNodes) {
            node.startProcess(environment, isTemporary);
          }
        });
    return stoppedNodes;
  }

  /** Excludes a concurrent 'cluster start' until {@code start} has written its pid files. */
  synchronized void runStartLocked(DirectoryLock.Action<InterruptedException> start)
      throws IOException, InterruptedException {
    // A file lock belongs to the process, and throws if another of its threads holds it.
    synchronized (LocalCluster.class) {
      try (FileChannel lockFile =
          FileChannel.open(
              directory.path().resolve(".lock"),
              StandardOpenOption.CREATE,
              StandardOpenOption.WRITE)) {
        lockFile.lock();
        start.run();
      }
    }
  }

  Map<String, String> createNodeEnvironment() throws IOException {
    List<String> options =
        new ArrayList<>(LocalSizing.forThisMachine(getNodeIds().size()).getJavaOptions());
    options.add(System.getenv().getOrDefault(NODE_OPTIONS_VARIABLE, ""));
    options.addAll(nodeJavaOptions);
    Map<String, String> environment = new HashMap<>(nodeEnvironment);
    environment.put(NODE_OPTIONS_VARIABLE, String.join(" ", options));
    // The variable may be relative to this process's working directory.
    createLocator()
        .findConfigured()
        .map(installation -> installation.getHomeDirectory().toString())
        .ifPresent(home -> environment.put(MysqlInstallation.HOME_VARIABLE, home));
    return environment;
  }

  private MysqlLocator createLocator() {
    return MysqlLocator.SYSTEM.withVariables(nodeEnvironment);
  }

  /** Runs before the nodes start, so that an installation or its failure reaches the terminal. */
  private void installMysql(List<NodeSpec> nodes) throws IOException {
    for (MysqlVersion version : readDataVersions(nodes)) {
      createLocator().locateForData(version).logDefectWarning();
    }
    List<NodeSpec> allNodes =
        directory.loadConfig().shards().stream().flatMap(shard -> shard.nodes().stream()).toList();
    if (readDataVersions(allNodes).isEmpty()) {
      createLocator().locateDefault().logDefectWarning();
    }
  }

  private static Set<MysqlVersion> readDataVersions(List<NodeSpec> nodes) throws IOException {
    Set<MysqlVersion> versions = new HashSet<>();
    for (NodeSpec node : nodes) {
      MysqlVersion.readDataVersion(new MysqlDataDirectory(node.dataDirectory()).getPath())
          .ifPresent(versions::add);
    }
    return versions;
  }

  private void stopProcesses(List<String> nodeIds, String signalName, Duration handoverTimeout)
      throws IOException, InterruptedException {
    List<ProcessIdentity> nodes = new ArrayList<>();
    for (String nodeId : nodeIds) {
      findProcess(nodeId).ifPresent(nodes::add);
    }
    ProcessTrees.stopTrees(nodes, signalName, handoverTimeout);
  }

  private List<String> getNodeIds() {
    // A command of another process can have added nodes since this one opened the cluster.
    String[] pidFileNames =
        Objects.requireNonNullElse(directory.path().resolve("run").toFile().list(), new String[0]);
    return Stream.concat(
            machineIdsByNode.values().stream(),
            Stream.of(pidFileNames)
                .filter(name -> name.matches("(s\\d+-[a-z](-m\\d+)?|spare-\\d+)\\.pid"))
                .map(name -> name.replace(".pid", "")))
        .distinct()
        .toList();
  }

  private LocalNode getNode(String nodeId) {
    return new LocalNode(directory, machineIdsByNode.getOrDefault(nodeId, nodeId));
  }
}
