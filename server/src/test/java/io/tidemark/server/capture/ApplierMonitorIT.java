package io.tidemark.server.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.mysql.control.AdminSession;
import io.tidemark.mysql.control.ApplierMonitor;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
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

  @Test
  void examinesSessionsWhoseStatementHasASupplementaryCharacter() throws Exception {
    AdminSession session = replica.mysql.getSession();
    var monitor = new ApplierMonitor(session, ReplicatedServer.TIMEOUT);
    replica.mysql.getAdmin().setOffline(false, ReplicatedServer.TIMEOUT);
    try (Connection connection = replica.mysql.getApplicationEndpoint().openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("START TRANSACTION WITH CONSISTENT SNAPSHOT");
      FutureTask<Boolean> query = new FutureTask<>(() -> statement.execute("DO '😀', SLEEP(60)"));
      new Thread(query).start();
      ReplicatedServer.waitUntil(
          () ->
              !session
                  .listSessions(
                      ReplicatedServer.TIMEOUT, row -> row.get("State").equals("User sleep"))
                  .isEmpty());

      assertThat(monitor.findStopReason()).isEmpty();
      assertThat(monitor.isWaitingForLock()).isFalse();
      monitor.killBlockers(Duration.ZERO);

      assertThatThrownBy(query::get).hasCauseInstanceOf(SQLException.class);
    }
  }

  private String readStatusQueryCount() throws SQLException {
    return replica.query("SHOW SESSION STATUS LIKE 'Com_show_replica_status'").get(0).get("Value");
  }
}
