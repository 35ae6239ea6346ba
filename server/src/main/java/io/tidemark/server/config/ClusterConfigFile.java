package io.tidemark.server.config;

import io.tidemark.mysql.control.MysqlOptions;
import io.tidemark.protocol.HostPort;
import io.tidemark.protocol.Zones;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Reads and writes {@code cluster.yaml}. An instance handles one file once, on one thread. */
final class ClusterConfigFile {
  private static final int FORMAT_VERSION = 1;
  private static final List<String> ROOT_KEYS =
      List.of(
          "version",
          "credentials_directory",
          "marker_directory",
          "mysql_options",
          "settings",
          "shards",
          "spares");
  private static final List<String> NODE_KEYS =
      List.of(
          "id",
          "host",
          "zone",
          "bind_host",
          "ports",
          "data_directory",
          "raft_addresses",
          "generation",
          "machine");

  private final Path baseDirectory;
  private final Set<String> nodeIds = new HashSet<>();
  private final Map<String, String> ownerByResource = new HashMap<>();

  private ClusterConfigFile(Path file) {
    this.baseDirectory = PrivateFiles.getDirectory(file);
  }

  static ClusterConfig read(Path file) {
    ConfigValue root = ConfigValue.load(file);
    return new ClusterConfigFile(file).readCluster(root);
  }

  static void write(ClusterConfig config, Path file) throws IOException {
    PrivateFiles.write(file, ConfigValue.formatYaml(formatValidCluster(config, file)));
  }

  static Map<String, Object> formatValidCluster(ClusterConfig config, Path file) {
    ClusterConfigFile format = new ClusterConfigFile(file);
    Map<String, Object> entries = format.formatCluster(config);
    // Never write a file that a node would reject.
    format.readCluster(ConfigValue.of(entries));
    return entries;
  }

  private ClusterConfig readCluster(ConfigValue root) {
    root.checkKeys(ROOT_KEYS);
    if (root.get("version").asInt() != FORMAT_VERSION) {
      throw root.get("version").createError("this release reads only version " + FORMAT_VERSION);
    }
    root.get("mysql_options").asMap().forEach(ClusterConfigFile::checkMysqlOption);
    Path markerDirectory = readPath(root.get("marker_directory"));
    List<ShardSpec> shards = new ArrayList<>();
    for (ConfigValue shard : root.get("shards").asList()) {
      shards.add(readShard(shard, shards.size(), markerDirectory));
    }
    if (shards.isEmpty()) {
      throw root.get("shards").createError("at least one shard is required");
    }
    List<NodeSpec> spares = new ArrayList<>();
    for (ConfigValue value :
        root.get("spares").isPresent() ? root.get("spares").asList() : List.<ConfigValue>of()) {
      NodeSpec spare = readNode(value, NodeSpec.NO_SHARD);
      checkConflicts(spare, value, markerDirectory);
      spares.add(spare);
    }
    return new ClusterConfig(
        readPath(root.get("credentials_directory")),
        markerDirectory,
        root.get("mysql_options"),
        root.get("settings"),
        shards,
        spares);
  }

  private static void checkMysqlOption(String name, ConfigValue value) {
    value.parse(
        text -> {
          MysqlOptions.checkUserOption(name);
          return text;
        });
  }

  private ShardSpec readShard(ConfigValue value, int shard, Path markerDirectory) {
    value.checkKeys(List.of("shard", "seed", "nodes", "observers"));
    if (value.get("shard").asInt() != shard) {
      throw value.get("shard").createError("expected " + shard + ": list shards in order from 0");
    }
    List<ConfigValue> nodeValues = value.get("nodes").asList();
    List<ConfigValue> observerValues =
        value.get("observers").isPresent() ? value.get("observers").asList() : List.of();
    List<String> shardNodeIds =
        Stream.concat(nodeValues.stream(), observerValues.stream())
            .map(node -> node.get("id").asString())
            .toList();
    List<NodeSpec> nodes = new ArrayList<>();
    for (ConfigValue nodeValue :
        Stream.concat(nodeValues.stream(), observerValues.stream()).toList()) {
      nodeValue.get("raft_addresses").checkKeys(shardNodeIds);
      NodeSpec node = readNode(nodeValue, shard);
      checkConflicts(node, nodeValue, markerDirectory);
      nodes.add(node);
    }
    List<NodeSpec> voters = nodes.subList(0, nodeValues.size());
    List<NodeSpec> observers = nodes.subList(nodeValues.size(), nodes.size());
    return value.construct(
        () -> new ShardSpec(shard, value.get("seed").asString(), voters, observers).checkZones());
  }

  private NodeSpec readNode(ConfigValue value, int shard) {
    value.checkKeys(NODE_KEYS);
    String host = value.get("host").parse(NodeSpec::checkHost);
    ConfigValue bindHost = value.get("bind_host");
    ConfigValue generation = value.get("generation");
    ConfigValue zone = value.get("zone");
    Map<String, HostPort> raftAddresses = new HashMap<>();
    value
        .get("raft_addresses")
        .asMap()
        .forEach((peerId, address) -> raftAddresses.put(peerId, address.parse(HostPort::parse)));
    return new NodeSpec(
        value.get("id").parse(NodeSpec::checkId),
        shard,
        host,
        bindHost.isPresent()
            ? bindHost.parse(NodeSpec::checkHost)
            : NodeSpec.getDefaultBindHost(host),
        SettingsBinder.bind(value.get("ports"), Ports.class),
        readPath(value.get("data_directory")),
        raftAddresses,
        generation.isPresent() ? generation.asInt() : NodeSpec.FIRST_GENERATION,
        zone.isPresent() ? zone.parse(Zones::checkName) : null,
        value.get("machine").isPresent() ? value.get("machine").parse(NodeSpec::checkId) : null);
  }

  private void checkConflicts(NodeSpec node, ConfigValue value, Path markerDirectory) {
    if (!nodeIds.add(node.id())) {
      throw value.get("id").createError("duplicate node id '" + node.id() + "'");
    }
    if (node.machine() != null && !nodeIds.add(node.machine())) {
      throw value.get("machine").createError("duplicate machine '" + node.machine() + "'");
    }
    for (int port : node.ports().toList()) {
      claimResource("port " + port, node, value.get("ports"));
    }
    claimResource("directory " + node.dataDirectory(), node, value.get("data_directory"));
    // A marker that is restored together with an old disk cannot reveal that the disk is old.
    if (markerDirectory.resolve(node.getMachineId()).startsWith(node.dataDirectory())) {
      throw value.get("data_directory").createError("must not contain marker_directory");
    }
  }

  private void claimResource(String resource, NodeSpec node, ConfigValue value) {
    String description = resource + " on " + node.host().toLowerCase(Locale.ROOT);
    String owner = ownerByResource.putIfAbsent(description, node.id());
    if (owner != null) {
      throw value.createError(description + " is already used by node " + owner);
    }
  }

  private Path readPath(ConfigValue value) {
    if (value.asString().isBlank() || value.asString().startsWith("~")) {
      throw value.createError("expected an absolute path or a path relative to this file");
    }
    return value.parse(text -> baseDirectory.resolve(text).normalize());
  }

  private Map<String, Object> formatCluster(ClusterConfig config) {
    Map<String, Object> entries = new LinkedHashMap<>();
    entries.put("version", FORMAT_VERSION);
    entries.put("credentials_directory", formatPath(config.credentialsDirectory()));
    entries.put("marker_directory", config.markerDirectory().toString());
    entries.put("mysql_options", config.mysqlOptions().toPlainMap());
    entries.put("settings", config.settings().toPlainMap());
    entries.put("shards", config.shards().stream().map(this::formatShard).toList());
    if (!config.spares().isEmpty()) {
      entries.put("spares", config.spares().stream().map(this::formatNode).toList());
    }
    return entries;
  }

  private Map<String, Object> formatShard(ShardSpec shard) {
    Map<String, Object> entries = new LinkedHashMap<>();
    entries.put("shard", shard.shard());
    entries.put("seed", shard.seedNodeId());
    entries.put("nodes", shard.nodes().stream().map(this::formatNode).toList());
    if (!shard.observers().isEmpty()) {
      entries.put("observers", shard.observers().stream().map(this::formatNode).toList());
    }
    return entries;
  }

  private Map<String, Object> formatNode(NodeSpec node) {
    Map<String, Object> entries = new LinkedHashMap<>();
    entries.put("id", node.id());
    entries.put("host", node.host());
    if (node.zone() != null) {
      entries.put("zone", node.zone());
    }
    if (!node.bindHost().equals(NodeSpec.getDefaultBindHost(node.host()))) {
      entries.put("bind_host", node.bindHost());
    }
    if (node.generation() != NodeSpec.FIRST_GENERATION) {
      entries.put("generation", node.generation());
    }
    if (node.machine() != null) {
      entries.put("machine", node.machine());
    }
    entries.put("data_directory", formatPath(node.dataDirectory()));
    if (!node.ports().equals(Ports.DEFAULTS)) {
      var ports = new LinkedHashMap<>(SettingsBinder.flatten(node.ports()));
      if (node.ports().binlog() == 0) {
        ports.remove("binlog");
      }
      entries.put("ports", ports);
    }
    if (!node.raftAddresses().isEmpty()) {
      Map<String, String> addresses = new TreeMap<>();
      node.raftAddresses().forEach((peerId, address) -> addresses.put(peerId, address.toString()));
      entries.put("raft_addresses", addresses);
    }
    return entries;
  }

  private String formatPath(Path path) {
    boolean isInside = path.startsWith(baseDirectory) && !path.equals(baseDirectory);
    return (isInside ? baseDirectory.relativize(path) : path).toString();
  }
}
