package io.tidemark.server.topology;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.protocol.TopologyVersion;
import io.tidemark.protocol.json.Json;
import io.tidemark.server.security.ApiKeys;
import java.util.HexFormat;

/**
 * A topology with the text in which it was committed. Nodes store and spread that text, so they
 * agree on its checksum and keep the fields of a later release. Immutable.
 */
public record TopologyDocument(Topology topology, String json, TopologyVersion version) {
  public static TopologyDocument of(Topology topology) {
    return create(topology, new String(Json.toBytes(topology), UTF_8));
  }

  /** Parses {@code json}, or throws {@link IllegalArgumentException}. */
  public static TopologyDocument parse(String json) {
    return create(Json.fromBytes(json.getBytes(UTF_8), Topology.class), json);
  }

  private static TopologyDocument create(Topology topology, String json) {
    long checksum = HexFormat.fromHexDigitsToLong(ApiKeys.hashKey(json), 0, 2 * Long.BYTES);
    return new TopologyDocument(topology, json, new TopologyVersion(topology.version(), checksum));
  }

  @Override
  public String toString() {
    return "TopologyDocument[" + version + "]";
  }
}
