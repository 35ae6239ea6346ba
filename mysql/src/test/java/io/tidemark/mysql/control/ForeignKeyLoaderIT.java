package io.tidemark.mysql.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.mysql.testing.TestMysqlServer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

class ForeignKeyLoaderIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int PARENT_COUNT = 50;

  @Test
  void cascadesAfterRestartWhileAnotherSessionOpensTheRootTable() throws Exception {
    try (TestMysqlServer server = TestMysqlServer.start()) {
      createTables(server);
      server.kill();
      List<MysqlProcess> processes = new ArrayList<>();
      try (AdminSession reader = new AdminSession(server.getEndpoint())) {
        MysqlStartup.startServer(server.getConfig(), server.getDataDirectory(), processes::add);
        server.getAdmin().allowWrites();
        AdminSession writer = server.getSession();
        reader.connect(TIMEOUT);
        Future<?> read =
            ForkJoinPool.commonPool()
                .submit(() -> reader.execute(TIMEOUT, "SELECT id FROM shop.root"));
        for (int index = 0; index < PARENT_COUNT; index++) {
          writer.execute(TIMEOUT, "DELETE FROM shop.parent_" + index);
        }
        read.get();
        for (int index = 0; index < PARENT_COUNT; index++) {
          assertThat(writer.execute(TIMEOUT, "SELECT id FROM shop.child_" + index))
              .as("orphans of parent_%d", index)
              .isEmpty();
        }
        assertThat(writer.execute(TIMEOUT, "SHOW OPEN TABLES FROM shop"))
            .extracting(row -> row.get("Table"))
            .contains("quoted`{name}?")
            .doesNotContain("unrelated");
      } finally {
        processes.forEach(MysqlProcess::kill);
      }
    }
  }

  private static void createTables(TestMysqlServer server) throws SQLException {
    server.execute(
        "CREATE DATABASE shop",
        "CREATE TABLE shop.root (id INT PRIMARY KEY)",
        "INSERT INTO shop.root VALUES (1)");
    for (int index = 0; index < PARENT_COUNT; index++) {
      createChildTable(server, "parent_" + index, "root");
      createChildTable(server, "child_" + index, "parent_" + index);
    }
    createChildTable(server, "`quoted``{name}?`", "missing_database.missing_table");
    server.execute("CREATE TABLE shop.unrelated (id INT PRIMARY KEY)", "FLUSH ENGINE LOGS");
  }

  private static void createChildTable(TestMysqlServer server, String child, String parent)
      throws SQLException {
    server.execute(
        "SET foreign_key_checks = 0",
        "CREATE TABLE shop.%s (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES %s (id) ON DELETE CASCADE)"
            .formatted(child, parent),
        "INSERT INTO shop." + child + " VALUES (1)");
  }
}
