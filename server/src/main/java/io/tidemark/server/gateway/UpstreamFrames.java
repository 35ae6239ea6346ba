package io.tidemark.server.gateway;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.HeapLimit;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.stream.LargeEventLimiter;

/** Bounds the memory of the frames that a gateway receives from nodes. Thread-safe. */
final class UpstreamFrames {
  /** A relayed frame and its encoding for the subscriber are in memory together. */
  private static final int HEAP_DIVISOR = 7;

  private static final long MAX_RELAYED_BYTES = Runtime.getRuntime().maxMemory() / HEAP_DIVISOR;

  private UpstreamFrames() {}

  /**
   * Allocates a frame of a shard's live subscription, or throws {@code REQUEST_TOO_LARGE} if it is
   * too large for a {@link RecentEvents} of {@code recentBytes}. It uses no shared limit, so that a
   * slow subscriber cannot delay live events.
   */
  static byte[] allocateLiveFrame(int frameBytes, long recentBytes) {
    if (frameBytes >= LargeEventLimiter.LARGE_FRAME_BYTES
        && frameBytes > Math.min(recentBytes, HeapLimit.LARGE_BUFFER_BYTES)) {
      throw TidemarkException.of(
          ErrorCode.REQUEST_TOO_LARGE,
          "a batch of " + frameBytes + " bytes is too large to retain");
    }
    return new byte[frameBytes];
  }

  /**
   * Allocates a frame of a read or of one subscriber's events.
   *
   * @throws TidemarkException {@code REQUEST_TOO_LARGE} if it can never fit, or {@code OVERLOADED}
   *     while other frames hold the memory
   */
  static byte[] allocateRelayedFrame(int frameBytes) {
    if (frameBytes > MAX_RELAYED_BYTES) {
      throw TidemarkException.of(
          ErrorCode.REQUEST_TOO_LARGE,
          "an event or result of %d bytes exceeds the limit of %d bytes, which is 1/%d of the gateway's heap (-Xmx)"
              .formatted(frameBytes, MAX_RELAYED_BYTES, HEAP_DIVISOR));
    }
    return LargeEventLimiter.SHARED.allocateArray(frameBytes);
  }
}
