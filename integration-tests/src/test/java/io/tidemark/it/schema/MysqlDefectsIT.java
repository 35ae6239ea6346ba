package io.tidemark.it.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.support.CommandResult;
import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.MysqlPrograms;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.Token;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs the scripts in {@code mysql-defects}, after which the binlog does not describe the primary,
 * and leaves them to the background comparison. Beside {@code Query} and {@code Row} of {@link
 * SqlCase}, they have these comments:
 *
 * <ul>
 *   <li>{@code Difference}: the comparison must find one
 *   <li>{@code Undecided} and {@code Source}: the tables that need {@code repair}, and the right
 *       copy
 *   <li>{@code Saved}: text that the files of overwritten rows must contain
 *   <li>{@code Restart}: a replica restarts before the last statement
 *   <li>{@code Crash}: the script may fail and cause one failover
 *   <li>{@code Clone}: the replicas may be cloned
 *   <li>{@code Mirror}: row events do not describe the result
 * </ul>
 */
@Timeout(400)
class MysqlDefectsIT {
  private static TestCluster cluster;
  private static RepairCluster shard;

  @TempDir private Path directory;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        TestCluster.builder()
            .setting("repair.table_interval", "500ms")
            .setting("repair.background_percent", 20)
            .start();
    shard = new RepairCluster(cluster);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  static List<SqlCase> listCases() throws Exception {
    return SqlCase.loadAll("/mysql-defects");
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listCases")
  void findsAndRepairsTheDifference(SqlCase sqlCase) throws Exception {
    try {
      verifyCase(sqlCase);
    } catch (AssertionError e) {
      throw new AssertionError(sqlCase + ": " + e, e);
    } finally {
      cluster.executeSql(0, "DROP DATABASE IF EXISTS " + sqlCase.getDatabase());
      shard.waitUntilEqual();
    }
  }

  private void verifyCase(SqlCase sqlCase) throws Exception {
    Token start = shard.getToken();
    NodeStatus primary = cluster.waitForPrimary(0);
    List<String> nodes = cluster.describeNodes();
    double differenceCount =
        shard.readMetric(primary.id(), "tidemark_comparison_differences_total");

    runCase(sqlCase);
    shard.waitUntilComparedSince(Instant.now());

    if (sqlCase.findValue("Difference").isPresent()) {
      assertThat(shard.readMetric(primary.id(), "tidemark_comparison_differences_total"))
          .isGreaterThan(differenceCount);
    }
    if (Stream.of("Crash", "Clone", "Restart")
        .allMatch(name -> sqlCase.findValue(name).isEmpty())) {
      assertThat(cluster.describeNodes()).as("no failover, restart or clone").isEqualTo(nodes);
    }
    assertThat(cluster.waitForPrimary(0).term())
        .isLessThanOrEqualTo(primary.term() + (sqlCase.findValue("Crash").isPresent() ? 1 : 0));
    repairUndecidedTables(sqlCase);
    shard.waitUntilEqual();
    assertThat(shard.runCommand("check").stdout().contains("warning: trigger " + sqlCase))
        .isEqualTo(sqlCase.getDatabase().startsWith("trigger_"));
    for (NodeStatus node : cluster.getStatuses()) {
      for (Map.Entry<String, List<String>> query : sqlCase.getExpectedRowsByQuery().entrySet()) {
        assertThat(cluster.queryRows(node, sqlCase.getDatabase(), query.getKey()))
            .isEqualTo(query.getValue());
      }
    }
    assertThat(shard.takeSavedRows()).contains(sqlCase.findValue("Saved").orElse(""));
    if (sqlCase.findValue("Mirror").isEmpty()) {
      shard.assertEventsMatchCopies(start);
    }
  }

  private void runCase(SqlCase sqlCase) throws Exception {
    List<String> lines = sqlCase.getSqlLines();
    if (sqlCase.findValue("Restart").isPresent()) {
      runScript(lines.subList(0, lines.size() - 1)).assertSuccess();
      cluster.assertAllCopiesReturn("SELECT 1", "1");
      cluster.stopNode(cluster.getReplicas(0).get(0).id());
      cluster.start();
      lines = List.of("USE " + sqlCase.getDatabase() + ";", lines.get(lines.size() - 1));
    }
    CommandResult result = runScript(lines);
    if (sqlCase.findValue("Crash").isEmpty()) {
      result.assertSuccess();
    }
  }

  private CommandResult runScript(List<String> lines) throws Exception {
    Path script = Files.write(directory.resolve("script.sql"), lines);
    return Launcher.runProcess(
        MysqlPrograms.createProcessBuilder(cluster, "mysql").redirectInput(script.toFile()));
  }

  private static void repairUndecidedTables(SqlCase sqlCase) throws Exception {
    String[] tables =
        sqlCase.findValue("Undecided").stream()
            .flatMap(names -> Stream.of(names.split(" ", -1)))
            .map(name -> sqlCase.getDatabase() + "." + name)
            .toArray(String[]::new);
    shard.waitUntilUndecided(tables);
    for (String table : tables) {
      boolean isPrimaryRight = sqlCase.findValue("Source").orElseThrow().equals("primary");
      shard.repairTable(
          table, isPrimaryRight ? shard.getPrimaryId() : cluster.getReplicas(0).get(0).id());
    }
  }
}
