package io.tidemark.mysql.decode;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowOrderEffectTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          ALTER TABLE t ADD id INT(11) NOT NULL auto_increment PRIMARY KEY FIRST | NUMBERS_ROWS
          ALTER TABLE t ADD KEY (a, b), ADD COLUMN id SERIAL | NUMBERS_ROWS
          ALTER TABLE t ADD (a DECIMAL(4, 2), `key` INT SERIAL DEFAULT VALUE) | NUMBERS_ROWS
          ALTER TABLE t ADD id INT /*!50000 AUTO_INCREMENT */ KEY | NUMBERS_ROWS
          ALTER TABLE t ADD serial INT COMMENT 'AUTO_INCREMENT', ADD UNIQUE serial (serial) | NONE
          ALTER TABLE t ADD a INT AS (serial + 1) AFTER serial, AUTO_INCREMENT = 9 | NONE
          ALTER TABLE t MODIFY id BIGINT AUTO_INCREMENT | NONE
          ALTER TABLE t ADD id SERIAL, DROP PRIMARY KEY | RESETS_ORDER
          CREATE TABLE t (id SERIAL) | RESETS_ORDER
          CREATE TABLE IF NOT EXISTS t (a INT) | NONE
          DROP INDEX i ON t | NONE
          """)
  void classifiesStatement(String sql, RowOrderEffect expectedEffect) {
    assertThat(RowOrderEffect.fromStatement(sql, 0)).isEqualTo(expectedEffect);
  }
}
