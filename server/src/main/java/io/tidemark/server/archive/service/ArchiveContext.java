package io.tidemark.server.archive.service;

import io.tidemark.mysql.adoption.Placement;
import io.tidemark.server.archive.ShardArchive;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.consensus.Consensus;
import io.tidemark.server.log.CommittedEntries;
import io.tidemark.server.repair.QuarantineEndStore;
import io.tidemark.server.watermark.ServingState;
import io.tidemark.server.watermark.Watermarks;
import java.util.function.Supplier;

/**
 * The parts of a node that its archiving uses. Thread-safe.
 *
 * @param configs supplies the current configuration
 * @param bytesPerSecond the rate of a backup, and of the log while it catches up
 */
public record ArchiveContext(
    Supplier<NodeConfig> configs,
    ArchiveSettings settings,
    long bytesPerSecond,
    Consensus consensus,
    CommittedEntries entries,
    Watermarks watermarks,
    ServingState servingState,
    QuarantineEndStore quarantineEnds) {

  NodeSpec getSelf() {
    return configs.get().self();
  }

  Placement createPlacement() {
    NodeConfig config = configs.get();
    return ShardArchive.createPlacement(config.cluster(), config.credentials());
  }
}
