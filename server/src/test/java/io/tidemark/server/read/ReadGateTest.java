package io.tidemark.server.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ReadGateTest {
  private record TestWaiter(int id, long getPosition, long getDeadlineNs)
      implements ReadGate.Waiter {}

  @Property(tries = 200, seed = "20270108")
  void releasesExactlyTheVisibleWaitersInOrderAndExpiresExactlyTheLateOnes(@ForAll long seed) {
    Random random = new Random(seed);
    ReadGate<TestWaiter> gate = new ReadGate<>();
    List<TestWaiter> waiting = new ArrayList<>();
    long nowNs = Long.MAX_VALUE - 100; // System.nanoTime may overflow.
    for (int step = 0; step < 200; step++) {
      long timeNs = nowNs + step;
      long position = random.nextInt(20);
      if (random.nextInt(5) > 0) {
        TestWaiter waiter = new TestWaiter(step, position, timeNs + random.nextInt(15));
        waiting.add(waiter);
        gate.addWaiter(waiter);
        continue;
      }
      List<TestWaiter> removed = new ArrayList<>();
      Predicate<TestWaiter> isExpected;
      if (random.nextBoolean()) {
        gate.releaseWaiters(position, removed::add);
        assertThat(removed).isSortedAccordingTo(Comparator.comparing(TestWaiter::getPosition));
        isExpected = waiter -> waiter.getPosition() <= position;
      } else {
        removed.addAll(gate.removeExpired(timeNs));
        isExpected = waiter -> waiter.getDeadlineNs() - timeNs <= 0;
      }
      assertThat(removed)
          .containsExactlyInAnyOrderElementsOf(waiting.stream().filter(isExpected).toList());
      waiting.removeAll(removed);
    }
  }
}
