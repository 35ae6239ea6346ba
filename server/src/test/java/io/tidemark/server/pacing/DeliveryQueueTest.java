package io.tidemark.server.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;

class DeliveryQueueTest {
  private static final long MS = 1_000_000;

  /** One I/O thread with a simulated clock, a quarter of a core, and a target of 5 ms. */
  private static final class Simulation implements DeliveryQueue.EventLoop {
    private final class Connection implements EventSink {
      long sentPosition = position;
      long minIntervalNs;
      int batchCount;
      boolean isFailing;

      @Override
      public long getMinIntervalNs() {
        return minIntervalNs;
      }

      @Override
      public void abortConnection() {
        connections.remove(this);
        queue.removeSink(this);
      }

      @Override
      public boolean sendEvents() {
        if (isFailing) {
          throw new OutOfMemoryError("injected");
        }
        if (sentPosition == position) {
          return false;
        }
        sentPosition = position;
        batchCount++;
        flushCount++;
        nowNs += writeCostNs;
        return true;
      }
    }

    final List<Connection> connections = new ArrayList<>();
    final Queue<Runnable> tasks = new ArrayDeque<>();
    final DeliveryQueue queue;
    @Nullable Runnable timerTask;
    long timerTimeNs;
    long writeCostNs = 1_000;
    long position;
    long nowNs;
    int flushCount;

    Simulation(int connectionCount) {
      var settings = new PacingSettings(0.25, Duration.ofMillis(5), Duration.ofMillis(50));
      var controller = new PacingController(settings, () -> nowNs, new SimpleMeterRegistry());
      queue = new DeliveryQueue(controller, 1, this);
      for (int index = 0; index < connectionCount; index++) {
        addConnection();
      }
    }

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
    }

    @Override
    public void setTimer(Runnable task, long delayNs) {
      timerTask = task;
      timerTimeNs = nowNs + delayNs;
    }

    void addConnection() {
      Connection connection = new Connection();
      connections.add(connection);
      queue.addSink(connection);
    }

    void publishEvent() {
      position++;
      queue.notifyEvents();
    }

    void runUntil(long endNs) {
      while (!tasks.isEmpty() || (timerTask != null && timerTimeNs <= endNs)) {
        Runnable task = tasks.poll();
        if (task == null) {
          task = timerTask;
          timerTask = null;
          nowNs = Math.max(nowNs, timerTimeNs);
        }
        int previousCount = flushCount;
        task.run();
        assertThat(flushCount - previousCount).isLessThanOrEqualTo(DeliveryQueue.FLUSHES_PER_SLICE);
      }
      nowNs = Math.max(nowNs, endNs);
    }

    /** Publishes ten events a millisecond for one second, and returns the mean interval. */
    double measureIntervalMs() {
      flushCount = 0;
      long startNs = nowNs;
      for (int step = 1; step <= 10_000; step++) {
        publishEvent();
        runUntil(startNs + step * MS / 10);
      }
      return (double) (nowNs - startNs) / MS * connections.size() / flushCount;
    }

    boolean isEveryConnectionCurrent() {
      return connections.stream().allMatch(connection -> connection.sentPosition == position);
    }
  }

  @Example
  void continuousEventsAreSentOncePerTargetInterval() {
    assertThat(new Simulation(200).measureIntervalMs()).isBetween(4.9, 5.2);
  }

  @Example
  void expensiveWritesStretchTheIntervalToTenMillisecondsAtMost() {
    var simulation = new Simulation(100);
    simulation.writeCostNs = 20_000;
    assertThat(simulation.measureIntervalMs()).isBetween(7.5, 8.5);
    simulation.writeCostNs = 60_000;
    assertThat(simulation.measureIntervalMs()).isBetween(9.5, 10.5);
  }

  @Example
  void slowConnectionGetsFewerBatchesAndDelaysNoOther() {
    var simulation = new Simulation(12);
    simulation.connections.get(0).minIntervalNs = 20 * MS;

    simulation.measureIntervalMs();

    assertThat(simulation.connections.get(0).batchCount).isBetween(50, 56);
    assertThat(simulation.connections.subList(1, 12)).allMatch(other -> other.batchCount > 560);
  }

  @Example
  void eventsThatArriveShortlyBeforeARoundStartIt() {
    var simulation = new Simulation(200);
    simulation.writeCostNs = 0;
    simulation.measureIntervalMs();
    simulation.runUntil(2_000 * MS);

    for (long arrivalMs : new long[] {2_000, 2_001, 2_003}) {
      simulation.runUntil(arrivalMs * MS);
      simulation.publishEvent();
      simulation.runUntil(arrivalMs * MS);
      assertThat(simulation.isEveryConnectionCurrent()).isEqualTo(arrivalMs != 2_001);
    }
  }

  @Example
  void failedConnectionIsClosedAndTheOthersKeepReceiving() {
    var simulation = new Simulation(20);
    simulation.connections.get(3).isFailing = true;

    for (int round = 1; round <= 2; round++) {
      simulation.publishEvent();
      simulation.runUntil(round * 10 * MS);
      assertThat(simulation.connections).hasSize(19);
      assertThat(simulation.isEveryConnectionCurrent()).isTrue();
    }
  }

  @Property(tries = 300, seed = "1")
  void everyConnectionReceivesTheLastEventAndTheThreadBecomesIdle(@ForAll long seed) {
    var random = new Random(seed);
    var simulation = new Simulation(1 + random.nextInt(40));
    for (int step = 0; step < 100; step++) {
      var connection = simulation.connections.get(random.nextInt(simulation.connections.size()));
      switch (random.nextInt(7)) {
        case 0 -> {
          connection.abortConnection();
          simulation.addConnection();
        }
        case 1 -> simulation.queue.piggybackEvents(connection);
        case 4 -> connection.minIntervalNs = random.nextInt(15) * MS;
        case 2, 3 -> simulation.publishEvent();
        default -> simulation.runUntil(simulation.nowNs + random.nextInt(2_000_000));
      }
    }
    simulation.runUntil(simulation.nowNs + 30 * MS);

    assertThat(simulation.timerTask).isNull();
    assertThat(simulation.isEveryConnectionCurrent()).isTrue();
  }

  @Example
  void intervalGrowsWithTheShardsOfEachDelivery() {
    var simulation = new Simulation(4);
    simulation.queue.setShardCount(16);
    assertThat(simulation.measureIntervalMs()).isBetween(3.8, 4.2);
  }
}
