package io.tidemark.server.binlog;

import io.tidemark.server.config.Setting;

/** The limits of a node's binlog address. Immutable. */
public record BinlogSettings(
    @Setting(
            defaultValue = "32",
            max = "1000",
            description = "The connections to a node's [binlog address](binlog-source.md)")
        int maxConnections,
    @Setting(
            defaultValue = "25",
            max = "100",
            description =
                "The share of a node's cores that the streams of its binlog readers may use")
        int cpuPercent) {}
