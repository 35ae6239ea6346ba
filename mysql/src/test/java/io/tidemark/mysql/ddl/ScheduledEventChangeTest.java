package io.tidemark.mysql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.mysql.sql.SqlTokenizer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScheduledEventChangeTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          CREATE DEFINER=`a`@`%` EVENT IF NOT EXISTS x.e ON SCHEDULE EVERY 1 DAY DO DO 1 | x.e ENABLED
          CREATE EVENT disable ON SCHEDULE AT NOW() DO ALTER TABLE t DISABLE KEYS | d.disable ENABLED
          /*!50106 CREATE*/ /*!50106 EVENT do ON SCHEDULE EVERY 1 DAY DISABLE DO DO 1 */ | d.do DISABLED
          ALTER DEFINER = event@db.example EVENT e DISABLE ON REPLICA | d.e DISABLED
          ALTER DEFINER = CURRENT_USER() EVENT e RENAME TO do ENABLE | d.e ENABLED
          ALTER EVENT e RENAME TO enable COMMENT 'DISABLE' | d.e UNCHANGED
          CREATE TABLE event (enable INT) |
          DROP EVENT e |
          """)
  void findsTheStatusOfAScheduledEvent(String sql, String expected) {
    ScheduledEventChange change = ScheduledEventChange.parse(new SqlTokenizer(sql, 0), "d");
    assertThat(change == null ? null : change.name() + " " + change.status()).isEqualTo(expected);
  }
}
