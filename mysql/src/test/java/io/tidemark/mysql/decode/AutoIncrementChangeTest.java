package io.tidemark.mysql.decode;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AutoIncrementChangeTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          ALTER TABLE shop.t MODIFY id INT, DROP PRIMARY KEY, ADD n SERIAL | true
          ALTER TABLE modify ADD (a INT, b INT), MODIFY id INT, MODIFY COLUMN v SERIAL | true
          ALTER TABLE t CHANGE id serial INT, DROP KEY id, ADD id BIGINT AUTO_INCREMENT KEY | true
          ALTER TABLE t FORCE, CHANGE id old INT, CHANGE v id INT AUTO_INCREMENT UNIQUE | true
          ALTER TABLE t MODIFY id INT, ADD n SERIAL, AUTO_INCREMENT = 1 | false
          ALTER TABLE t DROP COLUMN `ID`, ADD n SERIAL | false
          ALTER TABLE t MODIFY `id` BIGINT AUTO_INCREMENT | false
          ALTER TABLE t CHANGE COLUMN id n BIGINT AUTO_INCREMENT | false
          ALTER TABLE t CHANGE v serial INT, RENAME COLUMN w TO auto_increment | false
          ALTER TABLE t ADD serial INT COMMENT 'AUTO_INCREMENT', ADD KEY serial (serial) | false
          ALTER TABLE t | false
          CREATE TABLE t (n SERIAL) | false
          """)
  void detectsInheritedCounter(String sql, boolean isInherited) {
    AutoIncrementChange change = AutoIncrementChange.fromStatement(sql, 0);
    assertThat(change != null && change.inheritsCounterOf("id")).isEqualTo(isInherited);
  }
}
