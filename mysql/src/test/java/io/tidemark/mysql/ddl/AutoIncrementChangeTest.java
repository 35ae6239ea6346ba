package io.tidemark.mysql.ddl;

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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          ALTER TABLE t ADD n INT(11) NOT NULL auto_increment PRIMARY KEY FIRST | true
          ALTER TABLE t ADD KEY after (a, b), ADD COLUMN n SERIAL | true
          ALTER TABLE t ADD (a DECIMAL(4, 2), `key` INT SERIAL DEFAULT VALUE) | true
          ALTER TABLE t ADD n INT /*!50000 AUTO_INCREMENT */ KEY | true
          ALTER TABLE t AUTO_INCREMENT = 9, MODIFY n BIGINT AUTO_INCREMENT | true
          ALTER TABLE d.modify RENAME COLUMN b TO after, MODIFY COLUMN `a` SERIAL | true
          ALTER TABLE `d`.`t` CHANGE a b INT AUTO_INCREMENT PRIMARY KEY | true
          ALTER TABLE t DROP id, CHANGE COLUMN a id SERIAL | true
          ALTER TABLE t DROP id, ADD id SERIAL | true
          ALTER TABLE t MODIFY `ID` BIGINT AUTO_INCREMENT | false
          ALTER TABLE t CHANGE id n BIGINT AUTO_INCREMENT | false
          ALTER TABLE t ADD a INT AS (serial + 1) AFTER serial, AUTO_INCREMENT = 9 | false
          ALTER TABLE t ADD serial INT COMMENT 'AUTO_INCREMENT', ADD UNIQUE serial (serial) | false
          ALTER TABLE modify RENAME COLUMN modify TO serial | false
          """)
  void detectsNewAutoIncrementColumn(String sql, boolean isNew) {
    AutoIncrementChange change = AutoIncrementChange.fromStatement(sql, 0);
    assertThat(change != null && !change.redefinesColumn("id")).isEqualTo(isNew);
  }
}
