package io.tidemark.server.topology;

import io.tidemark.client.RegisteredGateway;
import java.time.Duration;

/**
 * A gateway's request to enter the topology or to stay in it. Immutable.
 *
 * @param isLeaving whether it asks to be removed instead
 */
public record GatewayHeartbeat(RegisteredGateway gateway, boolean isLeaving) {
  /** How often a gateway sends one. */
  public static final Duration INTERVAL = Duration.ofSeconds(2);

  public GatewayHeartbeat {
    Topology.checkPresent(gateway, "gateway");
  }
}
