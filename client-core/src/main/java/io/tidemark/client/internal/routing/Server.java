package io.tidemark.client.internal.routing;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node or gateway that a {@link Router} may use. Immutable and thread-safe.
 *
 * @param id unique among the router's servers
 * @param address {@code host:port} of the binary protocol
 * @param zone null if it is unknown
 */
public record Server(String id, String address, boolean usesTls, @Nullable String zone, Kind kind) {
  /** Returns the fields whose change needs a new connection. */
  List<Object> getIdentity() {
    return List.of(id, address, usesTls, kind);
  }

  /** A client connects to all nodes of a shard, but only to a few gateways of a pool. */
  public enum Kind {
    NODE,
    GATEWAY
  }
}
