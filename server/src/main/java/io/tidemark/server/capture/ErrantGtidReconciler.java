package io.tidemark.server.capture;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.ThreadPerTaskExecutor;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.gtid.Gtid;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.server.apply.ReplicationTask;
import io.tidemark.server.consensus.Consensus;
import io.tidemark.server.consensus.ConsensusState;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a replica serving after {@link MaintenanceStatements}. The primary commits an empty
 * transaction under each of their GTIDs, so that the log contains the replica's GTID set again. One
 * thread at a time calls {@link #tryReconcile}.
 */
public final class ErrantGtidReconciler {
  private static final Logger LOGGER = LoggerFactory.getLogger(ErrantGtidReconciler.class);
  private static final String SERVICE_NAME = "errant-gtids";
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final Consensus consensus;
  private final MysqlEndpoint endpoint;
  private final Path dataDirectory;
  private List<Gtid> harmlessGtids = List.of();
  private GtidSet oldestErrantGtids = GtidSet.EMPTY;
  private long deadlineNs;
  private CompletableFuture<byte[]> request = CompletableFuture.completedFuture(new byte[0]);

  /** Starts to serve the requests of peers with the local server at {@code endpoint}. */
  public ErrantGtidReconciler(Consensus consensus, MysqlEndpoint endpoint, Path dataDirectory) {
    this.consensus = consensus;
    this.endpoint = endpoint;
    this.dataDirectory = dataDirectory;
    Executor executor = new ThreadPerTaskExecutor(new DefaultThreadFactory(SERVICE_NAME, true));
    consensus.registerService(
        SERVICE_NAME,
        (peerId, gtids) ->
            CompletableFuture.supplyAsync(() -> commitEmptyTransactions(gtids), executor));
  }

  /**
   * Asks the primary to log {@code errantGtids}, without waiting. Returns false if they may have
   * changed data, or if the log has lacked one of them for too long.
   */
  public boolean tryReconcile(GtidSet errantGtids) {
    if (errantGtids.subtract(oldestErrantGtids).equals(errantGtids)) {
      oldestErrantGtids = errantGtids;
      deadlineNs = System.nanoTime() + TIMEOUT.toNanos();
    }
    if (listHarmless(errantGtids).size() < errantGtids.countGtids()) {
      harmlessGtids = MaintenanceStatements.readGtids(dataDirectory);
    }
    List<String> gtids = listHarmless(errantGtids);
    if (gtids.size() < errantGtids.countGtids() || System.nanoTime() - deadlineNs > 0) {
      // The server restarts without these GTIDs, and can then use them again.
      harmlessGtids = List.of();
      oldestErrantGtids = GtidSet.EMPTY;
      return false;
    }
    ConsensusState state = consensus.getState();
    if (request.isDone() && state.leaderId() != null && !state.isLeader()) {
      request =
          consensus.sendRequest(
              state.leaderId(), SERVICE_NAME, String.join("\n", gtids).getBytes(UTF_8), TIMEOUT);
    }
    return true;
  }

  private List<String> listHarmless(GtidSet errantGtids) {
    return harmlessGtids.stream().filter(errantGtids::contains).map(Gtid::toString).toList();
  }

  /** MySQL skips a GTID that it has executed, so a repeated request has no effect. */
  private byte[] commitEmptyTransactions(byte[] gtidLines) {
    try (Connection connection = ReplicationTask.openTimedConnection(endpoint);
        Statement statement = connection.createStatement()) {
      for (String line : new String(gtidLines, UTF_8).lines().toList()) {
        statement.execute("SET gtid_next = '" + Gtid.parse(line) + "'");
        statement.execute("START TRANSACTION READ WRITE"); // This fails on a read-only server.
        statement.execute("COMMIT");
      }
      return new byte[0];
    } catch (SQLException e) {
      LOGGER.info("Cannot log the GTIDs of a replica's maintenance statements: {}", e.getMessage());
      throw new CompletionException(e);
    }
  }
}
