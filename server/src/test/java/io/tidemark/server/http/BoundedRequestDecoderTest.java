package io.tidemark.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tidemark.server.limit.MemoryAccount;
import io.tidemark.server.limit.MemoryBudget;
import org.junit.jupiter.api.Test;

class BoundedRequestDecoderTest {
  private static final int BUDGET_BYTES = 100_000;
  private static final String SMALL_REQUEST = "GET / HTTP/1.1\r\n\r\n";

  private final MemoryAccount sharedBytes =
      new MemoryBudget(new SimpleMeterRegistry()).getAccount("heads", BUDGET_BYTES);

  @Test
  void sharesOneBudgetAmongLargeHeadsAndReturnsItOnClose() {
    String unfinishedHead = "GET /" + "x".repeat(30_000) + " HTTP/1.1\r\n";
    EmbeddedChannel first = sendText(unfinishedHead, false);
    assertThat(first.isActive()).isTrue();
    assertThat(sendText(unfinishedHead, false).isActive()).isFalse();
    assertThat(sendText("GET / HTTP/1.1\r\n" + "a: b\r\n".repeat(1000), false).isActive())
        .isFalse();

    first.close();
    assertThat(sharedBytes.getUsedBytes()).isZero();
  }

  @Test
  void chargesSmallRequestsOnlyWhileTheyAreQueued() {
    String largeBody = "POST / HTTP/1.1\r\nContent-Length: 500000\r\n\r\n" + "\n".repeat(500_000);
    assertThat(sendText(largeBody + SMALL_REQUEST.repeat(1000), false).isActive()).isTrue();
    assertThat(sharedBytes.getUsedBytes()).isZero();
    assertThat(sendText(SMALL_REQUEST.repeat(1000), true).isActive()).isFalse();
  }

  private EmbeddedChannel sendText(String text, boolean hasQueuedRequests) {
    var channel =
        new EmbeddedChannel(new BoundedRequestDecoder(sharedBytes, () -> hasQueuedRequests));
    channel.writeInbound(Unpooled.copiedBuffer(text, UTF_8));
    channel.releaseInbound();
    return channel;
  }
}
