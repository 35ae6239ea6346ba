package io.tidemark.mysql.protocol;

import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.protocol.task.TaskGuard;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts and authenticates MySQL replicas on a loopback address. Thread-safe. */
public final class FeedServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(FeedServer.class);

  /** A further connection closes the oldest one that has not finished its handshake. */
  private static final int MAX_HANDSHAKE_COUNT = 8;

  private final MysqlEndpoint endpoint;
  private final ServerSocket listener = new ServerSocket();
  private final Object acceptLock = new Object();
  private final Queue<Socket> handshakingSockets = new ConcurrentLinkedQueue<>();

  /** Binds the address of {@code endpoint}, whose credentials replicas must present. */
  public FeedServer(MysqlEndpoint endpoint) throws IOException {
    this.endpoint = endpoint;
    try {
      InetAddress address = InetAddress.getAllByName(endpoint.host())[0];
      if (!address.isLoopbackAddress()) {
        throw new IOException("the feed has no TLS, so its host must be a loopback address");
      }
      listener.bind(new InetSocketAddress(address, endpoint.port()));
    } catch (IOException e) {
      listener.close();
      throw new IOException("Cannot bind the replica feed " + endpoint + ": " + e.getMessage(), e);
    }
  }

  /**
   * Starts accepting connections.
   *
   * @param sessionHandler takes ownership of each session that has requested the binlog
   * @param failureHandler receives the error that ends the listener, also after {@link #close()}
   */
  public void start(Consumer<SourceSession> sessionHandler, Consumer<Throwable> failureHandler) {
    startThread(
        "feed-listener",
        () -> {
          try {
            synchronized (acceptLock) {
              acceptConnections(sessionHandler);
            }
          } catch (IOException | RuntimeException e) {
            failureHandler.accept(e);
          }
        });
  }

  @Override
  public void close() throws IOException {
    listener.close();
    // The port stays bound until a blocked accept has returned.
    synchronized (acceptLock) {
      for (Socket socket : handshakingSockets) {
        socket.close();
      }
    }
  }

  private void acceptConnections(Consumer<SourceSession> sessionHandler) throws IOException {
    while (!listener.isClosed()) {
      Socket socket = listener.accept();
      Socket oldest =
          handshakingSockets.size() < MAX_HANDSHAKE_COUNT ? null : handshakingSockets.poll();
      if (oldest != null) {
        oldest.close();
      }
      handshakingSockets.add(socket);
      startThread(
          "feed-handshake", TaskGuard.guardTask(() -> runHandshake(socket, sessionHandler)));
    }
  }

  private void runHandshake(Socket socket, Consumer<SourceSession> sessionHandler) {
    try {
      sessionHandler.accept(SourceSession.accept(socket, endpoint.user(), endpoint.password()));
    } catch (IOException e) {
      LOGGER.debug("Feed handshake with {} failed", socket.getRemoteSocketAddress(), e);
    } finally {
      handshakingSockets.remove(socket);
    }
  }

  private static void startThread(String name, Runnable task) {
    TaskGuard.createThread(name, task).start();
  }
}
