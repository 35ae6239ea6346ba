package io.tidemark.server.http;

import io.tidemark.server.config.Setting;
import io.tidemark.server.config.SettingsBinder;
import java.time.Duration;

/**
 * The limits of the HTTP listener. One API key can use half of {@code maxConnections} and of {@code
 * maxBufferedBytes}. Immutable.
 */
public record HttpSettings(
    @Setting(
            defaultValue = "cores / 2",
            defaultMin = "1",
            defaultMax = "4",
            description = "I/O threads of the HTTP API")
        int ioThreads,
    @Setting(
            defaultValue = {"heap / 256KiB", "files / 5"},
            defaultMax = "4096",
            min = "2",
            description = "Connections")
        int maxConnections,
    @Setting(defaultValue = "1MiB", description = "One request body") int maxRequestBytes,
    @Setting(
            defaultValue = "heap / 16",
            defaultMax = "256MiB",
            min = "max_request_bytes * 2",
            description = "Memory for the bodies of requests and responses in progress")
        long maxBufferedBytes,
    @Setting(
            defaultValue = "75s",
            min = "1ms",
            description =
                "The time in which a client must receive a response and send its next" + " request")
        Duration idleTimeout) {
  public static final HttpSettings DEFAULTS = SettingsBinder.createDefaults(HttpSettings.class);
}
