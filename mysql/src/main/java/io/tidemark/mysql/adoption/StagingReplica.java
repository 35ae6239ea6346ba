package io.tidemark.mysql.adoption;

import io.tidemark.mysql.control.AdminSession;
import io.tidemark.mysql.control.MysqlAccounts;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.control.MysqlProcess;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The temporary server of a restore, while it applies a log to the backup. It keeps the backup's
 * accounts, which the log can change, and is controlled through an account of its own. Not
 * thread-safe.
 */
public final class StagingReplica {
  static final String REMOVAL_STATEMENT = "DROP USER IF EXISTS 'tidemark_restore'@'127.0.0.1'";

  private static final String USER = "tidemark_restore";
  private static final int MAX_WORKER_COUNT = 8;

  private final StagingServer server;
  private final MysqlEndpoint endpoint;

  StagingReplica(StagingServer server) {
    this.server = server;
    MysqlEndpoint node = server.getEndpoint();
    endpoint =
        new MysqlEndpoint(node.host(), node.port(), USER, node.password(), node.prefersTls());
  }

  /** Returns the endpoint of an account with all privileges. */
  public MysqlEndpoint getEndpoint() {
    return endpoint;
  }

  /** Kills the server if it runs, and starts it without replication. */
  public void restart() throws IOException, InterruptedException {
    int workerCount = Math.min(MAX_WORKER_COUNT, Runtime.getRuntime().availableProcessors());
    List<String> statements = new ArrayList<>(List.of(REMOVAL_STATEMENT));
    statements.addAll(MysqlAccounts.formatAdministrator(USER, endpoint.password()));
    // After a power loss the restore starts again, so neither torn pages nor a relay log matter.
    server.startOnCopy(
        statements,
        Map.of(
            "replica_parallel_workers", Integer.toString(workerCount),
            "innodb_doublewrite", "OFF",
            "innodb_flush_log_at_trx_commit", "0",
            "sync_relay_log", "0"),
        endpoint);
  }

  /** Returns why the server has ended, or null while it runs. */
  public @Nullable String findExitReason() throws IOException {
    MysqlProcess process = server.getProcess();
    return process.isAlive() ? null : process.describeExit();
  }

  /** Deletes the replication channel and its relay log, and stops the server. */
  void shutDown() throws InterruptedException, SQLException {
    try (AdminSession session = new AdminSession(endpoint)) {
      var sql = new SqlRunner(session);
      sql.execute("STOP REPLICA");
      sql.execute("RESET REPLICA ALL");
      server.shutDown(sql);
    }
  }
}
