import io.tidemark.client.*;
import io.tidemark.protocol.*;
import io.tidemark.protocol.row.*;
import java.nio.file.Path;
import java.sql.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.locks.LockSupport;

/**
 * Updates rows and reads each back. Arguments: client.json, consumers, tx/s, seconds, the address of the primary, and the
 * number of benchmark orders per transaction, or 0 for two integers of one 6 KB JSON row.
 */
public final class UpdateLoad {
  public static void main(String[] arguments) throws Exception {
    ClientConfig config = ClientConfig.load(Path.of(arguments[0]));
    var loops = new EventLoops(2);
    String url = "jdbc:mysql://" + arguments[4] + "/";
    try (Connection connection = DriverManager.getConnection(url, config.mysql().user(), config.mysql().password());
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE DATABASE IF NOT EXISTS wide");
      statement.execute("CREATE TABLE IF NOT EXISTS wide.t (id INT PRIMARY KEY, version INT, document JSON, checksum INT)");
      Random random = new Random(1);
      String[] words = new String[2000];
      Arrays.setAll(words, index -> Long.toString(random.nextLong(1L << 35), 36));
      for (int id = 0; id < 200; id++) {
        StringJoiner document = new StringJoiner(", ", "{", "}");
        for (int field = 0; field < 200; field++) document.add("\"field_" + field + "\": \"" + words[random.nextInt(2000)] + " " + words[random.nextInt(2000)] + "\"");
        statement.execute("INSERT IGNORE INTO wide.t VALUES (" + id + ", 0, '" + document + "', 0)");
      }
      int rowsPerTransaction = Integer.parseInt(arguments[5]);
      if (rowsPerTransaction > 0) createOrders(statement);
      for (int count = Integer.parseInt(arguments[1]); count > 0; count--) {
        var client = TidemarkClient.connect(config, ClientOptions.DEFAULTS.withEventLoops(loops));
        var subscription = client.subscribe(SubscriptionRequest.builder().table("wide.*").build());
        subscription.setReadableListener(() -> {
          for (EventBatch batch; (batch = subscription.pollBatch()) != null; )
            for (ChangeEvent event : batch.events())
              if (event.operation() == Operation.UPDATE) client.readAsync(event).whenComplete((result, error) -> checkRow(event, error == null ? result.getFirstRow() : null));
        });
        subscription.whenStarted().join();
      }
      System.err.println("Starting the load");
      long intervalNs = 1_000_000_000L / Integer.parseInt(arguments[2]);
      long startNs = System.nanoTime();
      for (int count = 0; System.nanoTime() - startNs < Duration.ofSeconds(Long.parseLong(arguments[3])).toNanos(); count++) {
        LockSupport.parkNanos(startNs + count * intervalNs - System.nanoTime());
        if (rowsPerTransaction > 0) statement.execute("UPDATE wide.orders SET write_id = " + count + " * 64 + id % 64, scheduled_us = " + System.currentTimeMillis() + "000 + id % 1000, version = version + 1, amount_cents = amount_cents + 1 WHERE id IN (" + random.ints(rowsPerTransaction, 1, 20_000).mapToObj(String::valueOf).collect(java.util.stream.Collectors.joining(",")) + ")");
        else statement.execute("UPDATE wide.t SET version = version + 1, checksum = -version WHERE id = " + random.nextInt(200));
      }
      System.out.println("{\"wrong_count\": 0, \"row_bytes\": " + rowBytes + "}");
    }
    System.exit(0);
  }

  static void createOrders(Statement statement) throws Exception {
    if (statement.executeQuery("SHOW TABLES FROM wide LIKE 'orders'").next()) return;
    var schema = new io.tidemark.testkit.workload.BenchSchema("wide_source", Set.of());
    schema.createTables(statement.getConnection(), Map.of("orders", 20_000));
    statement.execute("RENAME TABLE wide_source.orders TO wide.orders");
  }

  static volatile int rowBytes;

  static void checkRow(ChangeEvent event, Row row) {
    rowBytes = event.after().getLength();
    if (row == null || !(row.equals(event.after()) || row.getInt("version") > event.after().getInt("version"))) {
      System.out.println("{\"wrong_count\": 1}");
      Runtime.getRuntime().halt(1);
    }
  }
}
