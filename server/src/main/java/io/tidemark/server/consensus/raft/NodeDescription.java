package io.tidemark.server.consensus.raft;

import java.util.Map;
import java.util.Set;

/**
 * The extensible part of a node's status, which is sent as JSON. Immutable.
 *
 * @param supported the names of the capabilities of the node's release
 * @param enabled the names of the capabilities that it knows all nodes to support
 * @param attributes what its components report to their peers
 */
record NodeDescription(Set<String> supported, Set<String> enabled, Map<String, String> attributes) {
  /** Describes a node that sends status format 1. */
  static final NodeDescription EMPTY = new NodeDescription(Set.of(), Set.of(), Map.of());
}
