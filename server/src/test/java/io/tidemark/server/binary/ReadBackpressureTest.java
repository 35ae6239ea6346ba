package io.tidemark.server.binary;

import static io.tidemark.server.read.TestShard.HISTORY_ID;
import static io.tidemark.server.read.TestShard.TABLE;
import static io.tidemark.server.read.TestShard.createKeys;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.wire.Message;
import io.tidemark.server.read.ReadSettings;
import io.tidemark.server.read.TestShard;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ReadBackpressureTest {
  private static final int READ_COUNT = 2 * UnansweredReads.MAX_THREAD_READ_COUNT;
  private static final int SUBSCRIPTION_ID = READ_COUNT + 1;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Token TOKEN = Token.endOf(HISTORY_ID, 0, 0);

  /** One query at a time, and on a primary one key per second. */
  private final TestShard shard =
      new TestShard(
          new ReadSettings(
              1 << 24,
              Duration.ofHours(1),
              100,
              1 << 20,
              1 << 26,
              TIMEOUT,
              1,
              1 << 16,
              TIMEOUT,
              1,
              1),
          TestShard.POLICY);

  @Test
  void stopsTheEventsOfOnlyTheConnectionWhoseReadsWaitAndRefusesNoRead() throws Exception {
    try (BinaryServer server = startServer();
        RawClient slow = subscribe(server);
        RawClient other = subscribe(server)) {
      for (int id = 1; id <= READ_COUNT; id++) {
        slow.addRead(id, TOKEN, 60_000, createKeys(id));
      }
      assertThat(requestBatch(slow).events()).isEmpty();
      assertThat(requestBatch(other).events()).hasSize(1);

      int answerCount = 0;
      for (int loadedCount = 0; loadedCount < READ_COUNT; ) {
        TestShard.Load load = shard.loads.poll(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        loadedCount += load.keys().size();
        shard.completeLoad(load, 0);
      }
      int answerCountBeforeEvent = -1;
      while (answerCount < READ_COUNT || answerCountBeforeEvent < 0) {
        RawClient.Response response = slow.receiveResponse();
        if (!(response.body() instanceof EventBatch batch)) {
          answerCount += response.getRows().size();
        } else if (!batch.events().isEmpty() && answerCountBeforeEvent < 0) {
          answerCountBeforeEvent = answerCount;
        }
      }

      assertThat(answerCountBeforeEvent)
          .isGreaterThanOrEqualTo(READ_COUNT - UnansweredReads.MAX_THREAD_READ_COUNT);
    }
  }

  @Test
  void primarySendsNoEventsWhileItsReadsExceedTheirShare() throws Exception {
    shard.servingState.update(NodeRole.PRIMARY, true);
    try (BinaryServer server = startServer();
        RawClient client = subscribe(server)) {
      shard.reader.admitRead(100);

      assertThat(requestBatch(client).events()).isEmpty();

      shard.servingState.update(NodeRole.REPLICA, true);
      List<ChangeEvent> events = List.of();
      for (int count = 0; count < 100 && events.isEmpty(); count++) {
        events =
            client.receiveResponse().body() instanceof EventBatch batch ? batch.events() : events;
      }
      assertThat(events).hasSize(1);
    }
  }

  private BinaryServer startServer() throws IOException {
    return BinaryServerTest.startListener(
        shard, new ListenerSettings(1, 40, 8, 24 << 20, 0.5, Duration.ZERO, Duration.ofMillis(5)));
  }

  /** Opens a subscription that has received one event, and has no credit left. */
  private static RawClient subscribe(BinaryServer server) throws IOException {
    RawClient client = new RawClient(server.getPort());
    client.authenticate("key");
    client.addMessage(new Message.DefineTable(0, TABLE, List.of("id"), false));
    client.addMessage(
        new Message.Subscribe(SUBSCRIPTION_ID, 0, StartPosition.Named.LATEST, List.of(), false, 1));
    assertThat(((EventBatch) client.receiveResponse().body()).events()).hasSize(1);
    return client;
  }

  private static EventBatch requestBatch(RawClient client) throws IOException {
    client.addMessage(new Message.Credit(SUBSCRIPTION_ID, 30_000));
    return (EventBatch) client.receiveResponse().body();
  }
}
