package io.tidemark.client.internal.transport;

/**
 * Supplies the arrays of received frames, so that a node or gateway can bound them. Thread-safe.
 */
@FunctionalInterface
public interface FrameAllocator {
  /**
   * Returns an array of {@code length} bytes. If this throws a {@code TidemarkException}, the frame
   * is discarded, and its read or subscription handles the exception like an error from the node.
   */
  byte[] allocateFrame(int length);

  /** Called once the frame is handled or abandoned. Decoded rows can still share {@code array}. */
  default void releaseFrame(byte[] array) {}
}
