package io.tidemark.server.admin;

import io.tidemark.client.RegisteredGateway;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A gateway as operators see it. Immutable.
 *
 * @param address null for a local cluster's gateway that is not in the topology
 * @param shards empty for all
 * @param state {@code serving}, {@code degraded}, {@code stopping}, {@code down}, or {@code
 *     registered} for a gateway without an HTTP listener
 * @param consumerCount the connections that use it now
 */
public record GatewayStatus(
    String id,
    @Nullable String zone,
    @Nullable Long pid,
    @Nullable String address,
    @Nullable String httpUrl,
    List<Integer> shards,
    String state,
    @Nullable Integer consumerCount,
    String detail) {
  /** The path at which a gateway reports its status. */
  public static final String PATH = "/v1/gateway";

  /** Returns the status of a gateway that has not reported one. */
  static GatewayStatus of(RegisteredGateway gateway, String state, String detail) {
    return new GatewayStatus(
        gateway.id(),
        gateway.zone(),
        null,
        gateway.address(),
        gateway.httpUrl(),
        gateway.shards(),
        state,
        null,
        detail);
  }

  public GatewayStatus withPid(@Nullable Long newPid) {
    return new GatewayStatus(
        id, zone, newPid, address, httpUrl, shards, state, consumerCount, detail);
  }
}
