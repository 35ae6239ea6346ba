package io.tidemark.server.topology;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.protocol.json.Json;
import io.tidemark.server.log.ReplicatedState;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The replacements of a shard's voters, in that shard's log. The first machine that is committed
 * for a generation keeps it. A command is a {@link Binding} in JSON, and its result is the binding
 * that then holds. Thread-safe.
 */
public final class VoterStore implements ReplicatedState {
  /** The name under which this state is registered with the consensus layer. */
  public static final String STATE_NAME = "voters";

  /**
   * The machine of a voter id. A log that was copied from another cluster has another id.
   *
   * @param expectedGenerations by voter id; a move has no effect once one of them is exceeded
   */
  record Binding(
      String clusterId,
      TopologyNode node,
      @JsonInclude(JsonInclude.Include.NON_NULL)
          @Nullable Map<String, Integer> expectedGenerations) {}

  private final Map<String, Binding> bindingsByKey = new TreeMap<>();
  private final BiConsumer<String, TopologyNode> listener;

  /** {@code listener} receives each binding's cluster id and node before the next entry applies. */
  public VoterStore(BiConsumer<String, TopologyNode> listener) {
    this.listener = listener;
  }

  static byte[] encodeCommand(String clusterId, TopologyNode node) {
    return Json.toBytes(new Binding(clusterId, node, null));
  }

  /** Returns a command whose result is empty if any of {@code voters} has been replaced. */
  static byte[] encodeMove(String clusterId, TopologyNode node, List<TopologyNode> voters) {
    return Json.toBytes(
        new Binding(
            clusterId,
            node,
            voters.stream().collect(Collectors.toMap(TopologyNode::id, TopologyNode::generation))));
  }

  static TopologyNode decodeResult(byte[] result) {
    return Json.fromBytes(result, Binding.class).node();
  }

  synchronized @Nullable TopologyNode findVoter(String clusterId, String nodeId) {
    Binding binding = bindingsByKey.get(formatKey(clusterId, nodeId));
    return binding == null ? null : binding.node();
  }

  @Override
  public synchronized byte[] applyCommand(byte[] command) {
    Binding binding = Json.fromBytes(command, Binding.class);
    for (var expected :
        Objects.requireNonNullElse(binding.expectedGenerations(), Map.<String, Integer>of())
            .entrySet()) {
      TopologyNode current = findVoter(binding.clusterId(), expected.getKey());
      if (current != null && current.generation() > expected.getValue()) {
        return new byte[0];
      }
    }
    return Json.toBytes(addBinding(new Binding(binding.clusterId(), binding.node(), null)));
  }

  @Override
  public synchronized byte[] saveSnapshot() {
    return bindingsByKey.isEmpty() ? new byte[0] : Json.toBytes(bindingsByKey.values());
  }

  @Override
  public synchronized void restoreSnapshot(byte[] snapshot) {
    bindingsByKey.clear();
    if (snapshot.length > 0) {
      List.of(Json.fromBytes(snapshot, Binding[].class)).forEach(this::addBinding);
    }
  }

  private Binding addBinding(Binding binding) {
    listener.accept(binding.clusterId(), binding.node());
    return bindingsByKey.merge(
        formatKey(binding.clusterId(), binding.node().id()),
        binding,
        (current, next) -> next.node().generation() > current.node().generation() ? next : current);
  }

  private static String formatKey(String clusterId, String nodeId) {
    return clusterId + "/" + nodeId;
  }
}
