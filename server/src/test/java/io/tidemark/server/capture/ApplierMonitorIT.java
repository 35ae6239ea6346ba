package io.tidemark.server.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.mysql.control.ApplierMonitor;
import io.tidemark.mysql.control.SafetySettingsCheck;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ApplierMonitorIT extends ReplicationFixture {
  @ParameterizedTest
  @CsvSource({
    "0, SQL_THREAD, the applier stopped",
    "0, IO_THREAD, the receiver stopped",
    "4, SQL_THREAD, the applier stopped",
    "4, IO_THREAD, the receiver stopped"
  })
  void readsTheReplicaStatusOnlyAfterAThreadChanges(
      int workerCount, String thread, String expectedMessage) throws Exception {
    replica.mysql.getAdmin().setApplierWorkerCount(workerCount);
    var monitor = new ApplierMonitor(replica.mysql.getSession(), ReplicatedServer.TIMEOUT);
    // The workers start asynchronously.
    ReplicatedServer.waitUntil(
        () -> {
          String previousCount = readStatusQueryCount();
          assertThat(monitor.findStopReason()).isEmpty();
          return readStatusQueryCount().equals(previousCount);
        });

    replica.query("STOP REPLICA " + thread);

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(monitor.findStopReason().orElseThrow().message()).startsWith(expectedMessage);
    }
    replica.mysql.getAdmin().stopReplica();
    replica.mysql.getAdmin().startReplica(replica.feedEndpoint);
    assertThat(monitor.findStopReason()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "4, 1"})
  void dropsTheCommitOrderSettingOnlyForASingleWorker(int workerCount, String expectedValue)
      throws Exception {
    var admin = replica.mysql.getAdmin();
    admin.setApplierWorkerCount(workerCount);
    admin.stopReplica();
    replica.query("SET GLOBAL replica_preserve_commit_order = 1");
    admin.startReplica(replica.feedEndpoint);
    assertThat(replica.queryValue("SELECT @@replica_preserve_commit_order"))
        .isEqualTo(admin.readServerVersion().needsQueuedWorker() ? expectedValue : "1");

    admin.stopReplica();
    replica.query("SET GLOBAL replica_preserve_commit_order = 0");
    assertThat(
            SafetySettingsCheck.REPLICA.findViolation(
                replica.mysql.getSession(), ReplicatedServer.TIMEOUT))
        .matches(violation -> violation.isPresent() == workerCount > 1);
    replica.query("SET GLOBAL replica_preserve_commit_order = 1");
    admin.startReplica(replica.feedEndpoint);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "BEGIN; TABLE locked | ALTER TABLE locked ADD note INT",
        "BEGIN; SELECT * FROM locked FOR SHARE | DELETE FROM locked",
        "LOCK TABLES locked READ | DELETE FROM locked",
        "HANDLER locked OPEN | TRUNCATE locked",
        "XA START 'r'; TABLE locked; XA END 'r'; XA PREPARE 'r' | TRUNCATE locked"
      })
  void killsOnlyTheSessionThatBlocksTheApplier(String lockingSql, String blockedSql)
      throws Exception {
    write(
        "DROP TABLE IF EXISTS shop.locked, shop.other",
        "CREATE TABLE shop.locked (id INT KEY)",
        "CREATE TABLE shop.other (id INT KEY)",
        "INSERT shop.locked VALUES (1)");
    replica.awaitCaughtUp();
    replica.mysql.getAdmin().setOffline(false, ReplicatedServer.TIMEOUT);
    var monitor = new ApplierMonitor(replica.mysql.getSession(), ReplicatedServer.TIMEOUT);
    // A reader of the same table blocks only DDL.
    String readerSql = "BEGIN; TABLE " + (blockedSql.startsWith("DELETE") ? "locked" : "other");
    try (Connection reader = openSession(readerSql);
        Connection blocker = openSession(lockingSql)) {
      // MySQL cannot show this statement in information_schema.
      FutureTask<Boolean> query =
          new FutureTask<>(() -> blocker.createStatement().execute("DO '😀', SLEEP(100)"));
      new Thread(query).start();
      write("USE shop", blockedSql);

      ReplicatedServer.waitUntil(
          () -> {
            assertThat(monitor.findStopReason()).isEmpty();
            monitor.removeBlockers();
            return replica
                .mysql
                .getAdmin()
                .readExecutedGtids()
                .equals(log.getCommitted().getEnd().gtidSet());
          });

      assertThat(reader.isValid(0)).isTrue();
      if (!lockingSql.startsWith("XA")) {
        assertThatThrownBy(query::get).hasCauseInstanceOf(SQLException.class);
      }
      blocker.abort(Runnable::run);
    }
  }

  private Connection openSession(String script) throws SQLException {
    Connection connection = replica.mysql.getApplicationEndpoint().openConnection();
    for (String sql : ("USE shop;" + script).split(";", -1)) {
      connection.createStatement().execute(sql);
    }
    return connection;
  }

  private String readStatusQueryCount() throws SQLException {
    return replica.query("SHOW SESSION STATUS LIKE 'Com_show_replica_status'").get(0).get("Value");
  }
}
