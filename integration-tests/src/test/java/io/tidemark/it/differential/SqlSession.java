package io.tidemark.it.differential;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/**
 * Runs random statements on one connection, and remembers which transactions MySQL confirmed. Its
 * name is also that of its table of receipts. Not thread-safe.
 */
final class SqlSession implements AutoCloseable {
  private static final int SYNTAX_ERROR = 1064;

  private final String name;
  private final String database;
  private final RandomStatements statements;
  private final Callable<Connection> connector;
  private final Counters counters;
  private final Consumer<String> transcript;
  private final List<String> confirmedReceipts = new ArrayList<>();
  private int receiptCount;
  private Connection connection;

  SqlSession(
      String name,
      RandomSchema schema,
      Choices choices,
      Callable<Connection> connector,
      Counters counters,
      Consumer<String> transcript) {
    this.name = name;
    this.connector = connector;
    this.counters = counters;
    this.transcript = transcript;
    database = schema.getDatabase();
    statements = new RandomStatements(schema, name, choices);
  }

  String getName() {
    return name;
  }

  /** Returns the ids that this session's table must have. */
  List<String> getConfirmedReceipts() {
    return confirmedReceipts;
  }

  /** Runs at least {@code statementCount} statements, and reconnects after a lost connection. */
  void runStatements(int statementCount) throws Exception {
    for (int count = 0; count < statementCount; ) {
      List<String> script = statements.nextScript();
      count += script.size();
      try {
        runScript(script);
      } catch (SQLException e) {
        counters.increment(Counters.LOST_CONNECTIONS);
        close();
      }
    }
  }

  /** Fails only if the connection is lost. */
  private void runScript(List<String> script) throws Exception {
    if (connection == null) {
      connection = connector.call();
      connection.setCatalog(database);
    }
    String pendingReceipt = null;
    boolean succeeded = true;
    for (String sql : script) {
      if (sql.equals(RandomStatements.RECEIPT)) {
        pendingReceipt = String.valueOf(receiptCount++);
        sql = "INSERT INTO " + name + " VALUES (" + pendingReceipt + ")";
      }
      succeeded = executeStatement(sql);
      if (!succeeded) {
        pendingReceipt = null;
      } else if (pendingReceipt != null && sql.matches("(XA )?COMMIT.*")) {
        confirmedReceipts.add(pendingReceipt);
        counters.increment("confirmed receipts");
      }
    }
    if (!succeeded && script.get(0).startsWith("XA START")) {
      executeStatement(script.get(0).replace("START", "ROLLBACK"));
    }
  }

  /** Returns false after an SQL error that leaves the connection open. */
  private boolean executeStatement(String sql) throws SQLException {
    counters.increment(Counters.STATEMENTS);
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
      transcript.accept("/* " + name + " */ " + sql + ";");
      return true;
    } catch (SQLException e) {
      transcript.accept("/* " + name + " */ " + sql + "; -- error " + e.getErrorCode());
      if (e.getErrorCode() == SYNTAX_ERROR) {
        throw new AssertionError("the generator produced invalid SQL: " + sql, e);
      }
      if (connection.isClosed()) {
        throw e;
      }
      counters.increment("failed statements");
      return false;
    }
  }

  @Override
  public void close() throws SQLException {
    Connection previous = connection;
    connection = null;
    if (previous != null) {
      previous.abort(Runnable::run);
    }
  }
}
