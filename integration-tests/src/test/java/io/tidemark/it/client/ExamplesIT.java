package io.tidemark.it.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the Java examples with the commands of examples/README.md. */
class ExamplesIT {
  private static final Path EXAMPLES = Launcher.PROJECT_DIRECTORY.resolve("examples");
  private static final Path SOURCES = EXAMPLES.resolve("src/main/java/io/tidemark/examples");
  private static final Path JAVA = Path.of(System.getProperty("java.home"), "bin", "java");

  /** Deletes order 1 at the second level of a cascade, whose event has no values. */
  private static final String[] CASCADE_SQL = {
    "CREATE TABLE shop.regions (id INT KEY) SELECT 1 id",
    "CREATE TABLE shop.carts (id BIGINT KEY, region_id INT, FOREIGN KEY (region_id) REFERENCES shop.regions (id) ON DELETE CASCADE)",
    "INSERT shop.carts VALUES (1, 1), (2, NULL), (3, NULL)",
    "ALTER TABLE shop.orders ADD FOREIGN KEY (id) REFERENCES shop.carts (id) ON DELETE CASCADE",
    "DELETE FROM shop.regions"
  };

  private record Example(Process process, Path outputFile) {}

  private final List<Process> processes = new ArrayList<>();
  @TempDir Path outputDirectory;
  private TestCluster cluster;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = TestCluster.start(1);
  }

  @AfterEach
  void stopCluster() throws Exception {
    processes.forEach(Process::destroyForcibly);
    cluster.close();
  }

  @Test
  void examplesHandleExistingAndNewOrders() throws Exception {
    cluster.runCommand("sql", Files.readString(EXAMPLES.resolve("schema.sql"))).assertSuccess();
    cluster.executeSql(0, "INSERT shop.orders VALUES (1, 'red lamp', 20, 'NEW')");
    String classpath = Launcher.runCommand("classpath").assertSuccess().stdout().strip();
    Path config = cluster.getClientConfigFile();
    Example dispatch =
        startExample(JAVA, "-cp", classpath, SOURCES.resolve("WarehouseDispatch.java"), config);
    Example indexer =
        startExample(JAVA, "-cp", classpath, SOURCES.resolve("SearchIndexer.java"), config, "lamp");
    waitForLine(indexer, "lamp: [1]");

    cluster.executeSql(
        0,
        "BEGIN",
        "UPDATE shop.orders SET status = 'PAID' WHERE id = 1",
        "INSERT shop.items VALUES (10, 1, TRUE)",
        "INSERT shop.payments VALUES (1, 1, 5), (2, 1, 15)",
        "COMMIT",
        "INSERT shop.orders VALUES (2, 'blue lamp', 30, 'PAID')");
    waitForLine(dispatch, "dispatch order 1");
    waitForLine(dispatch, "hold order 2");
    waitForLine(indexer, "lamp: [1, 2]");
    assertThat(Files.readAllLines(dispatch.outputFile())).doesNotContain("hold order 1");

    cluster.executeSql(
        0,
        "INSERT shop.items VALUES (30, 3, FALSE)",
        "INSERT shop.payments VALUES (3, 3, 9)",
        "INSERT shop.orders VALUES (3, 'chair', 9, 'PAID')");
    waitForLine(dispatch, "hold order 3");
    cluster.executeSql(0, "UPDATE shop.items SET in_stock = TRUE");
    waitForLine(dispatch, "dispatch order 3");

    cluster.executeSql(0, CASCADE_SQL);
    waitForLine(indexer, "lamp: [2]");
  }

  private Example startExample(Object... command) throws Exception {
    Path outputFile = Files.createTempFile(outputDirectory, "output", null);
    Process process =
        new ProcessBuilder(Stream.of(command).map(String::valueOf).toList())
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    processes.add(process);
    return new Example(process, outputFile);
  }

  private void waitForLine(Example example, String line) throws Exception {
    cluster.waitUntil(
        "an example prints '" + line + "'",
        () ->
            !example.process().isAlive()
                || Files.readAllLines(example.outputFile()).contains(line));
    assertThat(Files.readAllLines(example.outputFile())).contains(line);
  }
}
