package io.tidemark.mysql.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MysqlOptionsTest {
  @ParameterizedTest
  @CsvSource({
    "wait_timeout, 60, 968",
    "max-connections, 5000, 4968",
    "max_connections, 20, 32",
    "max_connections, 2K, 0",
    "max_user_connections, 100, 100"
  })
  void reservesConnectionsForTheNode(String name, String value, String expectedLimit) {
    assertThat(MysqlOptions.mergeTuningOptions(Map.of(name, value)))
        .containsEntry("max_user_connections", expectedLimit);
  }
}
