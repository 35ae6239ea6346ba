package io.tidemark.server.apply;

import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.control.MysqlVersion;
import io.tidemark.mysql.protocol.FeedServer;
import io.tidemark.mysql.protocol.SourceSession;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.LogCursor;
import io.tidemark.server.log.LoggedTransaction;
import io.tidemark.server.watermark.Watermarks;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Is the replication source of the local MySQL server. It sends only committed transactions, so a
 * replica never applies what a failover could lose. A new connection from the server replaces the
 * previous one. Thread-safe.
 */
public final class ReplicaFeed extends ReplicationTask {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaFeed.class);
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(1);
  private static final Duration CORRECTION_POLL_INTERVAL = Duration.ofMillis(5);

  /**
   * The unapplied transactions beyond which speed matters more than CPU; about two batches at 2,500
   * a second. See journal/decisions/commit-path.md.
   */
  private static final int MAX_SERIAL_BACKLOG = 128;

  private final MysqlEndpoint endpoint;
  private final CommittedLog log;
  private final Watermarks watermarks;
  private final FeedPolicy policy;
  private final ReplicationPacer pacer;
  private final MysqlVersion serverVersion;
  private final AtomicReference<@Nullable SourceSession> currentSession = new AtomicReference<>();
  private volatile @Nullable Connection currentConnection;

  private ReplicaFeed(
      MysqlEndpoint endpoint,
      MysqlVersion serverVersion,
      CommittedLog log,
      Watermarks watermarks,
      FeedPolicy policy,
      Runnable failureListener) {
    super("replica-feed", failureListener);
    this.endpoint = endpoint;
    this.serverVersion = serverVersion;
    this.log = log;
    this.watermarks = watermarks;
    this.policy = policy;
    pacer = new ReplicationPacer(this, watermarks);
    Runnable gateListener = this::wakeThread;
    watermarks.getFeedGate().addListener(gateListener);
    addResource(() -> watermarks.getFeedGate().removeListener(gateListener));
  }

  /**
   * Starts listening.
   *
   * @param endpoint the local MySQL server
   * @param serverVersion its version; the feed fails at a transaction from a newer series
   * @param feedEndpoint the loopback address to bind and the credentials that the replica presents
   */
  public static ReplicaFeed start(
      MysqlEndpoint endpoint,
      MysqlVersion serverVersion,
      MysqlEndpoint feedEndpoint,
      CommittedLog log,
      Watermarks watermarks,
      FeedPolicy policy,
      Runnable failureListener)
      throws IOException {
    ReplicaFeed feed =
        new ReplicaFeed(endpoint, serverVersion, log, watermarks, policy, failureListener);
    FeedServer server = feed.addResource(new FeedServer(feedEndpoint));
    feed.addResource(() -> feed.replaceSession(null));
    feed.addResource(feed::abortConnection);
    server.start(feed::replaceSession, feed::reportFailure);
    feed.startThread();
    return feed;
  }

  @Override
  protected void run() throws RebuildRequiredException {
    while (isRunning()) {
      SourceSession session = currentSession.get();
      if (session == null) {
        parkThread(HEARTBEAT_INTERVAL);
        continue;
      }
      try (session) {
        serveSession(session);
      } catch (IOException e) {
        LOGGER.debug("The replica's connection to the feed ended", e);
      } catch (SQLException e) {
        LOGGER
            .atLevel(isRunning() ? Level.INFO : Level.DEBUG)
            .log("The feed disconnects the replica after a failed statement: {}", e.getMessage());
      }
      currentSession.compareAndSet(session, null);
    }
  }

  private void replaceSession(@Nullable SourceSession session) {
    SourceSession previous = currentSession.getAndSet(session);
    if (previous != null) {
      closeQuietly(previous);
    }
    if (session != null && !isRunning()) {
      closeQuietly(session);
    }
    wakeThread();
  }

  private void serveSession(SourceSession session)
      throws IOException, SQLException, RebuildRequiredException {
    LogCursor cursor = openCursorAfter(log, session.getReplicaGtidSet());
    try (Connection connection = openControlConnection()) {
      currentConnection = connection;
      followLog(session, new TransactionSender(session, endpoint, connection, log, policy), cursor);
    }
  }

  private void followLog(SourceSession session, TransactionSender sender, LogCursor cursor)
      throws IOException, SQLException {
    long heartbeatTimeNs = System.nanoTime();
    while (session.equals(currentSession.get())) {
      if (cursor.getPosition() < watermarks.durable().get()) {
        sendCommitted(session, sender, cursor);
        session.flush();
        pacer.awaitBatch();
      } else if (System.nanoTime() - heartbeatTimeNs >= 0) {
        session.sendHeartbeat();
        sender.getApplier().refreshMode();
        heartbeatTimeNs = System.nanoTime() + HEARTBEAT_INTERVAL.toNanos();
      } else {
        pacer.awaitCommit(cursor.getPosition() + 1, HEARTBEAT_INTERVAL);
      }
    }
  }

  private Connection openControlConnection() throws SQLException {
    try {
      return openTimedConnection(endpoint);
    } catch (SQLException e) {
      // Setting offline_mode also ends the node's own connections while they log in.
      LOGGER.debug("Connecting to MySQL again", e);
      return openTimedConnection(endpoint);
    }
  }

  private void abortConnection() throws SQLException {
    Connection connection = currentConnection;
    if (connection != null) {
      connection.abort(Runnable::run);
    }
  }

  /** A correction moves no watermark, and follows its statement within about one commit. */
  private void awaitCorrection(SourceSession session, LoggedTransaction transaction)
      throws IOException {
    while (transaction.pollCorrection() == null) {
      session.sendHeartbeat(); // Flushes, and throws once the session is closed.
      parkThread(CORRECTION_POLL_INTERVAL);
    }
  }

  private void sendCommitted(SourceSession session, TransactionSender sender, LogCursor cursor)
      throws IOException, SQLException {
    for (LoggedTransaction next = cursor.poll(); next != null; next = cursor.poll()) {
      checkSourceVersion(session, next);
      awaitCorrection(session, next);
      TransactionSender.Plan plan = sender.planTransaction(next);
      while (!watermarks.getFeedGate().tryAdvance(next.getPosition())) {
        session.flush();
        if (!isRunning()) {
          throw new IOException("The replica feed has stopped");
        }
        parkThread(HEARTBEAT_INTERVAL);
      }
      if (plan != null) {
        session.setSerial(hasSpareApplyTime());
        sender.sendTransaction(plan);
      }
    }
  }

  private boolean hasSpareApplyTime() {
    return !watermarks.isApplyRequested()
        && watermarks.durable().get() - watermarks.visible().get() <= MAX_SERIAL_BACKLOG;
  }

  private void checkSourceVersion(SourceSession session, LoggedTransaction transaction)
      throws IOException {
    try {
      SourceVersions.checkApplicable(transaction, serverVersion);
    } catch (SourceVersions.NewerSourceException e) {
      session.flush(); // A partly sent transaction would delay the server's shutdown.
      throw e;
    }
  }
}
