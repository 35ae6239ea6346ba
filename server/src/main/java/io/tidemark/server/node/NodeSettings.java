package io.tidemark.server.node;

import io.tidemark.server.archive.service.ArchiveSettings;
import io.tidemark.server.binary.ListenerSettings;
import io.tidemark.server.binlog.BinlogSettings;
import io.tidemark.server.consensus.ConsensusSettings;
import io.tidemark.server.delivery.StreamSettings;
import io.tidemark.server.http.HttpSettings;
import io.tidemark.server.placement.PlacementSettings;
import io.tidemark.server.read.ReadSettings;
import io.tidemark.server.repair.RepairSettings;
import io.tidemark.server.role.RoleSettings;
import io.tidemark.server.snapshot.SnapshotSettings;
import io.tidemark.server.supervisor.StorageSettings;

/** The {@code settings} section of the cluster configuration. Immutable. */
public record NodeSettings(
    RoleSettings role,
    PlacementSettings placement,
    ConsensusSettings consensus,
    StorageSettings storage,
    StreamSettings stream,
    SnapshotSettings snapshot,
    ReadSettings read,
    RepairSettings repair,
    ArchiveSettings archive,
    BinlogSettings binlog,
    ListenerSettings binary,
    HttpSettings http) {}
