package io.tidemark.server.repair;

import io.tidemark.protocol.json.Json;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** Serves the {@link CopyRequest}s of the primary's node, which may be this one. Thread-safe. */
final class CopyService implements AutoCloseable {
  static final String NAME = "comparison";
  static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(250);

  private final RepairContext context;
  private final Map<String, CopySession> sessionsById = new ConcurrentHashMap<>();
  private long sessionTerm;

  CopyService(RepairContext context) {
    this.context = context;
  }

  byte[] handleRequest(CopyRequest request) throws SQLException, IOException, InterruptedException {
    closeSessionsOfEarlierTerm();
    if (request.type() == CopyRequest.Type.CONNECT || request.type() == CopyRequest.Type.CLOSE) {
      closeSession(request.sessionId());
      if (request.type() == CopyRequest.Type.CONNECT) {
        CopySession session = new CopySession(context.openConnection(), context.watermarks());
        Optional.ofNullable(sessionsById.put(request.sessionId(), session))
            .ifPresent(CopySession::close);
      }
      return Json.toBytes(request.position());
    }
    CopySession session = sessionsById.get(request.sessionId());
    if (session == null) {
      throw new IOException("comparison session " + request.sessionId() + " has ended");
    }
    return session.handleRequest(request);
  }

  /** Ends abandoned sessions and cancels blocking queries. Call it every maintenance interval. */
  void maintainSessions() {
    closeSessionsOfEarlierTerm();
    sessionsById.forEach(
        (sessionId, session) -> {
          session.cancelBlockingQuery(MAINTENANCE_INTERVAL);
          if (session.isExpired(context.settings().queryTimeout())) {
            closeSession(sessionId);
          }
        });
  }

  @Override
  public void close() {
    sessionsById.keySet().forEach(this::closeSession);
  }

  private synchronized void closeSessionsOfEarlierTerm() {
    long term = context.consensus().getState().term();
    if (term != sessionTerm) {
      sessionTerm = term;
      close();
    }
  }

  private void closeSession(String sessionId) {
    CopySession session = sessionsById.remove(sessionId);
    if (session != null) {
      session.close();
    }
  }
}
