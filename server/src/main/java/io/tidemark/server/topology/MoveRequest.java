package io.tidemark.server.topology;

/**
 * Asks a primary to give the voter id {@code nodeId} to the machine of {@code observerId}.
 * Immutable.
 *
 * @param generation the generation to replace, so that a late request cannot undo a later move
 * @param minPosition what the two other copies must have applied, so that neither lags
 */
public record MoveRequest(String nodeId, int generation, String observerId, long minPosition) {
  public MoveRequest {
    Topology.checkPresent(nodeId, "node_id");
    Topology.checkPresent(observerId, "observer_id");
  }
}
