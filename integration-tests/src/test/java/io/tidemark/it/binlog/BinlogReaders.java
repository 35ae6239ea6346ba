package io.tidemark.it.binlog;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientConfig;
import io.tidemark.it.adoption.StockMysql;
import io.tidemark.it.support.CommandResult;
import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.MysqlPrograms;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.AdminSession;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.protocol.HostPort;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Connects stock MySQL programs to the binlog addresses of a cluster of one shard. */
public record BinlogReaders(
    TestCluster cluster, Path directory, ClientConfig.MysqlAccount account) {
  private static final String ADMIN_PASSWORD = "replica-admin-password";

  /** Creates an account {@code name} with the role replication. */
  public static BinlogReaders create(TestCluster cluster, Path directory, String name)
      throws Exception {
    Path file = directory.resolve(name + ".json");
    cluster
        .runCommand("accounts", "create", name, "--role=replication", "--output=" + file)
        .assertSuccess();
    String password = Json.MAPPER.readTree(file.toFile()).get("password").asText();
    return new BinlogReaders(cluster, directory, new ClientConfig.MysqlAccount(name, password));
  }

  HostPort getAddress(String nodeId) {
    return cluster.getConfig().getNode(nodeId).getBinlogAddress();
  }

  AdminSession openSession(String nodeId) {
    HostPort address = getAddress(nodeId);
    return new AdminSession(
        new MysqlEndpoint(address.host(), address.port(), account.user(), account.password()));
  }

  public GtidSet getPrimaryGtidSet() throws Exception {
    return GtidSet.parse(
        cluster.queryRows(cluster.waitForPrimary(0), "SELECT @@gtid_executed").get(0));
  }

  CommandResult runProgram(String nodeId, String name, String... arguments)
      throws IOException, InterruptedException {
    return Launcher.runProcess(
        MysqlPrograms.createProcessBuilder(getAddress(nodeId), account, name, arguments));
  }

  /** Prints the transactions that {@code excluded} lacks. */
  public CommandResult runMysqlbinlog(String nodeId, GtidSet excluded)
      throws IOException, InterruptedException {
    return runProgram(
        nodeId,
        "mysqlbinlog",
        "--read-from-remote-source=BINLOG-DUMP-GTIDS",
        "--exclude-gtids=" + excluded,
        "--verbose",
        "tidemark.000001");
  }

  /** Starts a stock server on a new backup, as the manual describes. */
  public StockMysql seedReplica(String name, Map<String, String> extraOptions) throws Exception {
    Path backup = directory.resolve(name);
    NodeStatus donor = cluster.getReplicas(0).get(0);
    Launcher.runCommand(
            "backup",
            "--config=" + cluster.getLocalCluster().getDirectory().getConfigFile(),
            "--node-id=" + donor.id(),
            "--output-dir=" + backup)
        .assertSuccess();
    Path initFile =
        Files.writeString(
            directory.resolve(name + ".sql"),
            """
            SET sql_log_bin = 0;
            CREATE USER dba IDENTIFIED BY '%s';
            GRANT ALL ON *.* TO dba;
            """
                .formatted(ADMIN_PASSWORD));
    Map<String, String> options = new HashMap<>(extraOptions);
    options.put("init_file", initFile.toString());
    options.put("partial_revokes", "ON");
    options.put("disabled_storage_engines", "MyISAM,MRG_MYISAM,MEMORY,CSV,ARCHIVE,BLACKHOLE");
    options.put("skip_replica_start", "ON");
    options.put("innodb_flush_log_at_trx_commit", "0");
    options.put("sync_binlog", "0");
    StockMysql replica = new StockMysql(backup, "dba", ADMIN_PASSWORD, options);
    replica.execute("RESET REPLICA ALL");
    return replica;
  }

  /** Makes {@code replica} follow {@code nodeId}, with further options of its channel. */
  public void followNode(StockMysql replica, String nodeId, String channelOptions)
      throws SQLException {
    HostPort address = getAddress(nodeId);
    replica.execute(
        "STOP REPLICA",
        ("CHANGE REPLICATION SOURCE TO SOURCE_HOST = '%s', SOURCE_PORT = %d, SOURCE_USER = '%s',"
                + " SOURCE_PASSWORD = '%s', SOURCE_AUTO_POSITION = 1, SOURCE_CONNECT_RETRY = 1,"
                + " SOURCE_RETRY_COUNT = 1000, %s")
            .formatted(
                address.host(), address.port(), account.user(), account.password(), channelOptions),
        "START REPLICA");
  }

  /** Waits until {@code replica} has applied all commits or has stopped, and returns its error. */
  public String waitForReplica(StockMysql replica) throws Exception {
    GtidSet expected = getPrimaryGtidSet();
    cluster.waitUntil(
        "the stock replica has applied " + expected,
        () -> hasApplied(replica, expected) || !readError(replica).isEmpty());
    return readError(replica);
  }

  /** Asserts that {@code replica} applies all commits, and then has the primary's result. */
  public void assertReplicaEquals(StockMysql replica, String expression) throws Exception {
    assertThat(waitForReplica(replica)).isEmpty();
    assertThat(List.of(replica.queryValue(expression)))
        .isEqualTo(cluster.queryRows(cluster.waitForPrimary(0), "SELECT (" + expression + ")"));
  }

  private static boolean hasApplied(StockMysql replica, GtidSet expected) throws IOException {
    return GtidSet.parse(queryValue(replica, "@@gtid_executed")).containsAll(expected);
  }

  /** Returns the error of a thread that has stopped. */
  private static String readError(StockMysql replica) throws IOException {
    return queryValue(
        replica,
        """
        SELECT GROUP_CONCAT(LAST_ERROR_NUMBER, ': ', LAST_ERROR_MESSAGE) FROM (
          SELECT SERVICE_STATE, LAST_ERROR_NUMBER, LAST_ERROR_MESSAGE
          FROM performance_schema.replication_connection_status
          UNION ALL SELECT SERVICE_STATE, LAST_ERROR_NUMBER, LAST_ERROR_MESSAGE
          FROM performance_schema.replication_applier_status_by_coordinator
          UNION ALL SELECT SERVICE_STATE, LAST_ERROR_NUMBER, LAST_ERROR_MESSAGE
          FROM performance_schema.replication_applier_status_by_worker) threads
        WHERE SERVICE_STATE = 'OFF' AND LAST_ERROR_NUMBER <> 0
        """);
  }

  private static String queryValue(StockMysql replica, String expression) throws IOException {
    try {
      return replica.queryValue(expression);
    } catch (SQLException e) {
      throw new IOException(e);
    }
  }
}
