package io.tidemark.server.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.binary.ListenerSettings;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class EventRoundsTest {
  /** An event loop with a simulated clock, on which a write takes 10 microseconds. */
  private static final class Simulation {
    private final class Connection implements EventSink {
      long sentPosition = position;
      boolean isFailing;

      @Override
      public void abortConnection() {
        connections.remove(this);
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
        flushCount++;
        nowNs += 10_000;
        return true;
      }
    }

    private record Task(Runnable action, long dueTimeNs) {}

    final List<Connection> connections = new CopyOnWriteArrayList<>();
    final Queue<Task> tasks = new ArrayDeque<>();
    final EventRounds rounds;
    long position;
    long nowNs;
    int flushCount;

    Simulation(int connectionCount) {
      Stream.generate(Connection::new).limit(connectionCount).forEach(connections::add);
      rounds =
          new EventRounds(
              connections,
              new FlushPacer(
                  ListenerSettings.DEFAULTS
                      .toPacingSettings()
                      .divideAmong(ListenerSettings.DEFAULTS.threadCount())),
              action -> tasks.add(new Task(action, nowNs)),
              (action, delayNs) -> tasks.add(new Task(action, nowNs + delayNs)),
              () -> nowNs,
              () -> 0);
    }

    void publishEvent() {
      position++;
      rounds.requestRound();
    }

    void runTask() {
      Task task = tasks.remove();
      assertThat(tasks).isEmpty();
      nowNs = Math.max(nowNs, task.dueTimeNs());
      int previousCount = flushCount;
      task.action().run();
      assertThat(flushCount - previousCount).isLessThanOrEqualTo(EventRounds.FLUSHES_PER_SLICE);
    }
  }

  @Example
  void continuousEventsAreSentOncePerTargetInterval() {
    var simulation = new Simulation(40);
    while (simulation.flushCount <= 100 * 40) {
      simulation.publishEvent();
      simulation.runTask();
    }
    assertThat(simulation.nowNs / ListenerSettings.DEFAULTS.targetFlushInterval().toNanos())
        .isEqualTo(100);
  }

  @Example
  void failedConnectionIsClosedAndTheOthersKeepReceiving() {
    var simulation = new Simulation(20);
    simulation.connections.get(3).isFailing = true;

    for (int round = 0; round < 2; round++) {
      simulation.publishEvent();
      while (!simulation.tasks.isEmpty()) {
        simulation.runTask();
      }
      assertThat(simulation.connections)
          .hasSize(19)
          .allMatch(connection -> connection.sentPosition == simulation.position);
    }
  }

  @Property(tries = 200, seed = "1")
  void everyConnectionReceivesTheLastEvent(@ForAll long seed) {
    var random = new Random(seed);
    var simulation = new Simulation(1 + random.nextInt(40));
    for (int step = 0; step < 100; step++) {
      if (simulation.tasks.isEmpty() || random.nextInt(6) == 0) {
        simulation.publishEvent();
      } else if (random.nextInt(10) == 0) {
        simulation.connections.remove(random.nextInt(simulation.connections.size()));
        simulation.connections.add(simulation.new Connection());
      } else {
        simulation.runTask();
      }
    }
    for (int step = 0; step < 20 && !simulation.tasks.isEmpty(); step++) {
      simulation.runTask();
    }
    assertThat(simulation.tasks).isEmpty();
    assertThat(simulation.connections)
        .allMatch(connection -> connection.sentPosition == simulation.position);
  }
}
