package io.tidemark.server.gateway;

import io.tidemark.client.RegisteredGateway;
import io.tidemark.protocol.HostPort;
import io.tidemark.server.config.ConfigValue;
import io.tidemark.server.config.SettingsBinder;
import io.tidemark.server.security.NodeTls;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Gateway} serves, and where. Immutable.
 *
 * @param httpPort the port of the HTTP listener on the host of {@code address}, or null for none
 * @param tls may be null only for a loopback {@code address}
 * @param gatewayKey the key for the nodes if the configuration has no admin key, or null
 * @param settings the content of a {@link GatewaySettings}
 * @param registration its entry in the topology, or null for a gateway of all shards that only the
 *     clients that list it use
 */
public record GatewayOptions(
    HostPort address,
    @Nullable Integer httpPort,
    @Nullable NodeTls tls,
    @Nullable String gatewayKey,
    ConfigValue settings,
    @Nullable RegisteredGateway registration) {
  /** Throws {@link IllegalArgumentException} if the address needs a certificate. */
  public GatewayOptions {
    if (tls == null && !HostPort.isLoopback(address.host())) {
      throw new IllegalArgumentException(address + " is not a loopback address, so it needs TLS");
    }
  }

  @Override
  public String toString() {
    return getServerId();
  }

  /** Returns the name that clients report as the source of a result. */
  String getServerId() {
    return "gateway " + (registration == null ? address : registration.id());
  }

  /** Throws a {@code ConfigException} for an unknown key or an invalid value. */
  GatewaySettings bindSettings() {
    return SettingsBinder.bind(settings, GatewaySettings.class);
  }

  /** Returns the shards to serve; none for all, including those that are added later. */
  List<Integer> getShards() {
    return registration == null ? List.of() : registration.shards();
  }
}
