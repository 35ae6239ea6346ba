package io.tidemark.server.delivery;

import io.tidemark.server.config.Setting;
import io.tidemark.server.config.SettingsBinder;

/** The limits of event delivery on one node. Immutable. */
public record StreamSettings(
    @Setting(
            defaultValue = "heap / 20",
            defaultMax = "128MiB",
            description =
                "Memory for the newest decoded transactions, each of up to an eighth of it")
        long tailBytes,
    @Setting(
            defaultValue = "heap / 20",
            defaultMax = "512MiB",
            description = "Memory for batches that subscribers behind the tail share")
        long replayCacheBytes,
    @Setting(
            defaultValue = "heap / 20",
            defaultMax = "512MiB",
            description =
                "Memory for the events of larger transactions, which their subscribers share")
        long largeTransactionCacheBytes,
    @Setting(
            defaultValue = "cores / 2",
            defaultMin = "1",
            defaultMax = "4",
            description = "Threads that decode the log for subscribers behind the tail")
        int replayThreads,
    @Setting(
            defaultValue = "1200000",
            description =
                "The rate at which those threads decode ahead of the subscribers, while the"
                    + " node has more than one. Events above 1 KiB count in proportion")
        int prefetchEventsPerSecond) {
  public static final StreamSettings DEFAULTS = SettingsBinder.createDefaults(StreamSettings.class);
}
