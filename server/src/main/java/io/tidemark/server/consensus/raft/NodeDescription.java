package io.tidemark.server.consensus.raft;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.server.consensus.HandoverStatus;
import io.tidemark.server.consensus.MachineHealth;
import io.tidemark.server.consensus.PlacementStatus;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The extensible part of a {@link StatusResponse}, which is sent as JSON. A peer ignores unknown
 * fields. Immutable.
 *
 * @param supported the names of the capabilities of the node's release
 * @param enabled the names of the capabilities that it knows all nodes to support
 * @param attributes the fields that commit e2265c8d reads; it omits all that follow
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
record NodeDescription(
    Set<String> supported,
    Set<String> enabled,
    Map<String, String> attributes,
    @Nullable Long durablePosition,
    @Nullable MachineHealth health,
    @Nullable HandoverStatus handover,
    @Nullable PlacementStatus placement) {}
