package io.tidemark.mysql.decode;

import io.tidemark.mysql.testing.SharedMysqlServer;
import io.tidemark.mysql.testing.TestMysqlServer;
import io.tidemark.protocol.row.Row;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.ExtendWith;

/** Gives each test a new {@link RecordingSession} on the shared server. */
@ExtendWith(SharedMysqlServer.class)
abstract class RecordingTest {
  RecordingSession session;

  @BeforeEach
  void openSession(TestMysqlServer server) throws SQLException {
    session = new RecordingSession(server);
  }

  @AfterEach
  void closeSession() throws SQLException {
    session.close();
  }

  /** Runs {@code statements} and returns their changes as "operation table before after". */
  List<String> summarizeChanges(String... statements) throws Exception {
    return session.recordChanges(statements).stream().map(RecordingTest::summarizeChange).toList();
  }

  private static String summarizeChange(Change change) {
    return change.operation().getJsonName()
        + " "
        + change.table()
        + formatRow(change.before())
        + formatRow(change.after());
  }

  private static String formatRow(Row row) {
    return row == null ? "" : " " + row.getValues();
  }
}
