package io.tidemark.server.capture;

import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Checks that a transaction which the log cannot hold is rolled back with the cause. */
class RefusedTransactionsIT extends ReplicationFixture {
  @BeforeEach
  void createTable() throws SQLException {
    write("DROP TABLE IF EXISTS shop.t", "CREATE TABLE shop.t (id INT PRIMARY KEY, data LONGBLOB)");
  }

  @Test
  void refusesAStatementThatIsTooLargeToDecode() throws Exception {
    assertRefused(
        "ALTER TABLE shop.t" + " ".repeat(9 << 20) + "ADD extra INT", "statement exceeds");
  }

  @Test
  @Tag("long")
  void refusesAnXaRowChangeThatANewPrimaryCouldNotPrepare() throws Exception {
    write("SET GLOBAL max_allowed_packet = 1 << 30");

    assertRefused(
        "XA START 'x'; INSERT INTO shop.t VALUES (1, REPEAT('x', 751 << 20)); XA END 'x'; XA PREPARE 'x'",
        "more than 750 MiB");
  }
}
