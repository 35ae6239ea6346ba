package io.tidemark.client.internal.transport;

import static io.tidemark.client.internal.transport.EventBacklog.MAX_PENDING_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.wire.FrameType;
import io.tidemark.protocol.wire.Frames;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class EventBacklogTest {
  private static final int FRAMES_PER_QUANTUM = 4;

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final List<Integer> handledIds = new ArrayList<>();
  private final int[] addedCounts = new int[3];
  private final int[] handledCounts = new int[3];
  private int requestCount = MAX_PENDING_COUNT;
  private final EventBacklog backlog =
      new EventBacklog(() -> requestCount, this::handleFrame, tasks::add);

  @Test
  void framesAreHandledAtOnceWhileFewRequestsAreUnanswered() {
    requestCount--;
    addFrames(1, 100);
    assertThat(handledIds).hasSize(100);
    assertThat(tasks).isEmpty();
  }

  @Test
  void eachIterationHandlesOneQuantumInOrderWithoutAnyResult() {
    addFrames(1, 40);
    requestCount = 0;
    addFrames(1, 40);
    requestCount = 50_000;

    for (int expectedCount = 0; expectedCount < 80; expectedCount += FRAMES_PER_QUANTUM) {
      assertThat(handledIds).hasSize(expectedCount);
      tasks.remove().run();
    }
    assertThat(handledIds).hasSize(80);
    assertThat(tasks).isEmpty();
  }

  @Test
  void undeliveredEventsPrecedeFurtherFrames() {
    requestCount = 0;
    backlog.addUndeliveredEvents(MAX_PENDING_COUNT);
    addFrames(1, 1);
    tasks.remove().run();
    assertThat(handledIds).isEmpty();

    backlog.addUndeliveredEvents(-MAX_PENDING_COUNT);
    tasks.remove().run();
    assertThat(handledIds).hasSize(1);
  }

  @Test
  void backlogOfOneSubscriptionDoesNotDelayAnother() {
    addFrames(1, 100);
    addFrames(2, 1);
    backlog.flushFrames();
    assertThat(handledIds).hasSize(101);
    assertThat(handledIds.indexOf(2)).isEqualTo(FRAMES_PER_QUANTUM);
  }

  private void addFrames(int subscriptionId, int frameCount) {
    for (int index = 0; index < frameCount; index++) {
      ByteBuf frame = Unpooled.buffer();
      Frames.beginFrame(frame, FrameType.EVENTS, subscriptionId);
      frame.writeInt(addedCounts[subscriptionId]++);
      backlog.addFrame(frame.writeZero(EventBacklog.QUANTUM_BYTES / FRAMES_PER_QUANTUM));
    }
  }

  private void handleFrame(ByteBuf frame) {
    int id = Frames.getId(frame, 0);
    assertThat(frame.getInt(Frames.HEADER_BYTES)).isEqualTo(handledCounts[id]++);
    handledIds.add(id);
  }
}
