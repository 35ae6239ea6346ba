package io.tidemark.testkit.fault;

import io.tidemark.testkit.load.Tasks;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Forwards loopback connections to one address, and can block either direction. Blocked bytes are
 * delivered when the direction is unblocked, as TCP's retransmissions are after a partition.
 * Thread-safe.
 */
final class TcpProxy implements AutoCloseable {
  private static final int BUFFER_BYTES = 1 << 16;

  private final ServerSocket listener;
  private final InetSocketAddress target;
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private boolean isRequestBlocked;
  private boolean isResponseBlocked;

  TcpProxy(InetSocketAddress target) throws IOException {
    this.target = target;
    listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    Tasks.startTask(
        "proxy-accept",
        () -> {
          while (true) {
            Socket client = listener.accept();
            Tasks.startTask("proxy-request", () -> serveClient(client));
          }
        });
  }

  int getPort() {
    return listener.getLocalPort();
  }

  synchronized void setBlocked(boolean blocksRequests, boolean blocksResponses) {
    isRequestBlocked = blocksRequests;
    isResponseBlocked = blocksResponses;
    notifyAll();
  }

  /** Closes the current connections, which discards their blocked bytes. */
  void closeConnections() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    closeConnections();
    setBlocked(false, false);
  }

  private long serveClient(Socket client) throws IOException, InterruptedException {
    sockets.add(client);
    try (client;
        Socket server = new Socket()) {
      awaitUnblocked(true);
      server.connect(target);
      Tasks.startTask("proxy-response", () -> copyBytes(server, client, false));
      return copyBytes(client, server, true);
    } finally {
      sockets.remove(client);
    }
  }

  private long copyBytes(Socket source, Socket destination, boolean isRequest)
      throws IOException, InterruptedException {
    byte[] buffer = new byte[BUFFER_BYTES];
    long totalBytes = 0;
    try {
      destination.setTcpNoDelay(true);
      for (int length = 0; length >= 0; length = source.getInputStream().read(buffer)) {
        awaitUnblocked(isRequest);
        destination.getOutputStream().write(buffer, 0, length);
        totalBytes += length;
      }
      return totalBytes;
    } finally {
      // A partition also hides that the other side has closed the connection.
      awaitUnblocked(isRequest);
      destination.close();
    }
  }

  private synchronized void awaitUnblocked(boolean isRequest) throws InterruptedException {
    while (isRequest ? isRequestBlocked : isResponseBlocked) {
      wait();
    }
  }
}
