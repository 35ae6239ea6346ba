package io.tidemark.server.pacing;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.server.binary.ListenerSettings;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.DoubleUnaryOperator;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/**
 * A server whose production {@link DeliveryQueue}s feed consumers over one link, on a simulated
 * clock. The link serves the packets of both directions from one queue. Consumers read each
 * delivery back, and acknowledge every second packet that they do not answer.
 */
final class LinkSimulation {
  static final long MS = 1_000_000;
  private static final int THREAD_COUNT = 3;
  private static final long WRITE_COST_NS = 15_000;

  /** TCP merges further writes of a connection with this many unanswered deliveries. */
  private static final int CONGESTION_WINDOW = 10;

  /** The percentiles and rates of one {@link #measure} call. */
  record Result(
      double meanIntervalMs,
      double linkDelayP99Ms,
      double readBackP50Ms,
      double readBackP99Ms,
      double packetsPerSecond,
      double packetsPerDelivery) {}

  private record Task(long timeNs, long sequence, Runnable action) {}

  final Random random;
  final PacingController controller;

  /** The link's capacity. */
  double packetsPerSecond = 1e9;

  /** The link's soft limit: a further delay per packet, from the packets of the last 50 ms. */
  DoubleUnaryOperator delayMsByRate = rate -> 0;

  /** A delay of each packet that the server's traffic does not cause. */
  LongSupplier noiseNs = () -> 0;

  /** The mean time between groups of committed events. */
  long commitIntervalNs = MS;

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::timeNs).thenComparing(Task::sequence));
  private final List<DeliveryQueue> queues = new ArrayList<>();
  private final List<Long> commitTimesNs = new ArrayList<>();
  private final List<Consumer> consumers = new ArrayList<>();
  private LongStream.Builder linkDelaysNs = LongStream.builder();
  private LongStream.Builder readBackTimesNs = LongStream.builder();
  // Near the overflow, because only differences of System.nanoTime are meaningful.
  private final long clockOffsetNs = Long.MAX_VALUE - 5_000 * MS;
  private long nowNs;
  private long threadBusyNs;
  private long taskCount;
  private long linkFreeTimeNs;
  private double recentPacketRate;
  private long lastPacketTimeNs;
  private long packetCount;
  private long deliveryCount;

  LinkSimulation(long seed) {
    random = new Random(seed);
    PacingSettings defaults = ListenerSettings.DEFAULTS.toPacingSettings();
    controller =
        new PacingController(
            new PacingSettings(0.75, defaults.targetInterval(), defaults.maxInterval()),
            () -> clockOffsetNs + nowNs + threadBusyNs,
            new SimpleMeterRegistry());
    for (int thread = 0; thread < THREAD_COUNT; thread++) {
      queues.add(new DeliveryQueue(controller, THREAD_COUNT, new SimulatedEventLoop()));
    }
    commitEvents();
  }

  /** Connects consumers within one second, and includes them in the measured read-backs. */
  void addConsumers(int count, double roundTripMs) {
    addConsumers(count, roundTripMs, () -> 0, true);
  }

  void addConsumers(int count, double roundTripMs, LongSupplier stallNs, boolean isMeasured) {
    for (int index = 0; index < count; index++) {
      schedule(
          (long) (random.nextDouble() * 1_000 * MS),
          () -> consumers.add(new Consumer((long) (roundTripMs * MS / 2), stallNs, isMeasured)));
    }
  }

  long drawExponentialNs(double meanMs) {
    return (long) (-Math.log(1 - random.nextDouble()) * meanMs * MS);
  }

  long getTimeNs() {
    return nowNs;
  }

  Result measure(double durationS) {
    linkDelaysNs = LongStream.builder();
    readBackTimesNs = LongStream.builder();
    packetCount = 0;
    deliveryCount = 0;
    int stepCount = (int) (durationS * 100);
    double intervalSumNs = 0;
    for (int step = 0; step < stepCount; step++) {
      long endNs = nowNs + 10 * MS;
      while (tasks.element().timeNs() <= endNs) {
        Task task = tasks.remove();
        nowNs = task.timeNs();
        task.action().run();
        threadBusyNs = 0;
      }
      nowNs = endNs;
      intervalSumNs += controller.getIntervalNs();
    }
    long[] linkDelays = linkDelaysNs.build().sorted().toArray();
    long[] readBackTimes = readBackTimesNs.build().sorted().toArray();
    return new Result(
        intervalSumNs / stepCount / MS,
        findPercentileMs(linkDelays, 0.99),
        findPercentileMs(readBackTimes, 0.5),
        findPercentileMs(readBackTimes, 0.99),
        packetCount / durationS,
        (double) packetCount / deliveryCount);
  }

  private static double findPercentileMs(long[] sortedNs, double fraction) {
    return sortedNs.length == 0 ? 0 : (double) sortedNs[(int) (sortedNs.length * fraction)] / MS;
  }

  private void schedule(long delayNs, Runnable action) {
    tasks.add(new Task(nowNs + threadBusyNs + delayNs, taskCount++, action));
  }

  /** Releases one group of events, and samples the queue that a Raft packet would meet. */
  private void commitEvents() {
    commitTimesNs.add(nowNs);
    linkDelaysNs.add(Math.max(0, linkFreeTimeNs - nowNs) + getSoftDelayNs());
    queues.forEach(DeliveryQueue::notifyEvents);
    schedule((long) (commitIntervalNs * (0.7 + 0.6 * random.nextDouble())), this::commitEvents);
  }

  private long getSoftDelayNs() {
    return (long) (delayMsByRate.applyAsDouble(recentPacketRate) * MS);
  }

  /** Passes a packet through the link now, and returns its delay. */
  private long transmitPacket() {
    packetCount++;
    recentPacketRate = recentPacketRate * Math.exp((lastPacketTimeNs - nowNs) / 50e6) + 20;
    lastPacketTimeNs = nowNs;
    linkFreeTimeNs = Math.max(linkFreeTimeNs, nowNs) + (long) (1e9 / packetsPerSecond);
    return linkFreeTimeNs - nowNs + getSoftDelayNs() + noiseNs.getAsLong();
  }

  private final class SimulatedEventLoop implements DeliveryQueue.EventLoop {
    private long timerCount;

    @Override
    public void execute(Runnable task) {
      schedule(20_000, task);
    }

    @Override
    public void setTimer(Runnable task, long delayNs) {
      long timerNumber = ++timerCount;
      schedule(
          delayNs + 20_000,
          () -> {
            if (timerNumber == timerCount) {
              task.run();
            }
          });
    }
  }

  /** The commit groups from {@code start} to {@code end}, exclusive. */
  private record Range(int start, int end) {
    static final Range EMPTY = new Range(0, 0);
  }

  /** Both ends of one connection. */
  private final class Consumer implements EventSink {
    private final DeliveryQueue queue = queues.get(consumers.size() % THREAD_COUNT);
    private final RoundTripProbe probe = controller.createProbe();
    private final long oneWayDelayNs;
    private final LongSupplier stallNs;
    private final boolean isMeasured;
    private Range results = Range.EMPTY;
    private int sentGroupCount = commitTimesNs.size();
    private int unansweredCount;
    private boolean hasUnacknowledgedPacket;

    Consumer(long oneWayDelayNs, LongSupplier stallNs, boolean isMeasured) {
      this.oneWayDelayNs = oneWayDelayNs;
      this.stallNs = stallNs;
      this.isMeasured = isMeasured;
      queue.addSink(this);
      writePacket(Range.EMPTY, true);
    }

    @Override
    public boolean sendEvents() {
      // A distant consumer's window covers its round trip.
      long window = CONGESTION_WINDOW + oneWayDelayNs / MS;
      if (sentGroupCount == commitTimesNs.size() || unansweredCount >= window) {
        return false;
      }
      deliveryCount++;
      writePacket(new Range(sentGroupCount, commitTimesNs.size()), probe.isDue());
      sentGroupCount = commitTimesNs.size();
      return true;
    }

    @Override
    public long getMinIntervalNs() {
      return probe.getMinIntervalNs();
    }

    @Override
    public void abortConnection() {
      throw new AssertionError("the connection was aborted");
    }

    private void writePacket(Range events, boolean hasProbe) {
      Range sentResults = results;
      results = Range.EMPTY;
      if (hasProbe) {
        probe.recordRequest();
      }
      boolean isAnswered = hasProbe || !events.equals(Range.EMPTY);
      unansweredCount += isAnswered ? 1 : 0;
      threadBusyNs += WRITE_COST_NS;
      schedule(
          0,
          () ->
              schedule(
                  transmitPacket() + oneWayDelayNs + stallNs.getAsLong(),
                  () -> receiveAtConsumer(sentResults, isAnswered, events, hasProbe)));
    }

    private void receiveAtConsumer(Range rows, boolean isAnswered, Range events, boolean hasProbe) {
      if (isMeasured && rows.end() > rows.start() && random.nextInt(4) == 0) {
        commitTimesNs
            .subList(rows.start(), rows.end())
            .forEach(commitTimeNs -> readBackTimesNs.add(nowNs - commitTimeNs));
      }
      if (hasUnacknowledgedPacket) {
        schedule(oneWayDelayNs, LinkSimulation.this::transmitPacket);
      }
      hasUnacknowledgedPacket = !hasUnacknowledgedPacket && !isAnswered;
      if (isAnswered) {
        schedule(
            oneWayDelayNs,
            () -> schedule(transmitPacket(), () -> receiveAtServer(events, hasProbe)));
      }
    }

    private void receiveAtServer(Range reads, boolean hasProbe) {
      unansweredCount--;
      if (hasProbe) {
        probe.recordResponse();
      }
      results = reads;
      if (!results.equals(Range.EMPTY)) {
        queue.piggybackEvents(this);
      }
      if (!results.equals(Range.EMPTY)) {
        writePacket(Range.EMPTY, false);
      }
    }
  }
}
