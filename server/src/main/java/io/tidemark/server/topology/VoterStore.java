package io.tidemark.server.topology;

import io.tidemark.protocol.json.Json;
import io.tidemark.server.log.ReplicatedState;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The replacements of a shard's voters, in that shard's log. The first machine that is committed
 * for a generation keeps it. A command is a {@link Binding} in JSON, and its result is the binding
 * that then holds. Thread-safe.
 */
public final class VoterStore implements ReplicatedState {
  /** The name under which this state is registered with the consensus layer. */
  public static final String STATE_NAME = "voters";

  /** The machine of a voter id. A log that was copied from another cluster has another id. */
  record Binding(String clusterId, TopologyNode node) {}

  private final Map<String, Binding> bindingsByKey = new TreeMap<>();

  static byte[] encodeCommand(String clusterId, TopologyNode node) {
    return Json.toBytes(new Binding(clusterId, node));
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
    return Json.toBytes(addBinding(Json.fromBytes(command, Binding.class)));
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
    return bindingsByKey.merge(
        formatKey(binding.clusterId(), binding.node().id()),
        binding,
        (current, next) -> next.node().generation() > current.node().generation() ? next : current);
  }

  private static String formatKey(String clusterId, String nodeId) {
    return clusterId + "/" + nodeId;
  }
}
