import io.tidemark.client.ClientConfigFile;
import io.tidemark.client.JdbcClient;
import io.tidemark.client.JdbcOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.sql.DataSource;

/**
 * The driver of paused-consumers.sh. Each consumer prints one line per order event. It has caught
 * up once it is within 0.5 s of the write schedule, so a slow writer also counts as lag.
 */
public final class PausedConsumers {
  private static final int TRANSACTIONS_PER_SECOND = 1458;
  private static final int STOCK_ROW_COUNT = 200_000;
  private static final int BATCH_ROW_COUNT = 500;
  private static final int TIMEOUT_SECONDS = 120;
  private static final Pattern ORDER_LINE = Pattern.compile("\\D*(\\d+)\\D.*order-\\1-write-.*");

  /** Gives each step of an open-loop load its time. */
  private record Schedule(double stepsPerSecond, long startNs, AtomicLong nextStep) {
    Schedule(double stepsPerSecond) {
      this(stepsPerSecond, System.nanoTime(), new AtomicLong());
    }

    long getLagNs(long step) {
      return System.nanoTime() - startNs - (long) (step * 1e9 / stepsPerSecond);
    }
  }

  private record Consumer(String name, Process process, AtomicLong rowCount) {}

  public static void main(String[] arguments) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          failure.printStackTrace();
          System.exit(1);
        });
    Runnable stopConsumers =
        () -> ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly);
    Runtime.getRuntime().addShutdownHook(new Thread(stopConsumers));
    DataSource primary =
        JdbcClient.connect(ClientConfigFile.load(Path.of(arguments[0])), JdbcOptions.DEFAULTS)
            .getPrimaryDataSource(0);
    createTables(primary);
    List<Consumer> consumers = new ArrayList<>();
    for (int index = 3; index < arguments.length; index++) {
      consumers.add(startConsumer(arguments[index], arguments[0]));
    }
    Schedule orders = new Schedule(TRANSACTIONS_PER_SECOND);
    Schedule batches = new Schedule(Double.parseDouble(arguments[2]) / BATCH_ROW_COUNT);
    startWriters(primary, 32, orders, PausedConsumers::formatOrderWrite);
    startWriters(primary, batches.stepsPerSecond > 0 ? 4 : 0, batches, PausedConsumers::formatBatch);

    Thread.sleep(15_000);
    signalConsumers(consumers, "STOP");
    Thread.sleep(1000 * Long.parseLong(arguments[1]));
    signalConsumers(consumers, "CONT");
    boolean haveCaughtUp = reportCatchUp(consumers, orders);
    System.out.printf(
        "Writers behind their schedule: orders %.1f s, batch job %.1f s%n",
        Math.max(0, orders.getLagNs(orders.nextStep.get()) / 1e9),
        batches.stepsPerSecond > 0 ? Math.max(0, batches.getLagNs(batches.nextStep.get()) / 1e9) : 0);
    System.exit(haveCaughtUp ? 0 : 1);
  }

  private static boolean reportCatchUp(List<Consumer> consumers, Schedule orders)
      throws InterruptedException {
    long startNs = System.nanoTime();
    List<Consumer> lagging = new ArrayList<>(consumers);
    double elapsedSeconds = 0;
    for (; !lagging.isEmpty() && elapsedSeconds < TIMEOUT_SECONDS; Thread.sleep(50)) {
      elapsedSeconds = (System.nanoTime() - startNs) / 1e9;
      for (Consumer consumer : List.copyOf(lagging)) {
        if (orders.getLagNs(consumer.rowCount.get()) < 0.5e9) {
          System.out.printf("%s caught up in %.1f s%n", consumer.name, elapsedSeconds);
          lagging.remove(consumer);
        }
      }
    }
    for (Consumer consumer : lagging) {
      System.out.printf(
          "%s is %.1f s behind after %d s%n",
          consumer.name, orders.getLagNs(consumer.rowCount.get()) / 1e9, TIMEOUT_SECONDS);
    }
    return lagging.isEmpty();
  }

  private static void createTables(DataSource primary) throws SQLException {
    try (Connection connection = primary.getConnection();
        Statement statement = connection.createStatement()) {
      String script =
          """
          CREATE DATABASE shop;
          CREATE TABLE shop.customers (id INT PRIMARY KEY);
          INSERT shop.customers VALUES (1);
          CREATE TABLE shop.orders (id BIGINT PRIMARY KEY, status TEXT, customer_id INT, note TEXT,
            FOREIGN KEY (customer_id) REFERENCES shop.customers (id) ON DELETE CASCADE);
          CREATE TABLE shop.stock (id INT PRIMARY KEY, version INT, note TEXT)
          """;
      for (String sql : script.split(";")) {
        statement.execute(sql);
      }
      for (int firstId = 0; firstId < STOCK_ROW_COUNT; firstId += BATCH_ROW_COUNT) {
        statement.execute(
            """
            INSERT shop.stock WITH RECURSIVE n (id) AS (SELECT %d UNION ALL SELECT id + 1 FROM n
              WHERE id + 1 < %d) SELECT id, 0, CONCAT(SHA2(id, 512), SHA2(-id, 512)) FROM n
            """
                .formatted(firstId, firstId + BATCH_ROW_COUNT));
      }
    }
  }

  /** One write in five creates an order. The others prefer low ids. */
  private static String formatOrderWrite(long step) {
    long id =
        step % 5 == 0
            ? 200_000 + step
            : (long) (100 * Math.pow(2000, ThreadLocalRandom.current().nextDouble()));
    return """
        INSERT shop.orders VALUES (%1$d, 'order-%1$d-write-%2$d', 1,
          CONCAT(SHA2(%1$d, 512), SHA2(%2$d, 384))) AS new
        ON DUPLICATE KEY UPDATE status = new.status
        """
        .formatted(id, step);
  }

  private static String formatBatch(long step) {
    long firstId = step * BATCH_ROW_COUNT % STOCK_ROW_COUNT;
    return "UPDATE shop.stock SET version = version + 1 WHERE id >= %d AND id < %d"
        .formatted(firstId, firstId + BATCH_ROW_COUNT);
  }

  private static void startWriters(
      DataSource primary, int threadCount, Schedule schedule, LongFunction<String> statements) {
    Runnable writer =
        () -> {
          try (Connection connection = primary.getConnection();
              Statement statement = connection.createStatement()) {
            while (true) {
              long step = schedule.nextStep.getAndIncrement();
              LockSupport.parkNanos(-schedule.getLagNs(step));
              statement.execute(statements.apply(step));
            }
          } catch (SQLException e) {
            throw new IllegalStateException("a write failed", e);
          }
        };
    for (int index = 0; index < threadCount; index++) {
      new Thread(writer).start();
    }
  }

  private static Consumer startConsumer(String source, String configFile) throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    List<String> command =
        source.endsWith(".py")
            ? List.of(System.getenv("PYTHON"), source, configFile)
            : List.of(java, "-cp", System.getProperty("java.class.path"), source, configFile);
    Process process =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    var consumer =
        new Consumer(Path.of(source).getFileName().toString(), process, new AtomicLong());
    new Thread(() -> process.inputReader().lines().forEach(line -> countRow(consumer, line)))
        .start();
    return consumer;
  }

  private static void countRow(Consumer consumer, String line) {
    Matcher order = ORDER_LINE.matcher(line);
    if (!order.matches()) {
      throw new IllegalStateException(consumer.name + " printed no valid order: " + line);
    }
    consumer.rowCount.incrementAndGet();
  }

  private static void signalConsumers(List<Consumer> consumers, String signalName)
      throws IOException, InterruptedException {
    for (Consumer consumer : consumers) {
      String command = "kill -" + signalName + " " + consumer.process.pid();
      if (new ProcessBuilder("sh", "-c", command).inheritIO().start().waitFor() != 0) {
        throw new IOException(command + " failed for " + consumer.name);
      }
    }
  }
}
