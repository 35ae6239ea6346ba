package io.tidemark.testkit.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.history.RowId;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ReadBackCheckerTest {
  private static final RowId ROW_ID = new RowId("orders", 1);

  /** Compares the checker with its definition, for every arrival time of the answer. */
  @Property(seed = "1", tries = 3000)
  void acceptsExactlyTheVersionsBetweenBothTokens(@ForAll Random random) {
    List<String> versions =
        IntStream.range(0, 8)
            .mapToObj(position -> random.nextInt(4) == 0 ? null : "version " + position)
            .toList();
    int eventPosition = random.nextInt(versions.size());
    int resultPosition = random.nextInt(versions.size());
    int arrivalPosition = eventPosition + random.nextInt(versions.size() - eventPosition);
    String answer = versions.get(random.nextInt(versions.size()));

    Violations violations = new Violations();
    ReadBackChecker<String> checker = new ReadBackChecker<>(0, violations);
    ReadBackChecker.Version<String> pending = null;
    for (int position = 0; position < versions.size(); position++) {
      var version = checker.addEvent(ROW_ID, position, versions.get(position));
      if (position == eventPosition) {
        pending = version;
      } else {
        checker.checkAnswer(version, versions.get(position), position);
      }
      if (position == arrivalPosition) {
        checker.checkAnswer(pending, answer, resultPosition);
      }
      checker.advancePosition(position);
    }

    boolean isRight =
        resultPosition >= eventPosition
            && versions.subList(eventPosition, resultPosition + 1).contains(answer);
    assertThat(violations.getCount(Promise.FRESH_READS)).isEqualTo(isRight ? 0 : 1);
    assertThat(checker.getUndecidedCount()).isZero();
  }
}
