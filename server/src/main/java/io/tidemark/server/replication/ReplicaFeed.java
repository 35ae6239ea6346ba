package io.tidemark.server.replication;

import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.replication.FeedServer;
import io.tidemark.mysql.replication.ReplicaSession;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.LogCursor;
import io.tidemark.server.log.LoggedTransaction;
import io.tidemark.server.watermark.Watermarks;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Is the replication source of the local MySQL server. It sends only committed transactions, so a
 * replica never applies what a failover could lose. A new connection from the server replaces the
 * previous one. Thread-safe.
 */
public final class ReplicaFeed extends ReplicationTask {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaFeed.class);
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(1);
  private static final Duration PAUSE_TIMEOUT = Duration.ofSeconds(10);

  private final CommittedLog log;
  private final Watermarks watermarks;
  private final AtomicReference<@Nullable ReplicaSession> currentSession = new AtomicReference<>();

  /** Held while a transaction is partly written to the socket. */
  private final Lock sendLock = new ReentrantLock();

  private volatile boolean isPaused;

  private ReplicaFeed(CommittedLog log, Watermarks watermarks, Runnable failureListener) {
    super("replica-feed", failureListener);
    this.log = log;
    this.watermarks = watermarks;
  }

  /**
   * Starts listening.
   *
   * @param feedEndpoint the loopback address to bind and the credentials that the replica presents
   */
  public static ReplicaFeed start(
      MysqlEndpoint feedEndpoint, CommittedLog log, Watermarks watermarks, Runnable failureListener)
      throws IOException {
    ReplicaFeed feed = new ReplicaFeed(log, watermarks, failureListener);
    FeedServer server = feed.addResource(new FeedServer(feedEndpoint));
    feed.addResource(() -> feed.replaceSession(null));
    feed.wakeThreadOn(watermarks.durable());
    server.start(feed::replaceSession, feed::reportFailure);
    feed.startThread();
    return feed;
  }

  /**
   * Starts no further transaction until {@link #resume()}, and waits until the current one is
   * written to the socket. Returns false if that takes more than 10 s.
   */
  public boolean pause() throws InterruptedException {
    isPaused = true;
    if (!sendLock.tryLock(PAUSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
      return false;
    }
    sendLock.unlock();
    return true;
  }

  /** Continues after {@link #pause()}. */
  public void resume() {
    isPaused = false;
    wakeThread();
  }

  @Override
  void run() throws RebuildRequiredException {
    while (isRunning()) {
      ReplicaSession session = currentSession.get();
      if (session == null) {
        parkThread(HEARTBEAT_INTERVAL);
        continue;
      }
      try (session) {
        serveSession(session);
      } catch (IOException e) {
        LOG.debug("The replica's connection to the feed ended", e);
        currentSession.compareAndSet(session, null);
      }
    }
  }

  private void replaceSession(@Nullable ReplicaSession session) {
    ReplicaSession previous = currentSession.getAndSet(session);
    if (previous != null) {
      closeQuietly(previous);
    }
    if (session != null && !isRunning()) {
      closeQuietly(session);
    }
    wakeThread();
  }

  private void serveSession(ReplicaSession session) throws IOException, RebuildRequiredException {
    LogCursor cursor = openCursorAfter(log, session.getReplicaGtidSet());
    long heartbeatTimeNs = System.nanoTime();
    while (session.equals(currentSession.get())) {
      if (!isPaused && cursor.getPosition() < watermarks.durable().get()) {
        sendCommitted(session, cursor);
      } else if (System.nanoTime() - heartbeatTimeNs >= 0) {
        session.sendHeartbeat();
        heartbeatTimeNs = System.nanoTime() + HEARTBEAT_INTERVAL.toNanos();
      } else {
        parkThread(HEARTBEAT_INTERVAL);
      }
    }
  }

  private void sendCommitted(ReplicaSession session, LogCursor cursor) throws IOException {
    sendLock.lock();
    try {
      while (!isPaused) {
        LoggedTransaction transaction = cursor.poll();
        if (transaction == null) {
          break;
        }
        watermarks.fed().advance(transaction.getPosition());
        if (!session.getReplicaGtidSet().contains(transaction.getGtid())) {
          try (InputStream events = transaction.openStream()) {
            session.sendTransaction(transaction.getPosition(), events);
          }
        }
      }
      session.flush();
    } finally {
      sendLock.unlock();
    }
  }
}
