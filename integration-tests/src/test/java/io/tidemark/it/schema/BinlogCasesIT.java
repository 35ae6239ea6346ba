package io.tidemark.it.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.adoption.StockMysql;
import io.tidemark.it.binlog.BinlogReaders;
import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.MysqlPrograms;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.AdminSession;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.protocol.row.TableName;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Gives each {@link SqlCase} to a stock replica of a binlog address, which must have the primary's
 * rows or stop with a known error.
 */
@Tag("long")
@Timeout(300)
class BinlogCasesIT {
  /** The cases at which a stock applier stops, as it does under native replication. */
  private static final Map<String, String> ERROR_CODES =
      Map.of(
          "alter_with_large_sort_buffer",
          "1038",
          "child_of_quarantined_parent",
          "1452",
          "multi_table_delete_cascade",
          "1032");

  private static TestCluster cluster;
  private static BinlogReaders readers;
  private static StockMysql replica;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = TestCluster.start(1);
    readers = BinlogReaders.create(cluster, directory, "pipeline");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    if (replica != null) {
      replica.close();
    }
    cluster.close();
  }

  static Stream<SqlCase> listCases() throws Exception {
    return SqlCasesIT.listCases()
        .filter(each -> each.findValue("Option").isEmpty() && each.findValue("Replica").isEmpty());
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listCases")
  void stockReplicaEqualsThePrimaryOrStops(SqlCase sqlCase) throws Exception {
    if (replica == null) {
      replica = readers.seedReplica(sqlCase.getDatabase(), Map.of());
      readers.followNode(replica, "s0-b", "SOURCE_SSL = 1");
    }
    Launcher.runProcess(
            MysqlPrograms.createProcessBuilder(
                    cluster, "mysql", "--default-character-set=" + sqlCase.characterSet())
                .redirectInput(sqlCase.file().toFile()))
        .assertSuccess();
    cluster.assertAllCopiesReturn("SELECT 1", "1");
    cluster.waitUntil(
        "no table is quarantined",
        () -> cluster.getStatuses().stream().allMatch(node -> node.quarantinedTables().isEmpty()));

    try {
      String error = readers.waitForReplica(replica);
      assertThat(error.split(":", 2)[0])
          .as(error)
          .isEqualTo(ERROR_CODES.getOrDefault(sqlCase.getDatabase(), ""));
      if (error.isEmpty()) {
        MysqlEndpoint primary =
            new RepairCluster(cluster).getNodeEndpoint(cluster.waitForPrimary(0).id());
        assertThat(readRows(replica.getEndpoint(), sqlCase.getDatabase()))
            .as(sqlCase.toString())
            .isEqualTo(readRows(primary, sqlCase.getDatabase()));
      } else {

        replica.close();
        replica = null;
      }
    } finally {
      cluster.executeSql(0, "DROP DATABASE " + sqlCase.getDatabase());
    }
  }

  private static List<String> readRows(MysqlEndpoint endpoint, String database)
      throws SQLException {
    List<String> rows = new ArrayList<>();
    try (AdminSession session = new AdminSession(endpoint);
        Connection connection = endpoint.openConnection();
        Statement statement = connection.createStatement()) {
      String tableQuery =
          "SELECT TABLE_NAME AS name FROM information_schema.TABLES"
              + " WHERE TABLE_SCHEMA = ? AND TABLE_TYPE = 'BASE TABLE'";
      for (var table : session.execute(TestCluster.TIMEOUT, tableQuery, database)) {
        TableName name = new TableName(database, table.get("name"));
        try (ResultSet result = statement.executeQuery("SELECT * FROM " + name.toSql())) {
          while (result.next()) {
            List<String> values = new ArrayList<>();
            for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
              values.add(Arrays.toString(result.getBytes(column)));
            }
            rows.add(name + " " + values);
          }
        }
      }
    }
    rows.sort(null);
    return rows;
  }
}
