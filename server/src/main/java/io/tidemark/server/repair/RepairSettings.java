package io.tidemark.server.repair;

import io.tidemark.server.config.Setting;
import java.time.Duration;

/** The pace and the limits of comparisons. Immutable. */
public record RepairSettings(
    @Setting(
            defaultValue = "2",
            min = "0",
            max = "100",
            description =
                "The share of time in which the background comparison runs a query on each copy."
                    + " With 0, only `check` finds a difference that left no trace in the log")
        double backgroundPercent,
    @Setting(
            defaultValue = "20s",
            min = "100ms",
            description = "The minimum time between two background comparisons of one table")
        Duration tableInterval,
    @Setting(
            defaultValue = "cores",
            defaultMax = "4",
            max = "8",
            description = "Connections to each copy that `check` uses")
        int checkConnections,
    @Setting(
            defaultValue = "10m",
            min = "1s",
            max = "24h",
            description =
                "The time limit of one comparison query, and so of its snapshot."
                    + " A table without a primary key is read by one query")
        Duration queryTimeout) {}
