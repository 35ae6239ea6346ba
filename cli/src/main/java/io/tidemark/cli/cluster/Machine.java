package io.tidemark.cli.cluster;

import io.tidemark.protocol.Zones;
import io.tidemark.server.config.NodeSpec;
import org.jspecify.annotations.Nullable;

/** A host and its optional zone, which an operator writes as {@code HOST@ZONE}. Immutable. */
public record Machine(String host, @Nullable String zone) {
  /** Parses {@code HOST} or {@code HOST@ZONE}, or throws {@link IllegalArgumentException}. */
  public static Machine parse(String text) {
    String[] parts = text.split("@", -1);
    if (parts.length > 2 || (parts.length == 2 && (parts[0].isEmpty() || parts[1].isEmpty()))) {
      throw new IllegalArgumentException("expected HOST or HOST@ZONE, found '" + text + "'");
    }
    return new Machine(
        NodeSpec.checkHost(parts[0]), parts.length == 1 ? null : Zones.checkName(parts[1]));
  }

  /** Returns {@code node} on this machine. Without a zone, it stays in its own. */
  public NodeSpec moveNode(NodeSpec node) {
    NodeSpec moved = zone == null ? node : node.withZone(zone);
    return host.equals(node.host())
        ? moved
        : moved.withHosts(host, NodeSpec.getDefaultBindHost(host));
  }

  static Machine of(NodeSpec node) {
    return new Machine(node.host(), node.zone());
  }

  @Override
  public String toString() {
    return zone == null ? host : host + "@" + zone;
  }
}
