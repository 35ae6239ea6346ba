package io.tidemark.server.binary;

import static io.tidemark.server.read.TestShard.HISTORY_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Gauge;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.wire.Message;
import io.tidemark.server.delivery.Delivery;
import io.tidemark.server.delivery.EventSource;
import io.tidemark.server.delivery.ServerSubscription;
import io.tidemark.server.delivery.StreamRequest;
import io.tidemark.server.read.TestShard;
import java.util.List;
import org.junit.jupiter.api.Test;

class RoundTripSamplingTest {
  /** Has a heartbeat at every poll. */
  private static final class HeartbeatSource implements EventSource {
    @Override
    public ServerSubscription subscribe(StreamRequest request, Runnable onReadable) {
      return new ServerSubscription() {
        @Override
        public Delivery poll(int maxBytes) {
          return new Delivery(Token.endOf(HISTORY_ID, 0, 0));
        }

        @Override
        public void close() {}
      };
    }

    @Override
    public void addListener(Runnable listener) {}

    @Override
    public void removeListener(Runnable listener) {}
  }

  @Test
  void measuresTheRoundTripToJavaClientsAndSendsNoProbeToOthers() throws Exception {
    var shard = new TestShard(TestShard.createSettings(8 << 20, 100_000, 100), TestShard.POLICY);
    try (var server =
            BinaryServerTest.startListener(
                shard, ListenerSettings.DEFAULTS, new HeartbeatSource());
        var baseClient = new RawClient(server.getPort())) {
      var node =
          new ClientConfig.Node(
              "s0-a", "127.0.0.1:" + server.getPort(), "http://127.0.0.1:1", "127.0.0.1:1");
      var shards = List.of(new ClientConfig.Shard(0, List.of(node)));
      var config = new ClientConfig("key", null, null, null, shards, List.of());
      try (var client = TidemarkClient.connect(config)) {
        client.subscribe(SubscriptionRequest.builder().from(StartPosition.earliest()).build());
        baseClient.authenticate("key");
        baseClient.addMessage(
            new Message.Subscribe(1, 0, StartPosition.earliest(), List.of(), false, 1 << 20));
        Gauge roundTrip = shard.registry.get("tidemark.pacing.round.trip.seconds").gauge();

        for (int frameCount = 0; roundTrip.value() == 0; frameCount++) {
          assertThat(frameCount).isLessThan(100);
          assertThat(baseClient.receiveResponse().body()).isInstanceOf(EventBatch.class);
        }
      }
    }
  }
}
