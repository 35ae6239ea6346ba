package io.tidemark.server.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MysqlConfigsTest {
  @ParameterizedTest
  @CsvSource({
    "131072, 32768, 65536",
    "131072, 8192, 81920",
    "7800, 1950, 3840",
    "8192, 32768, 1024",
    "512, 512, 64"
  })
  void derivesTheBufferPoolFromTheMemoryAndTheHeap(long memoryMib, long heapMib, long expectedMib) {
    assertThat(MysqlConfigs.computeBufferPoolBytes(memoryMib << 20, heapMib << 20))
        .isEqualTo(expectedMib << 20);
  }
}
