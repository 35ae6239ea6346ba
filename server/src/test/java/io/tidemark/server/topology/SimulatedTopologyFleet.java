package io.tidemark.server.topology;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tidemark.protocol.json.Json;
import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.config.ConfigValue;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.config.Ports;
import io.tidemark.server.config.ShardSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs the production {@link TopologyAgent} of many machines in virtual time, on one thread. */
final class SimulatedTopologyFleet {
  static final String CLUSTER_ID = "cluster";

  private static final long TIMEOUT_NS = MILLISECONDS.toNanos(1000);

  private record Event(long timeNs, long sequence, Runnable task) {}

  final Random random;
  final List<SimulatedShard> shards = new ArrayList<>();

  /** The operator's {@code cluster.yaml}. A machine keeps the copy with which it was installed. */
  ClusterConfig directory;

  double lossProbability;
  long requestCount;
  long transferredBytes;
  boolean countsBytes;

  private final Map<String, SimulatedMachine> machinesByUrl = new LinkedHashMap<>();
  private final Queue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeNs).thenComparingLong(Event::sequence));
  private long timeNs;
  private long eventCount;
  private int hostCount;

  SimulatedTopologyFleet(int shardCount, long seed) {
    random = new Random(seed);
    directory =
        new ClusterConfig(
            Path.of("/credentials"),
            Path.of("/markers"),
            ConfigValue.of(Map.of()),
            ConfigValue.of(Map.of()),
            IntStream.range(0, shardCount).mapToObj(this::createShardSpec).toList());
    directory.shards().forEach(this::installShard);
  }

  ShardSpec createShardSpec(int shard) {
    List<NodeSpec> nodes =
        Stream.of("a", "b", "c")
            .map(
                zone -> {
                  String id = "s" + shard + "-" + zone;
                  String host = createHostName();
                  Path data = Path.of("/var/lib/tidemark", id);
                  return new NodeSpec(id, shard, host, "0.0.0.0", Ports.DEFAULTS, data, Map.of())
                      .withZone(zone);
                })
            .toList();
    return new ShardSpec(shard, nodes.get(0).id(), nodes);
  }

  /** Returns the next generation of {@code nodeId}, on a new host. */
  NodeSpec createReplacement(String nodeId) {
    return directory.getNode(nodeId).withNextGeneration().withHosts(createHostName(), "0.0.0.0");
  }

  /** Starts the nodes of {@code spec}, which is the next shard. */
  void installShard(ShardSpec spec) {
    if (spec.shard() == directory.shards().size()) {
      directory =
          directory.withShards(
              Stream.concat(directory.shards().stream(), Stream.of(spec)).toList());
    }
    shards.add(new SimulatedShard(this));
    spec.nodes().forEach(this::installMachine);
  }

  /** Starts another log of a shard on new machines, with or without the next generations. */
  SimulatedShard restoreShard(int shard, boolean raisesGenerations) {
    directory =
        directory.mapNodes(
            node ->
                node.shard() != shard
                    ? node
                    : (raisesGenerations ? node.withNextGeneration() : node)
                        .withHosts(createHostName(), "0.0.0.0"));
    shards.set(shard, new SimulatedShard(this));
    shards.get(shard).genesisId = "restored-" + hostCount;
    directory.shards().get(shard).nodes().forEach(this::installMachine);
    return shards.get(shard);
  }

  /** Starts a machine with an empty disk and the operator's current file. */
  SimulatedMachine installMachine(NodeSpec spec) {
    directory =
        directory.getNode(spec.id()).equals(spec)
            ? directory
            : directory.mapNodes(node -> node.id().equals(spec.id()) ? spec : node);
    var machine = new SimulatedMachine(this, shards.get(spec.shard()), spec, directory);
    machinesByUrl.put(spec.getHttpUrl(), machine);
    machine.start();
    return machine;
  }

  /** Returns all machines, also the replaced ones. */
  List<SimulatedMachine> listMachines() {
    return List.copyOf(machinesByUrl.values());
  }

  /** Returns the machines that the operator's file lists. */
  List<SimulatedMachine> listCurrentMachines() {
    return directory.getNodes().stream().map(this::getMachine).toList();
  }

  SimulatedMachine getMachine(String nodeId) {
    return getMachine(directory.getNode(nodeId));
  }

  long getTimeNs() {
    return timeNs;
  }

  void schedule(long delayNs, Runnable task) {
    events.add(new Event(timeNs + delayNs, eventCount++, task));
  }

  long drawLatencyNs() {
    return MILLISECONDS.toNanos(1 + random.nextInt(40));
  }

  void runFor(Duration duration) {
    runUntil(() -> false, duration);
  }

  /** Returns whether {@code condition} held within {@code timeout}. It is checked every 50 ms. */
  boolean runUntil(BooleanSupplier condition, Duration timeout) {
    long endNs = timeNs + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (timeNs >= endNs) {
        return false;
      }
      long stepEndNs = Math.min(endNs, timeNs + MILLISECONDS.toNanos(50));
      while (!events.isEmpty() && events.peek().timeNs() <= stepEndNs) {
        Event event = events.remove();
        timeNs = event.timeNs();
        event.task().run();
      }
      timeNs = stepEndNs;
    }
    return true;
  }

  CompletableFuture<GossipMessage> sendMessage(
      SimulatedMachine sender, String httpUrl, GossipMessage request) {
    requestCount++;
    countBytes(request);
    SimulatedMachine receiver = machinesByUrl.get(httpUrl);
    return sendRequest(
        () -> receiver != null && sender.canReach(receiver),
        () -> receiver.getAgent().handleGossip(request).thenApply(this::countBytes));
  }

  /** Delays or loses the request and its response, and fails the result after a timeout. */
  <T> CompletableFuture<T> sendRequest(
      BooleanSupplier isReachable, Supplier<CompletableFuture<T>> handler) {
    CompletableFuture<T> result = new CompletableFuture<>();
    schedule(TIMEOUT_NS, () -> result.completeExceptionally(new IOException("timeout")));
    transmit(
        isReachable,
        () ->
            handler
                .get()
                .whenComplete(
                    (response, failure) ->
                        transmit(
                            isReachable,
                            () -> {
                              if (failure == null) {
                                result.complete(response);
                              } else {
                                result.completeExceptionally(failure);
                              }
                            })));
    return result;
  }

  private void transmit(BooleanSupplier isReachable, Runnable delivery) {
    boolean isLost = random.nextDouble() < lossProbability;
    schedule(
        drawLatencyNs(),
        () -> {
          if (!isLost && isReachable.getAsBoolean()) {
            delivery.run();
          }
        });
  }

  private GossipMessage countBytes(GossipMessage message) {
    if (countsBytes) {
      transferredBytes += Json.toBytes(message).length;
    }
    return message;
  }

  private SimulatedMachine getMachine(NodeSpec spec) {
    return machinesByUrl.get(spec.getHttpUrl());
  }

  String createHostName() {
    return "db" + ++hostCount + ".example.com";
  }
}
