package io.tidemark.server.gateway;

import io.tidemark.client.internal.transport.FrameAllocator;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.HeapLimit;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.delivery.UpstreamFrames;
import io.tidemark.server.limit.MemoryBudget;

/** Bounds the memory of the frames that a gateway receives from nodes. Thread-safe. */
final class FrameAllocators {
  private FrameAllocators() {}

  /**
   * Allocates a frame of a shard's live subscription, or throws {@code REQUEST_TOO_LARGE} if it is
   * too large for a {@link RecentEvents} of {@code recentBytes}. It uses no shared limit, so that a
   * slow subscriber cannot delay live events.
   */
  static byte[] allocateLiveFrame(int frameBytes, long recentBytes) {
    if (frameBytes >= MemoryBudget.LARGE_ARRAY_BYTES
        && frameBytes > Math.min(recentBytes, HeapLimit.LARGE_BUFFER_BYTES)) {
      throw TidemarkException.of(
          ErrorCode.REQUEST_TOO_LARGE,
          "a batch of " + frameBytes + " bytes is too large to retain");
    }
    return new byte[frameBytes];
  }

  /** Returns the allocator for relayed events, whose large rows are not copied. */
  static FrameAllocator createForEvents(MemoryBudget memory) {
    return new UpstreamFrames(memory, length -> checkSize("an event", length, HeapLimit.FRAME));
  }

  /** Returns the allocator for results, each of which is in memory together with its encoding. */
  static FrameAllocator createForResults(MemoryBudget memory) {
    return new UpstreamFrames(memory, length -> checkSize("a result", length, HeapLimit.ROW));
  }

  private static void checkSize(String description, int frameBytes, HeapLimit limit) {
    if (frameBytes > limit.getMaxBytes()) {
      throw TidemarkException.of(
          ErrorCode.REQUEST_TOO_LARGE,
          "%s of %d bytes exceeds the limit of %d bytes, which depends on the gateway's heap (-Xmx)"
              .formatted(description, frameBytes, limit.getMaxBytes()));
    }
  }
}
