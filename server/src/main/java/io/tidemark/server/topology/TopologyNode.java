package io.tidemark.server.topology;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.tidemark.protocol.Zones;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.config.Ports;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Binds one generation of a node id to a machine. The components are those of {@link NodeSpec}. Its
 * JSON form also has the derived addresses, as in {@code client.json}. Immutable.
 */
public record TopologyNode(
    String id,
    int generation,
    @Nullable String zone,
    String host,
    String bindHost,
    Ports ports,
    String dataDirectory,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String machine) {

  /** Creates a node whose certificate has its id. */
  public TopologyNode(
      String id,
      int generation,
      @Nullable String zone,
      String host,
      String bindHost,
      Ports ports,
      String dataDirectory) {
    this(id, generation, zone, host, bindHost, ports, dataDirectory, null);
  }

  public TopologyNode {
    if (machine != null) {
      NodeSpec.checkId(machine);
    }
    NodeSpec.checkId(Topology.checkPresent(id, "id"));
    NodeSpec.checkHost(Topology.checkPresent(host, "host"));
    NodeSpec.checkHost(Topology.checkPresent(bindHost, "bind_host"));
    Topology.checkPresent(ports, "ports");
    if (!Path.of(Topology.checkPresent(dataDirectory, "data_directory")).isAbsolute()) {
      throw new IllegalArgumentException(
          "data_directory '" + dataDirectory + "' of node " + id + " is not an absolute path");
    }
    if (zone != null) {
      Zones.checkName(zone);
    }
  }

  public static TopologyNode of(NodeSpec node) {
    return new TopologyNode(
        node.id(),
        node.generation(),
        node.zone(),
        node.host(),
        node.bindHost(),
        node.ports(),
        node.dataDirectory().toString(),
        node.machine());
  }

  TopologyNode withFirstGeneration() {
    return new TopologyNode(
        id, NodeSpec.FIRST_GENERATION, zone, host, bindHost, ports, dataDirectory);
  }

  public NodeSpec toNodeSpec(int shard) {
    return new NodeSpec(
        id,
        shard,
        host,
        bindHost,
        ports,
        Path.of(dataDirectory),
        Map.of(),
        generation,
        zone,
        machine);
  }

  @JsonProperty(access = JsonProperty.Access.READ_ONLY)
  public String getAddress() {
    return toNodeSpec(0).getBinaryAddress().toString();
  }

  @JsonProperty(access = JsonProperty.Access.READ_ONLY)
  public String getHttpUrl() {
    return toNodeSpec(0).getHttpUrl();
  }

  @JsonProperty(access = JsonProperty.Access.READ_ONLY)
  public String getMysqlAddress() {
    return toNodeSpec(0).getMysqlAddress().toString();
  }
}
