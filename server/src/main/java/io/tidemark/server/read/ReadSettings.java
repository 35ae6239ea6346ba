package io.tidemark.server.read;

import io.tidemark.server.config.Setting;
import io.tidemark.server.config.SettingsBinder;
import java.time.Duration;

/** The limits of the read path. Immutable. */
public record ReadSettings(
    @Setting(defaultValue = "heap / 8", description = "The row cache") long cacheBytes,
    @Setting(
            defaultValue = "1h",
            min = "1s",
            max = "30d",
            description = "How long the row cache serves a row after its last change or query")
        Duration maxCacheAge,
    @Setting(defaultValue = "10000", description = "Keys in one read") int maxKeysPerRead,
    @Setting(defaultValue = "16MiB", description = "The largest result of more than one row")
        long maxResultBytes,
    @Setting(
            defaultValue = "heap / 8",
            description = "Memory for one listener's unanswered reads and waits")
        long maxWaitingBytes,
    @Setting(defaultValue = "60s", min = "1ms", description = "The longest wait for visibility")
        Duration maxWait,
    @Setting(
            defaultValue = "cores / 2",
            defaultMin = "4",
            defaultMax = "12",
            description = "Concurrent queries on a replica's MySQL")
        int queryConcurrency,
    @Setting(
            defaultValue = "131072",
            min = "max_keys_per_read",
            description = "Keys that wait for a query")
        int maxQueuedKeys,
    @Setting(
            defaultValue = "3s",
            min = "1ms",
            description = "How long a cache miss waits for its query")
        Duration queryTimeout,
    @Setting(defaultValue = "1", description = "Concurrent queries on a primary's MySQL")
        int primaryQueryConcurrency,
    @Setting(
            defaultValue = "200000",
            description = "Keys that a primary reads per second; an uncached key counts as 10")
        int primaryKeysPerSecond) {
  public static final ReadSettings DEFAULTS = SettingsBinder.createDefaults(ReadSettings.class);
}
