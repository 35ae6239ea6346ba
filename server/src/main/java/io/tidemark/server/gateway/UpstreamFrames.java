package io.tidemark.server.gateway;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.HeapLimit;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.stream.LargeEventLimiter;

/** Bounds the memory of the frames that a gateway receives from nodes. Thread-safe. */
final class UpstreamFrames {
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

  /** Allocates a frame of one subscriber's events, whose large rows are relayed without a copy. */
  static byte[] allocateEventFrame(int frameBytes) {
    return allocateRelayedFrame("an event", frameBytes, HeapLimit.FRAME);
  }

  /** Allocates a frame of a read, which is in memory together with its encoding for the reader. */
  static byte[] allocateResultFrame(int frameBytes) {
    return allocateRelayedFrame("a result", frameBytes, HeapLimit.ROW);
  }

  /**
   * Throws {@code REQUEST_TOO_LARGE} above {@code limit}, or {@code OVERLOADED} while other frames
   * hold the memory.
   */
  private static byte[] allocateRelayedFrame(String description, int frameBytes, HeapLimit limit) {
    if (frameBytes > limit.getMaxBytes()) {
      throw TidemarkException.of(
          ErrorCode.REQUEST_TOO_LARGE,
          "%s of %d bytes exceeds the limit of %d bytes, which depends on the gateway's heap (-Xmx)"
              .formatted(description, frameBytes, limit.getMaxBytes()));
    }
    return LargeEventLimiter.SHARED.allocateArray(frameBytes);
  }
}
