package io.tidemark.client;

/**
 * The bytes that a client has sent and received since it was created, including those of TLS.
 * Immutable and thread-safe.
 *
 * @param crossZoneBytes the part of {@code totalBytes} for which the client and the server had
 *     zones, and these differed
 */
public record ClientTraffic(long totalBytes, long crossZoneBytes) {}
