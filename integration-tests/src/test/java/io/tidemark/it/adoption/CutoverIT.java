package io.tidemark.it.adoption;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.it.support.CommandResult;
import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.server.config.NodeSpec;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/**
 * Adopts a source under writes that native replication applies wrongly, and then loses the seed.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class CutoverIT {
  private static final String PASSWORD = "source-password";
  private static final String SUMMARY =
      "SELECT CONCAT_WS(' ', COUNT(*), SUM(cents), SUM(CRC32(currency))) FROM shop.prices";

  private Path directory;
  private StockMysql source;
  private TestCluster cluster;
  private NodeSpec seed;
  private int productId;

  @BeforeAll
  void startSource(@TempDir Path temporaryDirectory) throws Exception {
    directory = temporaryDirectory;
    Files.writeString(directory.resolve("password"), PASSWORD);
    cluster = TestCluster.builder().create();
    seed = cluster.getConfig().getNode("s0-a");
    source = StockMysql.create(directory, PASSWORD);
    source.execute(
        "SET GLOBAL character_set_server = utf8mb4, GLOBAL time_zone = '+00:00'",
        "INSTALL PLUGIN clone SONAME 'mysql_clone.so'",
        "CREATE DATABASE shop",
        "CREATE TABLE shop.prices (product_id INT UNIQUE, cents INT, currency TEXT)",
        "CREATE TABLE shop.orders (id INT PRIMARY KEY)");
  }

  @AfterAll
  void stopServers() throws Exception {
    source.close();
    cluster.close();
  }

  @Test
  @Order(1)
  void interruptionLeavesTheSourceWritableAndTheSeedUnableToStartEmpty() throws Exception {
    FutureTask<SQLException> writer = startWriter();
    Process adoption =
        createAdoptCommand()
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("adopt.log").toFile())
            .start();
    try {
      assertThat(writer.get(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS).getMessage())
          .contains("read-only");
      adoption.toHandle().destroy();
      adoption.waitFor();
    } finally {
      adoption.destroyForcibly();
    }

    assertThat(source.queryValue("@@read_only")).isEqualTo("0");
    assertThat(
            source.queryValue(
                "(SELECT COUNT(*) FROM performance_schema.persisted_variables"
                    + " WHERE VARIABLE_NAME LIKE '%read_only')"))
        .isEqualTo("0");
    CommandResult start = Launcher.runCommand("node", getConfigOption(), "--node-id", seed.id());
    assertThat(start.stdout() + start.stderr()).contains("was interrupted");
    assertThat(start.exitStatus()).isOne();
    DurableFiles.deleteRecursively(seed.dataDirectory());
  }

  @Test
  @Order(2)
  void sourceConfirmsNoTransactionThatWasOpenAtTheCutover() throws Exception {
    try (Connection connection = source.getEndpoint().openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("XA START 'x'");
      statement.execute("INSERT INTO shop.orders VALUES (1)");
      statement.execute("XA END 'x'");
      FutureTask<SQLException> writer = startWriter();
      Launcher.runProcess(createAdoptCommand()).assertSuccess();
      writer.get();

      assertThatThrownBy(() -> statement.execute("XA PREPARE 'x'"))
          .isInstanceOf(SQLException.class);
    }
    assertThat(source.queryValue("@@super_read_only")).isEqualTo("1");
  }

  @Test
  @Order(3)
  void firstWriteSurvivesTheLossOfThePrimary() throws Exception {
    for (NodeSpec node : cluster.getConfig().getNodes()) {
      cluster.startNode(node.id());
    }
    NodeStatus primary = cluster.waitForPrimary(0);
    cluster.executeSql(0, "INSERT INTO shop.orders VALUES (2)");
    cluster.killNode(primary.id());
    DurableFiles.deleteRecursively(Path.of(primary.dataDirectory()));
    cluster.startNode(primary.id());

    cluster.assertAllCopiesReturn("SELECT id FROM shop.orders", "2");
  }

  @Test
  @Order(4)
  void shardHasExactlyTheRowsOfTheSource() throws Exception {
    cluster.assertAllCopiesReturn(SUMMARY, source.queryValue(SUMMARY));
  }

  /** Updates keyless rows twice in one statement, and yields the error that ends the writes. */
  private FutureTask<SQLException> startWriter() {
    FutureTask<SQLException> writer =
        new FutureTask<>(
            () -> {
              try (Connection connection = source.getEndpoint().openConnection();
                  Statement statement = connection.createStatement()) {
                while (true) {
                  productId++;
                  statement.execute(
                      "INSERT INTO shop.prices VALUES (" + productId + ", 10, 'EUR')");
                  statement.execute(
                      ("INSERT INTO shop.prices VALUES (%1$d, 20, 'USD'), (%1$d, 30, 'CHF') AS new"
                              + " ON DUPLICATE KEY UPDATE cents = new.cents, currency = new.currency")
                          .formatted(productId));
                  Thread.sleep(20);
                }
              } catch (SQLException e) {
                return e;
              }
            });
    new Thread(writer).start();
    return writer;
  }

  private ProcessBuilder createAdoptCommand() {
    return Launcher.createProcessBuilder(
        "adopt",
        getConfigOption(),
        "--shard=0",
        "--source-port=" + source.getEndpoint().port(),
        "--user=admin",
        "--password-file=" + directory.resolve("password"),
        "--revoke-privileges");
  }

  private String getConfigOption() {
    return "--config=" + cluster.getLocalCluster().getDirectory().getConfigFile();
  }
}
