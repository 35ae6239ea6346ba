package io.tidemark.server.admission;

import static io.tidemark.server.read.TestShard.HISTORY_ID;
import static io.tidemark.server.read.TestShard.SCHEMA;
import static io.tidemark.server.read.TestShard.TABLE;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.SnapshotCursor;
import io.tidemark.protocol.SnapshotProgress;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.TransactionInfo;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.server.delivery.BatchEncoder;
import io.tidemark.server.delivery.Delivery;
import io.tidemark.server.delivery.EncodedBatch;
import io.tidemark.server.delivery.EventFormat;
import io.tidemark.server.delivery.EventSource;
import io.tidemark.server.delivery.ServerSubscription;
import io.tidemark.server.delivery.StreamRequest;
import io.tidemark.server.security.Principal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs an {@link AdmissionController} in steps of 1 ms, with one event per step and one link that
 * consumers and Raft share. Bytes beyond the link's queue wait in the sockets. Not thread-safe.
 */
final class OverloadSimulation implements EventSource, AdmissionController.QuorumState {
  static final long MS = 1_000_000;
  static final int LINK_QUEUE_MS = 100;
  private static final int MAX_BATCH_EVENTS = 1000;
  private static final int CREDIT_BYTES = 768 << 10;
  private static final int ROUND_MS = 5;
  private static final int PROBE_INTERVAL_MS = 150;
  private static final EncodedBatch BATCH = createBatch();

  private static final int EVENT_BYTES = measureEvent();

  /** The bytes per second of one live subscriber. */
  static final double LIVE_RATE = 1000.0 * EVENT_BYTES;

  private record Task(long timeNs, Runnable action) {}

  private record Transfer(Subscriber subscriber, int byteCount, long sendTimeNs, boolean isProbe) {}

  /** One consumer with one subscription. */
  final class Subscriber implements AdmittedSubscription.Backpressure {
    final AdmittedSubscription subscription;
    final Principal principal;
    long position;
    long eventCount;
    long maxSilenceNs;
    boolean readsBack;
    long refusalCount;
    int creditBytes = CREDIT_BYTES;

    /** A delay of this consumer's own, which its round trips include. */
    long ownDelayNs;

    private final int index = subscribers.size();
    private long unreceivedBytes;
    private long lastDeliveryNs = nowNs;
    private long probeTimeNs = nowNs - random.nextInt(PROBE_INTERVAL_MS) * MS;
    private long lastRoundTripNs;
    private boolean isAwaitingProbe;
    private boolean isReadable = true;

    private Subscriber(String keyName, StartPosition start) {
      principal = getPrincipal(keyName);
      subscription =
          controller.subscribe(
              OverloadSimulation.this,
              new StreamRequest(start, Set.of(), principal, EventFormat.BINARY),
              this,
              () -> isReadable = true);
    }

    long getLag() {
      return gatePosition - position;
    }

    @Override
    public long getTransitTimeNs(long timeNs) {
      return isAwaitingProbe ? Math.max(lastRoundTripNs, timeNs - probeTimeNs) : 0;
    }

    private void pollIfDue() {
      boolean isRound = (nowNs / MS + index) % ROUND_MS == 0;
      if ((!isReadable && !isRound) || unreceivedBytes >= creditBytes) {
        return;
      }
      isReadable = false;
      Delivery delivery = subscription.poll((int) (creditBytes - unreceivedBytes));
      if (delivery == null) {
        return;
      }
      maxSilenceNs = Math.max(maxSilenceNs, nowNs - lastDeliveryNs);
      lastDeliveryNs = nowNs;
      isReadable |= delivery.hasMore();
      position = delivery.getResumeToken().position();
      eventCount += delivery.getEventCount();
      boolean isProbe = !isAwaitingProbe && nowNs - probeTimeNs >= PROBE_INTERVAL_MS * MS;
      if (isProbe) {
        isAwaitingProbe = true;
        probeTimeNs = nowNs;
      }
      unreceivedBytes += delivery.getByteCount();
      queuedBytes += delivery.getByteCount();
      controller.getUsage(principal).recordSentBytes(delivery.getByteCount());
      transfers.add(new Transfer(this, delivery.getByteCount(), nowNs, isProbe));
    }

    private void receive(Transfer transfer) {
      unreceivedBytes -= transfer.byteCount();
      for (int count = readsBack ? transfer.byteCount() / EVENT_BYTES : 0; count > 0; count--) {
        try {
          controller.getUsage(principal).admitRead(1);
        } catch (TidemarkException e) {
          refusalCount++;
        }
      }
      if (transfer.isProbe()) {
        isAwaitingProbe = false;
        lastRoundTripNs = nowNs - transfer.sendTimeNs();
        controller.recordRoundTrip(
            nowNs - transfer.sendTimeNs() + ownDelayNs + foreignDelayNs.getAsLong(),
            subscription.isBehind());
      }
    }
  }

  final Random random;
  final AdmissionController controller;
  final List<Subscriber> subscribers = new ArrayList<>();
  double linkRate = 1e9;
  long gatePosition = 100_000_000;
  boolean isPrimary;
  boolean hasPeers = true;
  Runnable stepAction = () -> {};

  /** The part of each round trip that no traffic causes. */
  LongSupplier foreignDelayNs = () -> MS;

  private final Queue<Task> tasks = new PriorityQueue<>(Comparator.comparingLong(Task::timeNs));
  private final Queue<Transfer> transfers = new ArrayDeque<>();
  private final Map<String, Principal> principalsByName = new HashMap<>();
  private long nowNs;
  private long stallEndNs;
  private long queuedBytes;
  private double linkCreditBytes;

  /**
   * The measurements of one call of {@link #runSeconds}.
   *
   * @param queueDelaysMs the link's queueing delay in each step, in ascending order
   */
  record Result(double receivedRate, double[] queueDelaysMs) {
    double getDelayMs(double quantile) {
      return queueDelaysMs[(int) (quantile * (queueDelaysMs.length - 1))];
    }
  }

  OverloadSimulation(long seed) {
    random = new Random(seed);
    controller =
        new AdmissionController(
            this,
            () -> nowNs,
            (task, delayNs) -> tasks.add(new Task(nowNs + delayNs, task)),
            new SimpleMeterRegistry());
  }

  Principal getPrincipal(String keyName) {
    return principalsByName.computeIfAbsent(
        keyName, name -> new Principal(name, List.of(Principal.ALL_TABLES), false));
  }

  /** Adds subscribers that are {@code lag} events behind. */
  List<Subscriber> addSubscribers(int count, String keyName, long lag) {
    Token start = Token.endOf(HISTORY_ID, 0, gatePosition - lag);
    return IntStream.range(0, count)
        .mapToObj(unused -> addSubscriber(keyName, StartPosition.after(start)))
        .toList();
  }

  /** Adds a snapshot that never ends. */
  Subscriber addSnapshot(String keyName) {
    return addSubscriber(keyName, StartPosition.Named.SNAPSHOT);
  }

  /** Stops the server for half of the time, in stalls that round trips wait for. */
  void stallRandomly(double meanStallMs) {
    long[] lastStallNs = {0};
    foreignDelayNs = () -> MS + (long) (2 * random.nextDouble() * lastStallNs[0]);
    stepAction =
        () -> {
          if (nowNs > stallEndNs && random.nextDouble() < 1 / meanStallMs) {
            lastStallNs[0] = (long) (-Math.log(1 - random.nextDouble()) * meanStallMs * MS);
            stallEndNs = nowNs + lastStallNs[0];
          }
        };
  }

  Result runSeconds(int seconds) {
    double[] delaysMs = new double[seconds * 1000];
    long receivedBytes = 0;
    for (int step = 0; step < delaysMs.length; step++) {
      nowNs += MS;
      gatePosition++;
      stepAction.run();
      receivedBytes += transmitBytes();
      delaysMs[step] = getQueueDelayMs();
      if (nowNs < stallEndNs) {
        continue;
      }
      while (!tasks.isEmpty() && tasks.element().timeNs() <= nowNs) {
        tasks.remove().action().run();
      }
      subscribers.forEach(Subscriber::pollIfDue);
    }
    Arrays.sort(delaysMs);
    return new Result((double) receivedBytes / seconds, delaysMs);
  }

  @Override
  public long getPeerRoundTripNs() {
    return hasPeers ? (long) (getQueueDelayMs() * MS) + foreignDelayNs.getAsLong() : -1;
  }

  @Override
  public boolean isPrimary() {
    return isPrimary;
  }

  @Override
  public long getGatePosition() {
    return gatePosition;
  }

  @Override
  public ServerSubscription subscribe(StreamRequest request, Runnable onReadable) {
    Token start = request.from().getLogToken();
    return new ServerSubscription() {
      private long position = start == null ? gatePosition : start.position();
      private boolean isStarted;

      @Override
      public @Nullable Delivery poll(int maxBytes) {
        long availableCount = start == null ? Long.MAX_VALUE : gatePosition - position;
        int maxCount = isStarted ? Math.min(MAX_BATCH_EVENTS, 1 + maxBytes / EVENT_BYTES) : 0;
        int count = (int) Math.min(availableCount, maxCount);
        if (isStarted && count == 0) {
          return null;
        }
        isStarted = true;
        position = start == null ? gatePosition : position + count;
        Token token = Token.endOf(HISTORY_ID, 0, position);
        Delivery delivery = new Delivery(token);
        delivery.addRange(BATCH, 0, count);
        delivery.setHasMore(count < availableCount);
        if (start == null) {
          delivery.setSnapshot(new SnapshotProgress(new SnapshotCursor(token, new byte[1]), 0, 0));
        }
        return delivery;
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public void addListener(Runnable listener) {}

  @Override
  public void removeListener(Runnable listener) {}

  private Subscriber addSubscriber(String keyName, StartPosition start) {
    Subscriber subscriber = new Subscriber(keyName, start);
    subscribers.add(subscriber);
    return subscriber;
  }

  private double getQueueDelayMs() {
    return Math.min(LINK_QUEUE_MS, Math.max(0, 1000 * (queuedBytes - linkCreditBytes) / linkRate));
  }

  private long transmitBytes() {
    long byteCount = 0;
    linkCreditBytes += linkRate / 1000;
    while (!transfers.isEmpty() && transfers.element().byteCount() <= linkCreditBytes) {
      Transfer transfer = transfers.remove();
      linkCreditBytes -= transfer.byteCount();
      queuedBytes -= transfer.byteCount();
      byteCount += transfer.byteCount();
      transfer.subscriber().receive(transfer);
    }
    linkCreditBytes = transfers.isEmpty() ? 0 : linkCreditBytes;
    return byteCount;
  }

  private static int measureEvent() {
    Delivery delivery = new Delivery(Token.endOf(HISTORY_ID, 0, 0));
    delivery.addRange(BATCH, 0, 1);
    return delivery.getByteCount();
  }

  private static EncodedBatch createBatch() {
    Token token = new Token(HISTORY_ID, 0, 1, 0);
    Row row = Row.of(SCHEMA, 1, "x".repeat(200));
    var transaction = new TransactionInfo("", 0, 1);
    var event =
        new ChangeEvent(
            token, Operation.CREATE, TABLE, SCHEMA, Key.of(1), null, row, null, transaction);
    return BatchEncoder.encode(
        Collections.nCopies(MAX_BATCH_EVENTS, event), token, EventFormat.BINARY);
  }
}
