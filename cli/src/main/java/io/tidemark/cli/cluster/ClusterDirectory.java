package io.tidemark.cli.cluster;

import io.tidemark.cli.support.CommandException;
import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.config.ConfigValue;
import io.tidemark.server.config.Credentials;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.config.PrivateFiles;
import io.tidemark.server.config.ShardSpec;
import io.tidemark.server.config.TextFiles;
import io.tidemark.server.security.CertificateAuthority;
import io.tidemark.server.security.CertificateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A directory with a cluster's configuration, credentials and {@code client.json}. Immutable.
 * Concurrent changes of the files run one at a time.
 */
public record ClusterDirectory(Path path) {
  private static final Path SHARED_MEMORY_DIRECTORY = Path.of("/dev/shm");

  public ClusterDirectory {
    path = path.toAbsolutePath().normalize();
  }

  /** Returns the directory of {@code clientConfigFile}. */
  public static ClusterDirectory fromClientConfigFile(Path clientConfigFile) {
    return new ClusterDirectory(PrivateFiles.getDirectory(clientConfigFile));
  }

  /** Returns the id of the node with {@code nodeIndex} in the list of all nodes, such as s0-a. */
  public static String getNodeId(int nodeIndex) {
    return "s"
        + nodeIndex / ShardSpec.NODES_PER_SHARD
        + "-"
        + (char) ('a' + nodeIndex % ShardSpec.NODES_PER_SHARD);
  }

  public Path getConfigFile() {
    return path.resolve(ClusterConfig.FILE_NAME);
  }

  public Path getClientConfigFile() {
    return path.resolve("client.json");
  }

  /** Returns the parent of the directories that are copied to the nodes' machines. */
  public Path getBundlesDirectory() {
    return path.resolve("bundles");
  }

  /** Returns whether the nodes run on other machines, each from a copy of its bundle. */
  public boolean hasBundles() {
    return Files.isDirectory(getBundlesDirectory());
  }

  public boolean isInitialized() {
    return Files.exists(getConfigFile());
  }

  public ClusterConfig loadConfig() {
    if (!isInitialized()) {
      throw new CommandException(
          path
              + " has no "
              + ClusterConfig.FILE_NAME
              + "; expected the directory that 'cluster start' or 'cluster init' wrote");
    }
    return ClusterConfig.load(getConfigFile());
  }

  /**
   * Generates the credentials and configuration of a new cluster.
   *
   * @param nodes three consecutive nodes per shard, of which the first is the seed
   */
  public void initialize(
      List<NodeSpec> nodes, Map<String, String> mysqlOptions, Map<String, ?> settings)
      throws IOException {
    PrivateFiles.createDirectories(path);
    changeFiles(() -> generateFiles(nodes, mysqlOptions, settings));
  }

  private void generateFiles(
      List<NodeSpec> nodes, Map<String, String> mysqlOptions, Map<String, ?> settings)
      throws IOException {
    if (isInitialized()) {
      throw new CommandException(getConfigFile() + " already exists");
    }
    Path credentialsDirectory = path.resolve("credentials");
    Credentials.generate().save(credentialsDirectory);
    issueCertificates(CertificateAuthority.create(credentialsDirectory), nodes);
    Path markerDirectory = SHARED_MEMORY_DIRECTORY.resolve("tidemark-" + UUID.randomUUID());
    new ClusterConfig(
            credentialsDirectory,
            markerDirectory,
            ConfigValue.of(mysqlOptions),
            ConfigValue.of(settings),
            groupIntoShards(nodes))
        .save(getConfigFile());
  }

  static List<ShardSpec> groupIntoShards(List<NodeSpec> nodes) {
    List<ShardSpec> shards = new ArrayList<>();
    for (int index = 0; index < nodes.size(); index += ShardSpec.NODES_PER_SHARD) {
      List<NodeSpec> shardNodes = nodes.subList(index, index + ShardSpec.NODES_PER_SHARD);
      shards.add(new ShardSpec(shards.size(), shardNodes.get(0).id(), shardNodes));
    }
    return shards;
  }

  /**
   * Replaces the node that has the id of {@code replacement}, and issues its certificate unless the
   * operator's authority does. The previous configuration, with its comments, is kept as {@code
   * cluster.yaml.previous}.
   */
  public void replaceNode(NodeSpec replacement) throws IOException {
    changeFiles(() -> writeReplacement(replacement));
  }

  /**
   * Fails if {@code replacement} is outdated, or lacks a certificate that only the operator can
   * issue.
   */
  public void checkReplacement(NodeSpec replacement) throws IOException {
    ClusterConfig config = loadConfig();
    if (config.getNode(replacement.id()).generation() >= replacement.generation()) {
      throw new CommandException("a concurrent command has replaced node " + replacement.id());
    }
    applyReplacement(config, replacement).checkValid(getConfigFile());
    if (!CertificateAuthority.isTrusted(config.credentialsDirectory())) {
      checkOwnCertificate(config, replacement);
    }
  }

  private static ClusterConfig applyReplacement(ClusterConfig config, NodeSpec replacement) {
    return config.mapNodes(node -> node.id().equals(replacement.id()) ? replacement : node);
  }

  private void writeReplacement(NodeSpec replacement) throws IOException {
    checkReplacement(replacement);
    ClusterConfig config = applyReplacement(loadConfig(), replacement);
    // Peers would reject the new generation's certificate under the previous configuration.
    saveConfig(config);
    if (CertificateAuthority.isTrusted(config.credentialsDirectory())) {
      issueCertificates(
          CertificateAuthority.load(config.credentialsDirectory()), List.of(replacement));
    }
  }

  /**
   * Appends {@code shard} to the configuration, and issues the certificates of its nodes. {@code
   * reservation} runs after the checks and before the first write.
   */
  <E extends Exception> void addShard(ShardSpec shard, DirectoryLock.Action<E> reservation)
      throws IOException, E {
    changeFiles(
        () -> {
          ClusterConfig config = loadConfig();
          if (config.shards().size() != shard.shard()) {
            throw new CommandException("a concurrent command has added shard " + shard.shard());
          }
          CertificateAuthority authority = CertificateAuthority.load(config.credentialsDirectory());
          ClusterConfig newConfig =
              config.withShards(Stream.concat(config.shards().stream(), Stream.of(shard)).toList());
          newConfig.checkValid(getConfigFile());
          reservation.run();
          issueCertificates(authority, shard.nodes());
          PrivateFiles.write(getPendingShardFile(shard.shard()), "");
          saveConfig(newConfig);
        });
  }

  /**
   * Returns the last shard if no {@link #finishShard} has followed its {@link #addShard}, and if it
   * is on {@code hosts} or those are empty.
   */
  Optional<ShardSpec> findUnfinishedShard(List<Machine> hosts) {
    List<ShardSpec> shards = loadConfig().shards();
    ShardSpec last = shards.get(shards.size() - 1);
    boolean isUnfinished =
        Files.exists(getPendingShardFile(last.shard()))
            && (hosts.isEmpty() || hosts.equals(last.nodes().stream().map(Machine::of).toList()));
    return isUnfinished ? Optional.of(last) : Optional.empty();
  }

  /** Records that the command which added {@code shard} has succeeded. */
  void finishShard(int shard) throws IOException {
    Files.deleteIfExists(getPendingShardFile(shard));
  }

  private Path getPendingShardFile(int shard) {
    return path.resolve(".shard-" + shard + ".pending");
  }

  /**
   * Replaces a shard's entry by the result of {@code change}, and issues the certificates of the
   * nodes that are new or have a new generation. {@code step} runs after the checks and before the
   * first write. The configuration is written last, so an interrupted change can be repeated.
   */
  public <E extends Exception> void changeShard(
      int shard, UnaryOperator<ShardSpec> change, DirectoryLock.Action<E> step)
      throws IOException, E {
    changeConfig(config -> config.withShard(change.apply(config.shards().get(shard))), step);
  }

  private <E extends Exception> void changeConfig(
      UnaryOperator<ClusterConfig> change, DirectoryLock.Action<E> step) throws IOException, E {
    changeFiles(
        () -> {
          ClusterConfig config = loadConfig();
          ClusterConfig next = change.apply(config);
          next.checkValid(getConfigFile());
          List<NodeSpec> newNodes =
              next.getMachines().stream()
                  .filter(
                      node ->
                          config.getMachines().stream()
                              .noneMatch(
                                  other ->
                                      other.getMachineId().equals(node.getMachineId())
                                          && other.getCertificateGeneration()
                                              == node.getCertificateGeneration()))
                  .toList();
          boolean canIssue = CertificateAuthority.isTrusted(config.credentialsDirectory());
          for (NodeSpec node : canIssue ? List.<NodeSpec>of() : newNodes) {
            checkOwnCertificate(config, node);
          }
          step.run();
          if (canIssue) {
            issueCertificates(CertificateAuthority.load(config.credentialsDirectory()), newNodes);
          }
          saveConfig(next);
        });
  }

  /** Replaces the spares by the result of {@code change}, and issues the new ones' certificates. */
  void changeSpares(UnaryOperator<List<NodeSpec>> change) throws IOException {
    changeConfig(config -> config.withSpares(change.apply(config.spares())), () -> {});
  }

  private static void checkOwnCertificate(ClusterConfig config, NodeSpec node) throws IOException {
    CertificateFiles files = CertificateFiles.of(config.credentialsDirectory(), node.id());
    if (Files.notExists(files.identityFile()) || files.readGeneration() != node.generation()) {
      throw new CommandException(
          "ca.pem has your own authority; first put its certificate for generation %d of node %s in %s"
              .formatted(node.generation(), node.id(), files.identityFile()));
    }
  }

  private void saveConfig(ClusterConfig config) throws IOException {
    PrivateFiles.write(Path.of(getConfigFile() + ".previous"), TextFiles.readText(getConfigFile()));
    config.save(getConfigFile());
  }

  private static void issueCertificates(CertificateAuthority authority, List<NodeSpec> nodes)
      throws IOException {
    for (NodeSpec node : nodes) {
      authority.issueCertificate(node, CertificateAuthority.DEFAULT_NODE_VALIDITY);
    }
  }

  /** Rewrites {@code client.json} and the bundles from the configuration and the credentials. */
  public void writeDerivedFiles() throws IOException {
    changeFiles(() -> {});
  }

  /**
   * Runs {@code change}, and then rewrites {@code client.json} and the bundles, all under the
   * directory's lock.
   */
  public <E extends Exception> void changeFiles(DirectoryLock.Action<E> change)
      throws IOException, E {
    runLocked(
        () -> {
          change.run();
          writeClientConfigAndBundles();
        });
  }

  /** Runs {@code action} while no other command changes the directory. */
  public <E extends Exception> void runLocked(DirectoryLock.Action<E> action)
      throws IOException, E {
    DirectoryLock.runLocked(path.resolve(".credentials.lock"), action);
  }

  /** Runs {@code action} while no other command replaces a node of {@code shard}. */
  public <E extends Exception> void runReplacement(int shard, DirectoryLock.Action<E> action)
      throws IOException, E {
    DirectoryLock.runLocked(path.resolve(".replacement-" + shard + ".lock"), action);
  }

  /** Runs {@code action} while no other command adds an observer to {@code shard}. */
  public <E extends Exception> void runObserverAddition(int shard, DirectoryLock.Action<E> action)
      throws IOException, E {
    DirectoryLock.runLocked(path.resolve(".observer-" + shard + ".lock"), action);
  }

  /** Returns the file that has the id of a new observer of {@code shard} until its command ends. */
  public Path getPendingObserverFile(int shard) {
    return path.resolve(".observer-" + shard + ".pending");
  }

  private void writeClientConfigAndBundles() throws IOException {
    ClusterConfig config = loadConfig();
    if (hasBundles()) {
      for (NodeSpec node : config.getMachines()) {
        writeBundle(config, node.getMachineId());
      }
    }
    PrivateFiles.write(getClientConfigFile(), config.createClientConfig().toJson());
  }

  /** A bundle holds neither the authority's key nor the key of another node. */
  private void writeBundle(ClusterConfig config, String nodeId) throws IOException {
    if (!config.credentialsDirectory().startsWith(path)) {
      throw new CommandException("bundles require a credentials_directory inside " + path);
    }
    CertificateFiles certificateFiles = CertificateFiles.of(config.credentialsDirectory(), nodeId);
    for (Path file :
        List.of(
            getConfigFile(),
            config.credentialsDirectory().resolve(Credentials.FILE_NAME),
            certificateFiles.authorityFile(),
            certificateFiles.identityFile())) {
      PrivateFiles.write(
          getBundlesDirectory().resolve(nodeId).resolve(path.relativize(file)),
          TextFiles.readText(file));
    }
  }
}
