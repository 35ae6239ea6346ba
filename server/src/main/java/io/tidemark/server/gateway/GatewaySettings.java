package io.tidemark.server.gateway;

import io.tidemark.server.binary.ListenerSettings;
import io.tidemark.server.config.Setting;
import io.tidemark.server.http.HttpSettings;
import io.tidemark.server.read.ReadSettings;

/** The content of a gateway's settings file. See docs/gateways.md. Immutable. */
public record GatewaySettings(
    @Setting(defaultValue = "heap / 8", description = "Memory for the live events of all shards")
        long recentBytes,
    @Setting(defaultValue = "512MiB", description = "One shard's part of it")
        long maxRecentBytesPerShard,
    @Setting(
            defaultValue = "heap / 3",
            min = "3MiB",
            description = "Memory for replays and snapshots")
        long relayBytes,
    @Setting(defaultValue = "16384", description = "Waits for a token or GTID in progress")
        int maxForwardedWaits,
    ReadSettings read,
    ListenerSettings binary,
    HttpSettings http) {}
