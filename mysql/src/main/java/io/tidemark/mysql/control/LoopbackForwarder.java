package io.tidemark.mysql.control;

import io.tidemark.protocol.HostPort;
import io.tidemark.protocol.task.TaskGuard;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Forwards the TCP connections of an IPv4 loopback port to one address. Thread-safe. */
final class LoopbackForwarder implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LoopbackForwarder.class);
  private static final int CONNECT_TIMEOUT_MS = 10_000;

  private final HostPort target;
  private final ServerSocket listener;

  LoopbackForwarder(HostPort target) throws IOException {
    this.target = target;
    listener = new ServerSocket(0, 0, InetAddress.getByAddress(new byte[] {127, 0, 0, 1}));
    startThread(this::acceptConnections);
  }

  HostPort getAddress() {
    return new HostPort(MysqlAccounts.LOOPBACK_HOST, listener.getLocalPort());
  }

  /** Stops listening. An open connection ends when either side closes it. */
  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void acceptConnections() {
    try (listener) {
      while (true) {
        Socket client = listener.accept();
        startThread(() -> forwardConnection(client));
      }
    } catch (IOException e) {
      LOGGER.debug("The forwarder to {} has stopped listening", target, e);
    }
  }

  private void forwardConnection(Socket client) {
    try (client;
        Socket server = new Socket()) {
      server.connect(target.resolve(), CONNECT_TIMEOUT_MS);
      startThread(() -> copyBytes(client, server));
      copyBytes(server, client);
    } catch (IOException e) {
      LOGGER.warn("Cannot connect to {}: {}", target, e.toString());
    }
  }

  private void copyBytes(Socket source, Socket destination) {
    try (source;
        destination) {
      destination.setTcpNoDelay(true);
      source.getInputStream().transferTo(destination.getOutputStream());
    } catch (IOException e) {
      LOGGER.debug("A connection to {} has ended", target, e);
    }
  }

  private static void startThread(Runnable task) {
    TaskGuard.createThread("loopback-forwarder", task).start();
  }
}
