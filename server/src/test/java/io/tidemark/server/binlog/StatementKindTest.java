package io.tidemark.server.binlog;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StatementKindTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          show  master status;                                   | BINLOG_STATUS
          /* tool */ SHOW BINARY LOG STATUS                      | BINLOG_STATUS
          show global variables like 'gtid_purged'               | SHOW_PURGED
          SELECT @@GLOBAL.GTID_EXECUTED                          | SELECT_EXECUTED
          FLUSH /*!40101 LOCAL */ TABLES                         | FLUSH_TABLES
          START TRANSACTION /*!40100 WITH CONSISTENT SNAPSHOT */ | TRANSACTION_CONTROL
          ROLLBACK TO SAVEPOINT sp                               | OTHER
          SELECT /*!40001 SQL_NO_CACHE */ * FROM `orders`        | TABLE_READ
          SELECT schema_name FROM information_schema.schemata    | OTHER
          SHOW FULL TABLES FROM shop                             | OTHER
          SELECT UNIX_TIMESTAMP()                                | OTHER
          """)
  void classifiesTheSpellingsOfTools(String sql, StatementKind expected) {
    assertThat(StatementKind.classifyStatement(sql)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"-- report\n", "# report\n", "/** report */ ", "/* 2 * 3 */ "})
  void classifiesAQueryAfterAnyCommentAsATableRead(String comment) {
    assertThat(StatementKind.classifyStatement(comment + "SELECT id FROM orders"))
        .isEqualTo(StatementKind.TABLE_READ);
  }

  @Test
  void classifiesAStatementOfTheMaximumSize() {
    String sql = "SELECT " + "/* a */ 1, ".repeat(90_000) + "1 FROM t";

    assertThat(StatementKind.classifyStatement(sql)).isEqualTo(StatementKind.TABLE_READ);
  }
}
