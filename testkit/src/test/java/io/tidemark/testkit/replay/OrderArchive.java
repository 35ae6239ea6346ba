package io.tidemark.testkit.replay;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.JdbcClient;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Fills shard 0's log with inserts into one table, and with deletes once that is full. */
public final class OrderArchive {
  static final String TABLE = "archive.orders";
  static final int MAX_ROW_COUNT = 1_000_000;
  private static final int MAX_WRITER_COUNT = 200;

  private static final String CREATE_TABLE_SQL =
      """
      CREATE TABLE archive.orders (id INT PRIMARY KEY, customer_id BIGINT, total DECIMAL(12,2),
        status VARCHAR(16) DEFAULT 'PAID', created_at DATETIME(3) DEFAULT NOW(3), note VARCHAR(100))
      """;

  // A block is the consecutive ids of one transaction.
  private static final String CREATE_PROCEDURE_SQL =
      """
      CREATE PROCEDURE archive.write_blocks(n INT, end_id INT, id_step INT, block_rows INT, row_count INT)
      WHILE n < end_id DO
        IF block_rows = 1 THEN
          INSERT INTO archive.orders (id, customer_id, total, note) VALUES (n, n * 7, n / 100, SHA2(n, 256));
        ELSE
          INSERT INTO archive.orders (id, customer_id, total, note)
          SELECT n + i - 1, (n + i) * 7, (n + i) / 100, SHA2(n + i, 256) FROM JSON_TABLE(
            CONCAT('[0', REPEAT(',0', block_rows - 1), ']'), '$[*]' COLUMNS (i FOR ORDINALITY)) AS t;
        END IF;
        IF n >= row_count THEN
          DELETE FROM archive.orders WHERE id BETWEEN n - row_count AND n - row_count + block_rows - 1;
        END IF;
        SET n = n + id_step;
      END WHILE
      """;

  private OrderArchive() {}

  /** Arguments: the client configuration file, the event count, and the rows per transaction. */
  public static void main(String[] arguments) throws Exception {
    int eventCount = Integer.parseInt(arguments[1]);
    int insertCount = Math.min(eventCount, (eventCount + MAX_ROW_COUNT) / 2);
    int blockRows = Integer.parseInt(arguments[2]);
    int writerCount = Math.max(2, Math.min(MAX_WRITER_COUNT, 1000 / blockRows));
    ExecutorService executor = Executors.newFixedThreadPool(writerCount);
    try (JdbcClient client = JdbcClient.connect(ClientConfig.load(Path.of(arguments[0])))) {
      executeSql(client, "CREATE DATABASE archive", CREATE_TABLE_SQL, CREATE_PROCEDURE_SQL);
      List<Callable<Void>> writers = new ArrayList<>();
      for (int index = 0; index < writerCount; index++) {
        String sql =
            "CALL archive.write_blocks(%d, %d, %d, %d, %d)"
                .formatted(
                    index * blockRows,
                    insertCount,
                    writerCount * blockRows,
                    blockRows,
                    MAX_ROW_COUNT);
        writers.add(
            () -> {
              executeSql(client, "SET SESSION transaction_isolation = 'READ-COMMITTED'", sql);
              return null;
            });
      }
      for (Future<Void> writer : executor.invokeAll(writers)) {
        writer.get();
      }
    } finally {
      executor.shutdownNow();
    }
  }

  private static void executeSql(JdbcClient client, String... statements) throws SQLException {
    try (Connection connection = client.getPrimaryDataSource(0).getConnection();
        Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    }
  }
}
