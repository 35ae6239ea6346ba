package io.tidemark.server.topology;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.protocol.TopologyVersion;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The request and the response of an exchange between two nodes, which the admin key authenticates.
 * Its size does not depend on the shard count unless it has a document. Immutable.
 *
 * @param version the sender's highest version
 * @param document that version's text, if the receiver is known to lack it
 * @param voters the sender's shard as the sender knows it; for its peers, and for the home shard
 * @param isReport whether the sender leads its shard, and asks the home shard to copy {@code
 *     voters}
 * @param heartbeats those that a follower of the home shard forwards to its leader
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record GossipMessage(
    TopologyVersion version,
    @Nullable String document,
    Topology.@Nullable Shard voters,
    boolean isReport,
    @Nullable List<GatewayHeartbeat> heartbeats) {
  public GossipMessage {
    Topology.checkPresent(version, "version");
  }
}
