package io.tidemark.mysql.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.mysql.testing.TestMysqlServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.Test;

class ReadTransactionIT {
  @Test
  void leavesNoReadViewIfTheServerChainsTransactions() throws Exception {
    try (TestMysqlServer mysql = TestMysqlServer.start()) {
      mysql.execute(
          "CREATE DATABASE shop",
          "CREATE TABLE shop.orders (id INT)",
          "SET GLOBAL completion_type = CHAIN");
      try (Connection connection = mysql.openConnection();
          Statement statement = connection.createStatement()) {
        new ReadTransaction(connection).close();
        assertThat(statement.executeQuery("TABLE shop.orders").next()).isFalse();

        mysql.execute("INSERT INTO shop.orders VALUES (1)");

        assertThat(statement.executeQuery("TABLE shop.orders").next()).isTrue();
      }
    }
  }

  @Test
  void closesAConnectionWhoseCommitFails() throws Exception {
    try (TestMysqlServer mysql = TestMysqlServer.start();
        Connection connection = mysql.openConnection()) {
      var transaction = new ReadTransaction(connection);
      // An unread streaming result fails the next statement, and leaves the connection open.
      Statement statement = connection.createStatement();
      statement.setFetchSize(Integer.MIN_VALUE);
      statement.executeQuery("SELECT 1 UNION SELECT 2");

      assertThatThrownBy(transaction::close).isInstanceOf(SQLException.class);
      assertThat(connection.isClosed()).isTrue();
    }
  }
}
