package io.tidemark.cli.consumer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

class OrderedJsonOutputTest {
  private static final int BLOCK_COUNT = 200;

  @RepeatedTest(5)
  void writesBlocksInOrderWhateverTheirFormattingTime(RepetitionInfo repetition)
      throws IOException {
    Random random = new Random(repetition.getCurrentRepetition());
    var buffer = new ByteArrayOutputStream();

    try (var output = new OrderedJsonOutput(buffer)) {
      for (int index = 0; index < BLOCK_COUNT; index++) {
        String line = index + "\n";
        long delayNs = random.nextInt(1_000_000);
        output.addBlock(
            random.nextInt(10 * OrderedJsonOutput.MIN_PARALLEL_LINE_COUNT),
            target -> {
              LockSupport.parkNanos(delayNs);
              target.write(line.getBytes(UTF_8));
            });
      }
    }

    assertThat(buffer.toString(UTF_8).lines().map(Integer::valueOf))
        .isEqualTo(IntStream.range(0, BLOCK_COUNT).boxed().toList());
  }
}
