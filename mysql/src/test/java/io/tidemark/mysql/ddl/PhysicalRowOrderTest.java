package io.tidemark.mysql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PhysicalRowOrderTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALTER TABLE t ADD id SERIAL | false
          ALTER TABLE t ADD id SERIAL, DROP PRIMARY KEY | true
          CREATE TABLE t (id SERIAL) | true
          CREATE TABLE IF NOT EXISTS t (a INT) | false
          DROP INDEX i ON t | false
          """)
  void detectsReset(String sql, boolean isReset) {
    assertThat(PhysicalRowOrder.isResetBy(sql, 0)).isEqualTo(isReset);
  }
}
