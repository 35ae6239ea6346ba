package io.tidemark.server.supervisor;

import io.tidemark.server.config.Setting;

/** The limits on MySQL's use of the disk. Immutable. */
public record StorageSettings(
    @Setting(
            defaultValue = "4GiB",
            description =
                "The size above which MySQL's oldest binlog files are deleted, or half of the"
                    + " free disk space if that is less")
        long maxBinlogBytes,
    @Setting(
            defaultValue = "100MiB",
            min = "1MiB",
            description =
                "The rate at which a clone or a backup copies data, and a node sends its log to archives")
        long cloneBytesPerSecond) {}
