package io.tidemark.testkit.replay;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.wire.EventCodec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32C;

/**
 * Replays a whole {@link OrderArchive} from each copy beside live traffic. It fails if a position
 * is missing or the copies differ in any byte of an event.
 */
public final class LongLogBenchmark {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(30);
  private static final int IDLE_S = 5;
  private static final int SEEK_COUNT = 5;

  private record Digest(Token lastToken, long checksum) {}

  private LongLogBenchmark() {}

  /**
   * Arguments: those of {@link ArchiveCluster}, the archive's event count, and the seconds of live
   * traffic.
   */
  public static void main(String[] arguments) throws Exception {
    var cluster = new ArchiveCluster(arguments);
    cluster.waitForReplicas();
    long eventCount = Long.parseLong(arguments[2]);
    int durationS = Integer.parseInt(arguments[3]);
    Set<Digest> digests = new HashSet<>();
    BitSet replaySeconds = new BitSet();
    try (var load = new LiveLoad(cluster, durationS)) {
      LiveLoad.sleepUntil(load.getStartTime());
      for (ClientConfig.Node node : cluster.getNodes()) {
        int firstSecond = replaySeconds.length() + IDLE_S;
        Instant startTime = load.getStartTime().plusSeconds(firstSecond);
        LiveLoad.sleepUntil(startTime);
        try (TidemarkClient client = cluster.connectClient(List.of(node))) {
          Digest digest = replayArchive(client, eventCount);
          long elapsedMs = Duration.between(startTime, Instant.now()).toMillis();
          replaySeconds.set(firstSecond, firstSecond + 1 + (int) (elapsedMs / 1000));
          digests.add(digest);
          System.out.printf(
              "%s: checksum %x, %d events/s, first event after a seek in %s ms%n",
              node.id(),
              digest.checksum(),
              eventCount * 1000 / elapsedMs,
              measureSeeksMs(client, digest.lastToken()));
        }
      }
      System.out.println("alone: " + load.formatLatency(second -> !replaySeconds.get(second)));
      System.out.println("beside a replay: " + load.formatLatency(replaySeconds::get));
    }
    if (digests.size() != 1) {
      throw new IllegalStateException("the copies differ: " + digests);
    }
    if (replaySeconds.length() > durationS) {
      throw new IllegalStateException(
          "the replays need %d s of live traffic, not %d"
              .formatted(replaySeconds.length(), durationS));
    }
  }

  private static Digest replayArchive(TidemarkClient client, long eventCount)
      throws InterruptedException {
    var checksum = new CRC32C();
    ByteBuf buffer = Unpooled.buffer();
    ChangeEvent previous = null;
    try (Subscription subscription = subscribe(client, StartPosition.earliest())) {
      for (long receivedCount = 0; ; ) {
        for (ChangeEvent event : pollEvents(subscription)) {
          if (event.key() == null) {
            continue;
          }
          if (previous != null) {
            checkSuccessor(previous, event.token());
          }
          previous = event;
          EventCodec.writeEvent(buffer.clear(), event);
          checksum.update(buffer.array(), 0, buffer.writerIndex());
          if (++receivedCount == eventCount) {
            return new Digest(event.token(), checksum.getValue());
          }
        }
      }
    }
  }

  private static void checkSuccessor(ChangeEvent previous, Token token) {
    Token previousToken = previous.token();
    int expectedIndex = (previousToken.index() + 1) % previous.transaction().eventCount();
    long expectedPosition = previousToken.position() + (expectedIndex == 0 ? 1 : 0);
    if (token.position() != expectedPosition || token.index() != expectedIndex) {
      throw new IllegalStateException(
          "expected event %d of position %d, but received event %d of position %d"
              .formatted(expectedIndex, expectedPosition, token.index(), token.position()));
    }
  }

  private static List<Long> measureSeeksMs(TidemarkClient client, Token lastToken)
      throws InterruptedException {
    List<Long> durationsMs = new ArrayList<>();
    for (int index = 1; index <= SEEK_COUNT; index++) {
      long position = lastToken.position() * index / (SEEK_COUNT + 1);
      Token token = Token.endOf(lastToken.historyId(), lastToken.shard(), position);
      long startNs = System.nanoTime();
      try (Subscription subscription = subscribe(client, StartPosition.after(token))) {
        long firstPosition = pollEvents(subscription).get(0).token().position();
        durationsMs.add((System.nanoTime() - startNs) / 1_000_000);
        if (firstPosition != position + 1) {
          throw new IllegalStateException(
              "a subscription after position %d starts at %d".formatted(position, firstPosition));
        }
      }
    }
    return durationsMs;
  }

  private static Subscription subscribe(TidemarkClient client, StartPosition from) {
    return client.subscribe(
        SubscriptionRequest.builder().table(OrderArchive.TABLE).from(from).build());
  }

  private static List<ChangeEvent> pollEvents(Subscription subscription)
      throws InterruptedException {
    List<ChangeEvent> events = subscription.poll(POLL_TIMEOUT);
    if (events.isEmpty()) {
      throw new IllegalStateException("no event arrived within " + POLL_TIMEOUT);
    }
    return events;
  }
}
