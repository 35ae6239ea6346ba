package io.tidemark.client.internal.transport;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.wire.Frames;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/**
 * Decodes only a few of one connection's event frames per poll of the sockets while many of its
 * requests are unanswered. The results that follow those frames are then handled first, so a
 * consumer that is behind has few live objects. No frame waits for a result, and credit bounds the
 * frames. See journal/decisions/hot-path.md. Confined to the connection's event loop.
 */
final class EventBacklog {
  /** From this number of requests and undelivered events on, frames are queued. */
  static final int MAX_PENDING_COUNT = 2_048;

  /** The frames of one poll end after this size. */
  static final int QUANTUM_BYTES = 32 << 10;

  /** By subscription, so that one shard's backlog does not delay the others. */
  private final RoundRobinQueue<ByteBuf> frames =
      new RoundRobinQueue<>(QUANTUM_BYTES, ByteBuf::readableBytes);

  private final IntSupplier requestCount;
  private final Consumer<ByteBuf> frameHandler;
  private final Executor nextIteration;
  private int undeliveredEventCount;
  private boolean isReleaseScheduled;

  /** Creates a backlog; {@code nextIteration} runs a task after the next poll of the sockets. */
  EventBacklog(IntSupplier requestCount, Consumer<ByteBuf> frameHandler, Executor nextIteration) {
    this.requestCount = requestCount;
    this.frameHandler = frameHandler;
    this.nextIteration = nextIteration;
  }

  boolean isEmpty() {
    return frames.isEmpty();
  }

  /** Passes {@code frame} to the handler, now or later. */
  void addFrame(ByteBuf frame) {
    if (frames.isEmpty() && requestCount.getAsInt() + undeliveredEventCount < MAX_PENDING_COUNT) {
      frameHandler.accept(frame);
    } else {
      frames.add(Frames.getId(frame, 0), frame);
      scheduleRelease();
    }
  }

  /** Changes the number of decoded events that later iterations will deliver. */
  void addUndeliveredEvents(int eventCount) {
    undeliveredEventCount += eventCount;
  }

  /** Handles all frames, so that a frame which must follow them can be handled. */
  void flushFrames() {
    while (!frames.isEmpty()) {
      handleNextFrame();
    }
  }

  void discardFrames() {
    frames.clear();
  }

  private void scheduleRelease() {
    if (!isReleaseScheduled && !frames.isEmpty()) {
      isReleaseScheduled = true;
      nextIteration.execute(this::releaseQuantum);
    }
  }

  private void releaseQuantum() {
    isReleaseScheduled = false;
    int handledBytes = 0;
    while (!frames.isEmpty() && handledBytes < QUANTUM_BYTES && undeliveredEventCount == 0) {
      handledBytes += handleNextFrame();
    }
    scheduleRelease();
  }

  /** Returns the frame's size. */
  private int handleNextFrame() {
    ByteBuf frame = Objects.requireNonNull(frames.poll());
    int frameBytes = frame.readableBytes();
    if (frames.isEmpty()) {
      discardFrames(); // Forgets the ids of the subscriptions.
    }
    frameHandler.accept(frame);
    return frameBytes;
  }
}
