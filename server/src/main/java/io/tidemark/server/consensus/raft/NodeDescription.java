package io.tidemark.server.consensus.raft;

import java.util.Map;
import java.util.Set;

/**
 * The extensible part of a node's status, which is sent as JSON. Immutable.
 *
 * @param supported the names of the capabilities of the node's release
 * @param enabled the names of the capabilities that it knows all nodes to support
 * @param attributes the named fields of a {@link StatusResponse}
 */
record NodeDescription(
    Set<String> supported, Set<String> enabled, Map<String, String> attributes) {}
