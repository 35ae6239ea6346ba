package io.tidemark.server.binary;

import io.tidemark.server.config.Setting;
import io.tidemark.server.config.SettingsBinder;
import io.tidemark.server.delivery.ServerSubscription;
import io.tidemark.server.pacing.PacingSettings;
import java.time.Duration;

/**
 * The settings of the binary protocol listener. One API key gets at most half of the connections
 * and subscriptions. journal/decisions/link-pacing.md explains the intervals. Immutable.
 */
public record ListenerSettings(
    @Setting(
            defaultValue = "cores / 2",
            defaultMin = "1",
            defaultMax = "4",
            description = "I/O threads of the binary protocol")
        int threadCount,
    @Setting(defaultValue = "8192", description = "Connections") int maxConnections,
    @Setting(defaultValue = "16384", description = "Subscriptions") int maxSubscriptions,
    @Setting(
            defaultValue = "heap / 4",
            description = "Memory for partly received requests and unsent responses")
        long maxBufferedBytes,
    @Setting(
            defaultValue = "cores / 8",
            defaultMin = "0.25",
            defaultMax = "1",
            description =
                "CPU cores for sending live events, beyond which the interval between"
                    + " batches grows to at most 10 ms")
        double eventSendCores,
    @Setting(
            defaultValue = "5ms",
            min = "0ms",
            max = ServerSubscription.MAX_POLL_INTERVAL_MS + "ms",
            description =
                "The [interval](delivery.md#pacing) between a consumer's batches of live events"
                    + " with 100 or more subscribers, while neither CPU nor link is the limit")
        Duration targetFlushInterval,
    @Setting(
            defaultValue = "50ms",
            min = "0ms",
            max = ServerSubscription.MAX_POLL_INTERVAL_MS + "ms",
            description = "The longest interval, which only a congested link needs")
        Duration maxFlushInterval) {
  public static final ListenerSettings DEFAULTS =
      SettingsBinder.createDefaults(ListenerSettings.class);

  /** Returns the pacing of live events, which the HTTP listener uses too. */
  public PacingSettings toPacingSettings() {
    return new PacingSettings(eventSendCores, targetFlushInterval, maxFlushInterval);
  }
}
