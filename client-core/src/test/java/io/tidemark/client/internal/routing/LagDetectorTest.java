package io.tidemark.client.internal.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.client.internal.routing.NodeSelector.NodeState;
import io.tidemark.client.internal.transport.Connection;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.wire.Message;
import io.tidemark.protocol.wire.MessageCodec;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class LagDetectorTest {
  private static final long STREAM_POSITION = 10;

  @Example
  void leavesAFrozenReplicaBeforeItsPingTimesOut() {
    Simulation simulation = new Simulation(1, STREAM_POSITION + 1, /* isFrozen= */ true);

    assertThat(simulation.hasMovedBy(280)).isFalse();
    assertThat(simulation.hasMovedBy(350)).isTrue();
  }

  @Example
  void staysOnASilentReplicaWhileItsPeerHasNothingNewer() {
    assertThat(new Simulation(1, STREAM_POSITION, /* isFrozen= */ true).hasMovedBy(2000)).isFalse();
  }

  @Property(seed = "1", tries = 100)
  void staysOnAReplicaThatAnswersAsFastAsItsPeer(
      @ForAll @IntRange(min = 1, max = 1000) int roundTripMs) {
    Simulation simulation = new Simulation(roundTripMs, STREAM_POSITION + 1, /* isFrozen= */ false);

    assertThat(simulation.hasMovedBy(5000)).isFalse();
  }

  /** Two replicas at one position, of which the active one may be frozen from the start. */
  private static final class Simulation implements LagDetector.Transport {
    private static final int TICK_MS = 10;

    private record Response(long timeMs, int node, Connection.Exchange exchange) {}

    private final TickClock clock = new TickClock(Long.MAX_VALUE, 0);
    private final NodeSelector selector = new NodeSelector(2, new Random(1));
    private final LagDetector detector = new LagDetector(selector, this, clock);
    private final Queue<Response> responses = new ArrayDeque<>();
    private final long[] lastReceiveTimesNs = new long[2];
    private final int roundTripMs;
    private final Token visibleToken;
    private final boolean isFrozen;
    private final int initialNode;
    private long timeMs;

    Simulation(int roundTripMs, long visiblePosition, boolean isFrozen) {
      this.roundTripMs = roundTripMs;
      this.isFrozen = isFrozen;
      visibleToken = Token.endOf(1, 0, visiblePosition);
      selector.setState(0, NodeState.REPLICA, 0);
      selector.setState(1, NodeState.REPLICA, 0);
      initialNode = selector.getActiveNode();
      detector.recordToken(Token.endOf(1, 0, STREAM_POSITION));
    }

    boolean hasMovedBy(long endMs) {
      while (timeMs < endMs && selector.getActiveNode() == initialNode) {
        timeMs += TICK_MS;
        clock.advanceTime(MILLISECONDS.toNanos(timeMs));
        detector.onTick(true);
        while (!responses.isEmpty() && responses.element().timeMs() <= timeMs) {
          Response response = responses.remove();
          lastReceiveTimesNs[response.node()] = clock.getTimeNs();
          ByteBuf frame = Unpooled.buffer();
          MessageCodec.writeMessage(frame, new Message.WaitResult(1, visibleToken, ""));
          response.exchange().onFrame(null, frame);
        }
      }
      return selector.getActiveNode() != initialNode;
    }

    @Override
    public void sendWait(int node, Token token, int timeoutMs, Connection.Exchange exchange) {
      if (!isFrozen || node != initialNode) {
        responses.add(new Response(timeMs + roundTripMs, node, exchange));
      }
    }

    @Override
    public boolean isSilentFor(int node, long durationNs) {
      return clock.hasElapsed(lastReceiveTimesNs[node], durationNs);
    }
  }
}
