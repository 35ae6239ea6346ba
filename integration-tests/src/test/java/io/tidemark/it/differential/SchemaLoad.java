package io.tidemark.it.differential;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;

/** A random schema, the sessions that write to it and their transcript. Not thread-safe. */
final class SchemaLoad implements AutoCloseable {
  private final RandomSchema schema;
  private final List<SqlSession> sessions = new ArrayList<>();
  private final List<String> transcript = Collections.synchronizedList(new ArrayList<>());
  private int checkedLineCount;

  /** Creates {@code database} through {@code connector}, which connects to the primary. */
  SchemaLoad(String database, Choices choices, Callable<Connection> connector, Counters counters)
      throws Exception {
    schema = new RandomSchema(database, choices);
    List<String> definitions = new ArrayList<>(schema.getDefinitions());
    for (int index = choices.nextInt(1, 3); index > 0; index--) {
      String name = database + "_session" + index;
      definitions.add("CREATE TABLE " + name + " (id INT PRIMARY KEY)");
      sessions.add(
          new SqlSession(name, schema, choices.split(), connector, counters, transcript::add));
    }
    try (Connection connection = connector.call();
        Statement statement = connection.createStatement()) {
      for (String sql : definitions) {
        transcript.add(sql + ";");
        statement.execute(sql);
      }
    }
    counters.increment("schemas");
  }

  RandomSchema getSchema() {
    return schema;
  }

  List<SqlSession> getSessions() {
    return sessions;
  }

  /**
   * Returns whether a savepoint or a failure under LOCK TABLES, with which MySQL can omit rows, has
   * occurred since {@link #markTranscriptChecked}. The procedure's handler hides its failures.
   */
  boolean mayHaveOmittedRows() {
    Set<String> lockingSessions = new HashSet<>();
    List<String> lines = List.copyOf(transcript);
    for (String line : lines.subList(checkedLineCount, lines.size())) {
      String session = line.split("\\*/", 2)[0];
      if (line.contains("-- error ")
          || line.contains("*/ CALL ")
          || line.contains("*/ SAVEPOINT ")) {
        if (lockingSessions.contains(session)) {
          return true;
        }
      } else if (line.contains("*/ LOCK TABLES ")) {
        lockingSessions.add(session);
      } else if (line.contains("*/ UNLOCK TABLES")) {
        lockingSessions.remove(session);
      }
    }
    return false;
  }

  /** Records that the events of all statements so far have been checked. */
  void markTranscriptChecked() {
    checkedLineCount = transcript.size();
  }

  /** Returns whether {@code table} has or has had a BEFORE INSERT trigger. */
  boolean hasHadInsertTrigger(String table) {
    // Error 0 is a lost connection, after which the statement can have succeeded.
    return List.copyOf(transcript).stream()
        .anyMatch(
            line ->
                line.contains("BEFORE INSERT ON " + table + " ")
                    && !line.matches(".*-- error [1-9]\\d*"));
  }

  /** Returns the statements in order of completion. The caller may add comments. */
  List<String> getTranscript() {
    return transcript;
  }

  @Override
  public void close() throws SQLException {
    for (SqlSession session : sessions) {
      session.close();
    }
  }
}
