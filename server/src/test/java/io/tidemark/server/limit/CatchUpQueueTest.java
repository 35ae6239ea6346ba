package io.tidemark.server.limit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatchUpQueueTest {
  private final CatchUpQueue<Long> queue = new CatchUpQueue<>();

  /**
   * Each turn decodes one range, and the log grows by one range per 4 turns. Subscribers that reach
   * the same range share it. With equal turns, 50 of them would fall behind without bound.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mergesSubscribersUntilTheyCatchUp(boolean hasDistantReplay) {
    long endPosition = 1_000_000;
    Set<Long> positions = new HashSet<>();
    for (long lag = 10; lag <= 500; lag += 10) {
      positions.add(endPosition - lag);
    }
    if (hasDistantReplay) {
      positions.add(0L);
    }
    positions.forEach(position -> queue.addItem(position, position, position));

    for (int turn = 0; turn < 20_000 && !queue.isEmpty(); turn++) {
      endPosition += turn % 4 == 0 ? 1 : 0;
      long position = queue.removeNext();
      positions.remove(position);
      if (position + 1 < endPosition && positions.add(position + 1)) {
        queue.addItem(position + 1, position + 1, position + 1);
      }
    }

    assertThat(positions).hasSize(hasDistantReplay ? 1 : 0);
  }

  @Test
  void givesEachOwnerATurnBesideOneWithManyLowerPositions() {
    for (long position = 0; position < 100; position++) {
      queue.addItem("many", position, position);
    }
    queue.addItem("one", 1000, 1000L);

    List<Long> order = new ArrayList<>();
    while (!queue.isEmpty()) {
      order.add(queue.removeNext());
    }

    assertThat(order).hasSize(101).doesNotHaveDuplicates();
    assertThat(order.subList(0, 4)).contains(1000L);
  }
}
