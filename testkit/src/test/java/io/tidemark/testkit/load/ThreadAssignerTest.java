package io.tidemark.testkit.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ThreadAssignerTest {
  @Test
  void consumersThatAreReportedApartShareNoThreadWithTheOthers() {
    var assigner = new ThreadAssigner(2);

    assertThat(Stream.of(false, true, false, false, true, false, true).map(assigner::assignThread))
        .containsExactly(0, 1, 2, 0, 3, 2, 1);
  }
}
