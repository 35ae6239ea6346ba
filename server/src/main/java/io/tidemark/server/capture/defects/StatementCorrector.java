package io.tidemark.server.capture.defects;

import io.tidemark.mysql.ddl.CreateTableReader;
import io.tidemark.mysql.ddl.DdlStatement;
import io.tidemark.server.capture.inspection.BackgroundSession;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the true definition of each table whose {@code CREATE TABLE} MySQL generated. Several such
 * statements can share a group commit, so each pending read has its own session. One thread queues
 * reads, and any may close it.
 */
public final class StatementCorrector implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(StatementCorrector.class);
  private static final Duration QUEUE_CHECK_INTERVAL = Duration.ofMillis(1);

  private final Supplier<BackgroundSession> sessionFactory;
  private final Set<BackgroundSession> sessions = ConcurrentHashMap.newKeySet();
  private final Queue<BackgroundSession> idleSessions = new ArrayBlockingQueue<>(1);

  public StatementCorrector(Supplier<BackgroundSession> sessionFactory) {
    this.sessionFactory = sessionFactory;
    idleSessions.add(openSession());
  }

  /**
   * Queues the read behind the metadata lock of the unacknowledged {@code statement}. Returns null
   * if that takes too long. The future yields an empty statement if the read fails.
   */
  public @Nullable CompletableFuture<byte[]> queueRead(DdlStatement statement) throws SQLException {
    BackgroundSession session =
        Objects.requireNonNullElseGet(idleSessions.poll(), this::openSession);
    CompletableFuture<byte[]> result =
        session
            .submitQuery(connection -> CreateTableReader.readStatement(connection, statement))
            .whenComplete((sql, error) -> releaseSession(session))
            .exceptionally(
                error -> {
                  LOGGER.warn(
                      "Cannot read the definition of {}: {}",
                      statement.getTables(),
                      error.getMessage());
                  return new byte[0];
                });
    return session.awaitDoneOrBlocked(result, QUEUE_CHECK_INTERVAL) ? result : null;
  }

  @Override
  public void close() {
    sessions.forEach(BackgroundSession::close);
  }

  private BackgroundSession openSession() {
    BackgroundSession session = sessionFactory.get();
    sessions.add(session);
    return session;
  }

  private void releaseSession(BackgroundSession session) {
    if (!idleSessions.offer(session)) {
      sessions.remove(session);
      session.close();
    }
  }
}
