package io.tidemark.mysql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.mysql.expression.SessionDependency;
import io.tidemark.mysql.gtid.Gtid;
import io.tidemark.mysql.sql.SqlTokenizer;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DdlRecognitionTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          ALTER TABLE t ADD x DECIMAL(9, 2) DEFAULT (ABS(n / 7)) | DIVISION
          ALTER TABLE t DROP y, ADD (y INT, x INT DEFAULT (week(IFNULL(d, d)))) | WEEK_FORMAT
          ALTER TABLE t ADD COLUMN x INT DEFAULT (EXTRACT(WEEK FROM d)) | WEEK_FORMAT
          ALTER TABLE t ADD x TEXT DEFAULT (CONCAT(WEEK(d + INTERVAL 1 WEEK, 0), '/')) |
          ALTER TABLE t ADD v INT AS (n / 7), ALTER x SET DEFAULT (n / 7) |
          CREATE TABLE t (n INT, x INT DEFAULT (n / 7)) |
          """)
  void findsTheDependencyOfAnAddedDefault(String sql, SessionDependency expected) {
    DdlStatement statement = new DdlStatement(Gtid.parse(new UUID(1, 1) + ":1"), sql, 0, List.of());
    assertThat(new AddedDefaults(statement).getDependency()).isEqualTo(expected);
  }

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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          ALTER TABLE d.t DISCARD TABLESPACE | true
          alter table import /* from a backup */ import tablespace | true
          ALTER TABLE t LOCK = DEFAULT, DISCARD PARTITION p0, p1 TABLESPACE | true
          ALTER TABLE import TABLESPACE innodb_system | false
          ALTER TABLE t DROP COLUMN discard PARTITION BY HASH (id) | false
          ALTER TABLE t ADD (a INT, import INT), COMMENT ', DISCARD TABLESPACE' | false
          """)
  void detectsTablespaceTransfers(String sql, boolean isTransfer) {
    assertThat(TablespaceTransfers.isTransfer(new SqlTokenizer(sql, 0))).isEqualTo(isTransfer);
  }
}
