package io.tidemark.client;

import io.tidemark.protocol.Zones;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A gateway in the topology. For servers and tools; not part of the client's API. The constructor
 * rejects invalid values with {@link IllegalArgumentException}. Immutable and thread-safe.
 *
 * @param address {@code host:port} of the binary protocol
 * @param httpUrl its HTTP listener, or null
 * @param shards the shards that it serves; empty for all
 * @param instance the process's start time in epoch milliseconds, which shows a restart
 */
public record RegisteredGateway(
    String id,
    String address,
    boolean tls,
    @Nullable String httpUrl,
    @Nullable String zone,
    List<Integer> shards,
    long instance) {
  private static final Pattern ID_SYNTAX = Pattern.compile("[\\w.:\\[\\]-]{1,300}");

  /** Validates the fields. */
  public RegisteredGateway {
    checkId(id);
    ClientConfig.checkAddress(address, "address");
    if (httpUrl != null) {
      ClientConfig.checkHttpUrl(httpUrl);
    }
    if (zone != null) {
      Zones.checkName(zone);
    }
    shards = Objects.requireNonNullElse(shards, List.of());
    shards.forEach(shard -> ClientConfig.checkPresent(shard, "shards[]"));
    shards = List.copyOf(shards);
  }

  /** Throws {@link IllegalArgumentException} unless {@code id} is a valid gateway id. */
  public static void checkId(String id) {
    ClientConfig.checkPresent(id, "id");
    if (!ID_SYNTAX.matcher(id).matches()) {
      throw new IllegalArgumentException(
          "gateway id '" + id + "' must have 1 to 300 letters, digits or characters of '_.:[]-'");
    }
  }

  /** Returns whether this gateway serves {@code shard}. */
  public boolean servesShard(int shard) {
    return shards.isEmpty() || shards.contains(shard);
  }
}
