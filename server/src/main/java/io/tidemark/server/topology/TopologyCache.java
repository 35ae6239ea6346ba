package io.tidemark.server.topology;

import io.tidemark.protocol.TopologyVersion;
import io.tidemark.protocol.json.Json;
import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.config.ShardSpec;
import io.tidemark.server.topology.Topology.Shard;
import io.tidemark.server.topology.Topology.ShardState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What one node knows of its cluster: its {@code cluster.yaml}, the highest topology that it has
 * seen, and the highest generation of each voter of its own shard. The last two survive a restart.
 * Confined to the topology's thread, except for {@link #getView}.
 */
public final class TopologyCache {
  private static final Logger LOGGER = LoggerFactory.getLogger(TopologyCache.class);

  /** One durable value. */
  public interface Storage {
    /** Returns the value, or null if none was written. */
    byte @Nullable [] readValue() throws IOException;

    /** Replaces the value atomically. */
    void writeValue(byte[] value) throws IOException;
  }

  /**
   * The merged knowledge. Immutable.
   *
   * @param cluster the file, with the nodes and shards that have superseded its own
   * @param document the highest topology, or null before the first
   * @param voters the result of {@link #getVoters}
   * @param successor the machine that has replaced this one, or null
   * @param unstoredVoterIds the voters whose replacement a restart would forget
   */
  public record View(
      ClusterConfig cluster,
      @Nullable TopologyDocument document,
      List<TopologyNode> voters,
      @Nullable TopologyNode successor,
      Set<String> unstoredVoterIds) {
    /**
     * Returns whether this node may exchange Raft messages with {@code peer}. A new machine starts
     * to vote once both peers accept it, so neither may return to the previous one by a restart.
     * And two replaced machines of one shard must not form a quorum.
     */
    public boolean acceptsPeer(NodeSpec peer) {
      return successor == null && !unstoredVoterIds.contains(peer.id());
    }
  }

  /** An operator can change the credentials or the marker directory, so either identifies it. */
  record StoredState(
      String derivedId,
      String markerDirectory,
      @Nullable String document,
      List<TopologyNode> voters) {}

  private final String derivedId;
  private final String nodeId;
  private final int ownGeneration;
  private final int shard;
  private final Storage storage;
  private final Map<String, TopologyNode> replacementsById = new TreeMap<>();
  private final Set<String> unstoredVoterIds = new HashSet<>();
  private ClusterConfig file;
  private @Nullable TopologyDocument document;
  private boolean hasUnstoredChanges;
  private volatile View view;

  /**
   * Reads {@code storage}. An unreadable value is ignored, because the other nodes repeat it.
   *
   * @param derivedId the result of {@link Topology#deriveClusterId}
   * @param certifiedGeneration the generation in this machine's certificate
   */
  public TopologyCache(
      String derivedId,
      String nodeId,
      int certifiedGeneration,
      ClusterConfig file,
      Storage storage) {
    this.derivedId = derivedId;
    this.nodeId = nodeId;
    this.shard = file.getNode(nodeId).shard();
    this.storage = storage;
    this.file = file;
    NodeSpec self = file.getNode(nodeId);
    ownGeneration = Math.min(self.generation(), certifiedGeneration);
    view = new View(file, null, List.of(), null, Set.of());
    try {
      byte[] value = storage.readValue();
      StoredState stored = value == null ? null : Json.fromBytes(value, StoredState.class);
      boolean hasSameId = stored != null && derivedId.equals(stored.derivedId());
      boolean hasSameMarkers =
          stored != null && file.markerDirectory().toString().equals(stored.markerDirectory());
      if (stored != null && (hasSameId || hasSameMarkers)) {
        stored.voters().forEach(this::offerVoter);
        if (stored.document() != null) {
          offerDocument(TopologyDocument.parse(stored.document()));
        }
        hasUnstoredChanges = !(hasSameId && hasSameMarkers);
        clearUnstoredVoters();
      }
    } catch (IOException | IllegalArgumentException e) {
      LOGGER.warn("Ignoring the stored topology: {}", e.toString());
    }
    if (self.generation() == certifiedGeneration) {
      offerVoter(TopologyNode.of(self));
    }
  }

  /** Returns the same instance until the knowledge changes. Thread-safe. */
  public View getView() {
    return view;
  }

  /**
   * Returns the highest topology, or else the file as version 0. It includes the replacements in
   * this node's shard that the home shard has yet to copy. Thread-safe.
   */
  public Topology getTopology() {
    View current = view;
    if (current.document() == null) {
      return Topology.of(derivedId, current.cluster());
    }
    Topology topology = current.document().topology();
    if (shard >= topology.shards().size()) {
      return topology;
    }
    Shard known = topology.shards().get(shard);
    ShardSpec confirmed =
        Shard.of(current.cluster().shards().get(shard), known.state())
            .withNodes(current.voters())
            .toShardSpec();
    ShardSpec voters = known.toShardSpec().mergeGenerations(confirmed);
    return topology.withShard(
        known.withNodes(voters.nodes().stream().map(TopologyNode::of).toList()));
  }

  /**
   * Returns whether {@code voter} of {@code clusterId} is a move away from this machine.
   * Thread-safe.
   */
  public boolean isMovedAway(String clusterId, TopologyNode voter) {
    return clusterId.equals(getClusterId())
        && voter.id().equals(nodeId)
        && voter.machine() != null
        && voter.generation() > ownGeneration;
  }

  String getClusterId() {
    TopologyDocument current = view.document();
    return current == null ? derivedId : current.topology().clusterId();
  }

  String getNodeId() {
    return nodeId;
  }

  int getShard() {
    return shard;
  }

  ClusterConfig getFile() {
    return file;
  }

  TopologyVersion getVersion() {
    return document == null ? TopologyVersion.NONE : document.version();
  }

  /**
   * Returns this node's shard as it tells others of it: with the highest confirmed generation of
   * each voter. One that only the file has is not spread, because that could not be undone.
   */
  Shard getVoters() {
    ShardSpec spec = file.shards().get(shard);
    List<TopologyNode> voters = spec.nodes().stream().map(this::selectConfirmedVoter).toList();
    return new Shard(shard, ShardState.ACTIVE, null, spec.seedNodeId(), null, voters, List.of());
  }

  /** Applies a changed {@code cluster.yaml}, which has the same node ids in this shard. */
  void setFile(ClusterConfig newFile) {
    file = newFile;
    updateView();
  }

  /** Keeps {@code candidate} if it supersedes the known topology. */
  void offerDocument(TopologyDocument candidate) {
    Topology topology = candidate.topology();
    if (candidate.version().isAfter(getVersion())) {
      document = candidate;
      hasUnstoredChanges = true;
      if (shard < topology.shards().size()) {
        topology.shards().get(shard).nodes().forEach(this::offerVoter);
      }
      updateView();
    }
  }

  /** Keeps {@code candidate} if it is a voter of this shard with a higher generation. */
  void offerVoter(TopologyNode candidate) {
    boolean isVoter =
        file.shards().get(shard).nodes().stream()
            .anyMatch(node -> node.id().equals(candidate.id()));
    if (isVoter && candidate.generation() > getConfirmedGeneration(candidate.id())) {
      setReplacement(candidate);
    }
  }

  /** Like {@link #offerVoter}, but the shard's log also decides between two machines. */
  void offerCommittedVoter(TopologyNode committed) {
    TopologyNode known = replacementsById.get(committed.id());
    if (known != null && known.generation() == committed.generation() && !known.equals(committed)) {
      setReplacement(committed);
    } else {
      offerVoter(committed);
    }
  }

  /** Writes the changes since the last successful call. Blocks on the disk. */
  void storeChanges() throws IOException {
    if (hasUnstoredChanges) {
      String json = document == null ? null : document.json();
      storage.writeValue(
          Json.toBytes(
              new StoredState(
                  derivedId,
                  file.markerDirectory().toString(),
                  json,
                  List.copyOf(replacementsById.values()))));
      hasUnstoredChanges = false;
      clearUnstoredVoters();
    }
  }

  private void clearUnstoredVoters() {
    if (!unstoredVoterIds.isEmpty()) {
      unstoredVoterIds.clear();
      updateView();
    }
  }

  private void setReplacement(TopologyNode replacement) {
    replacementsById.put(replacement.id(), replacement);
    if (replacement.generation() > file.getNode(replacement.id()).generation()) {
      unstoredVoterIds.add(replacement.id());
    }
    hasUnstoredChanges = true;
    updateView();
  }

  private int getConfirmedGeneration(String voterId) {
    TopologyNode replacement = replacementsById.get(voterId);
    return replacement == null ? NodeSpec.FIRST_GENERATION : replacement.generation();
  }

  private TopologyNode selectConfirmedVoter(NodeSpec fileNode) {
    if (fileNode.generation() <= getConfirmedGeneration(fileNode.id())) {
      return selectVoter(fileNode);
    }
    TopologyNode confirmed = replacementsById.get(fileNode.id());
    if (confirmed == null && document != null && shard < document.topology().shards().size()) {
      confirmed = document.topology().shards().get(shard).findVoter(fileNode.id());
    }
    return confirmed != null ? confirmed : TopologyNode.of(fileNode).withFirstGeneration();
  }

  /** Within one generation the file decides, so that an operator can edit an address or zone. */
  private TopologyNode selectVoter(NodeSpec fileNode) {
    TopologyNode replacement = replacementsById.get(fileNode.id());
    return replacement != null && replacement.generation() > fileNode.generation()
        ? replacement
        : TopologyNode.of(fileNode);
  }

  private void updateView() {
    List<ShardSpec> shards = new ArrayList<>(file.shards());
    if (document != null) {
      for (Shard known : document.topology().listRoutedShards()) {
        if (known.shard() == shards.size()) {
          shards.add(known.toShardSpec());
        } else {
          shards.set(
              known.shard(), known.toShardSpec().mergeGenerations(shards.get(known.shard())));
        }
      }
    }
    shards.set(shard, createOwnShard());
    TopologyNode successor =
        getConfirmedGeneration(nodeId) > ownGeneration ? replacementsById.get(nodeId) : null;
    view =
        new View(
            file.withShards(shards),
            document,
            getVoters().nodes(),
            successor,
            Set.copyOf(unstoredVoterIds));
  }

  /** This node keeps its own entry, without the {@code raft_addresses} of peers that have moved. */
  private ShardSpec createOwnShard() {
    ShardSpec spec = file.shards().get(shard);
    NodeSpec self = file.getNode(nodeId);
    var raftAddresses = new HashMap<>(self.raftAddresses());
    List<NodeSpec> nodes = new ArrayList<>();
    for (NodeSpec fileNode : spec.nodes()) {
      NodeSpec node = selectVoter(fileNode).toNodeSpec(shard);
      if (!node.host().equals(fileNode.host()) || !node.ports().equals(fileNode.ports())) {
        raftAddresses.remove(node.id());
      }
      nodes.add(node);
    }
    nodes.replaceAll(
        node -> node.id().equals(nodeId) ? self.withRaftAddresses(raftAddresses) : node);
    boolean isInDocument = document != null && shard < document.topology().shards().size();
    ShardSpec listed =
        document != null && isInDocument
            ? document.topology().shards().get(shard).toShardSpec()
            : spec;
    List<NodeSpec> observers =
        new ArrayList<>(spec.withObservers(listed.observers()).withVoters(nodes).observers());
    if (!spec.isVoter(nodeId)) {
      // The voters refuse an observer that their topology lacks.
      observers.removeIf(node -> node.id().equals(nodeId));
      observers.add(0, self.withRaftAddresses(raftAddresses));
    }
    return new ShardSpec(
        shard,
        spec.seedNodeId(),
        nodes,
        observers.stream().limit(ShardSpec.MAX_OBSERVER_COUNT).toList());
  }
}
