package io.tidemark.server.consensus.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PeerLinkTest {
  @ParameterizedTest
  @CsvSource({"0, false", "16, true"})
  void refusesAPeerWhoseKeepaliveHasNoIncarnation(
      int bodyLength, boolean isAccepted, @TempDir Path directory) {
    var link = new PeerLink("b", "", new Incarnations(directory.resolve("incarnations")));
    var channel = new EmbeddedChannel(link.createHandler());

    channel.writeInbound(new Frame(Frame.RESPONSE, Frame.KEEPALIVE_TYPE, 0, new byte[bodyLength]));

    assertThat(channel.isOpen()).isEqualTo(isAccepted);
  }
}
