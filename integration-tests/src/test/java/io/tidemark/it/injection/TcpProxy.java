package io.tidemark.it.injection;

import io.tidemark.testkit.load.Tasks;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Forwards loopback connections to one address, and can block either direction. Blocked bytes are
 * delivered when the direction is unblocked, as TCP's retransmissions are after a partition. While
 * the target refuses connections, so does the proxy. Thread-safe.
 */
public final class TcpProxy implements AutoCloseable {
  private static final int BUFFER_BYTES = 1 << 16;

  private static final long PROBE_INTERVAL_MS = 20;

  private final int port;
  private final InetSocketAddress target;
  private final BandwidthLimit responseLimit;
  private final AtomicLong responseBytes = new AtomicLong();
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private ServerSocket listener;
  private volatile boolean isClosed;
  private volatile Duration requestDelay = Duration.ZERO;
  private volatile Duration responseDelay = Duration.ZERO;
  private boolean isRequestBlocked;
  private boolean isResponseBlocked;

  TcpProxy(int port, InetSocketAddress target) throws IOException {
    this(port, target, new BandwidthLimit(Long.MAX_VALUE));
  }

  /** Starts a proxy whose responses pass through {@code responseLimit}. */
  public TcpProxy(int port, InetSocketAddress target, BandwidthLimit responseLimit)
      throws IOException {
    this.responseLimit = responseLimit;
    this.port = port;
    this.target = target;
    listener = startListener();
  }

  /** Returns the bytes that the proxy has read from the target. */
  public long getResponseBytes() {
    return responseBytes.get();
  }

  /** Delays each direction's later bytes, without limiting their rate. */
  public void setDelays(Duration requests, Duration responses) {
    requestDelay = requests;
    responseDelay = responses;
  }

  public synchronized void setBlocked(boolean blocksRequests, boolean blocksResponses) {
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
  public synchronized void close() throws IOException {
    isClosed = true;
    listener.close();
    closeConnections();
    setBlocked(false, false);
  }

  private ServerSocket startListener() throws IOException {
    ServerSocket socket = new ServerSocket(port, 0, InetAddress.getLoopbackAddress());
    Tasks.startTask(
        "proxy-accept",
        () -> {
          while (true) {
            Socket client = socket.accept();
            Tasks.startTask("proxy-request", () -> serveClient(client));
          }
        });
    return socket;
  }

  /** Closes the port until the target accepts again, because a refusal starts an election early. */
  private void mirrorRefusal() throws IOException, InterruptedException {
    synchronized (this) {
      if (listener.isClosed()) {
        return;
      }
      listener.close();
    }
    closeConnections();
    do {
      Thread.sleep(PROBE_INTERVAL_MS);
    } while (!isClosed && !isTargetListening());
    synchronized (this) {
      if (!isClosed) {
        listener = startListener();
      }
    }
  }

  private boolean isTargetListening() {
    try (Socket probe = new Socket()) {
      probe.connect(target);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private long serveClient(Socket client) throws IOException, InterruptedException {
    sockets.add(client);
    try (client;
        Socket server = new Socket()) {
      awaitUnblocked(true);
      server.connect(target);
      Tasks.startTask("proxy-response", () -> copyBytes(server, client, false));
      return copyBytes(client, server, true);
    } catch (ConnectException e) {
      mirrorRefusal();
      throw e;
    } finally {
      sockets.remove(client);
    }
  }

  private long copyBytes(Socket source, Socket destination, boolean isRequest)
      throws IOException, InterruptedException {
    byte[] buffer = new byte[BUFFER_BYTES];
    long totalBytes = 0;
    ExecutorService delayedWriter = Executors.newSingleThreadExecutor();
    Future<?> lastDelayedWrite = CompletableFuture.completedFuture(null);
    try {
      destination.setTcpNoDelay(true);
      for (int length = 0; length >= 0; length = source.getInputStream().read(buffer)) {
        if (!isRequest) {
          responseBytes.addAndGet(length);
          responseLimit.awaitTransfer(length);
        }
        awaitUnblocked(isRequest);
        Duration delay = isRequest ? requestDelay : responseDelay;
        if (delay.isZero() && lastDelayedWrite.isDone()) {
          destination.getOutputStream().write(buffer, 0, length);
        } else {
          long dueNs = System.nanoTime() + delay.toNanos();
          byte[] bytes = Arrays.copyOf(buffer, length);
          lastDelayedWrite =
              delayedWriter.submit(
                  () -> {
                    TimeUnit.NANOSECONDS.sleep(dueNs - System.nanoTime());
                    destination.getOutputStream().write(bytes);
                    return null;
                  });
        }
        totalBytes += length;
      }
      return totalBytes;
    } finally {
      delayedWriter.shutdownNow();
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
