package io.tidemark.server.binlog;

import com.mysql.cj.exceptions.MysqlErrorNumbers;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.tidemark.mysql.control.MysqlAccounts;
import io.tidemark.mysql.protocol.RelayedLogin;
import io.tidemark.mysql.protocol.RelayedSession;
import io.tidemark.protocol.task.TaskGuard;
import io.tidemark.server.apply.ReplicationTask;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.limit.RateLimiter;
import io.tidemark.server.security.NodeTls;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Listens at a node's binlog address. Each connection has a thread, and a session of the local
 * MySQL server with the reader's own login. Thread-safe.
 */
public final class BinlogServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(BinlogServer.class);
  private static final long ACCEPT_RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int DEADLINE_CHECK_INTERVAL_MS = 1000;

  private final NodeSpec self;
  private final BinlogContext context;
  private final BinlogSettings settings;
  private final NodeTls tls;
  private final RateLimiter cpuNsLimiter;
  private final Predicate<String> isReplicationAccount;
  private final ReaderSocket.Listener listener = new ReaderSocket.Listener();
  private final Set<ReaderSocket> clientSockets = ConcurrentHashMap.newKeySet();

  public BinlogServer(
      NodeSpec self,
      BinlogContext context,
      BinlogSettings settings,
      NodeTls tls,
      Predicate<String> isReplicationAccount)
      throws IOException {
    this.self = self;
    this.context = context;
    this.settings = settings;
    this.tls = tls;
    cpuNsLimiter = CpuThrottle.createLimiter(settings.cpuPercent());
    this.isReplicationAccount = isReplicationAccount;
  }

  /** Binds the address and starts to accept connections. */
  public void start(MeterRegistry registry) throws IOException {
    var address = self.getBinlogBindAddress();
    try {
      listener.bind(new InetSocketAddress(address.host(), address.port()));
    } catch (IOException e) {
      throw new IOException("Cannot bind the binlog address " + address + ": " + e.getMessage(), e);
    }
    listener.setSoTimeout(DEADLINE_CHECK_INTERVAL_MS);
    Gauge.builder("tidemark.binlog.connections", clientSockets, Set::size)
        .description("Open connections to the binlog address")
        .register(registry);
    TaskGuard.createThread("binlog-listener", this::acceptConnections).start();
  }

  @Override
  public void close() throws IOException {
    listener.close();
    clientSockets.forEach(ReplicationTask::closeQuietly);
  }

  private void acceptConnections() {
    while (!listener.isClosed()) {
      closeExpiredSockets();
      try {
        admitClient(listener.accept());
      } catch (SocketTimeoutException e) {
        LOGGER.trace("No connection to the binlog address", e);
      } catch (IOException e) {
        LOGGER.debug("Cannot accept a connection to the binlog address", e);
        LockSupport.parkNanos(ACCEPT_RETRY_DELAY_NS);
      }
    }
  }

  private void closeExpiredSockets() {
    for (ReaderSocket client : clientSockets) {
      String expiry = client.findExpiry(System.nanoTime());
      if (expiry != null && !client.isClosed()) {
        LOGGER.info(
            "Closing the binlog connection of {}: {}", client.getRemoteSocketAddress(), expiry);
        ReplicationTask.closeQuietly(client);
      }
    }
  }

  private void admitClient(ReaderSocket client) throws IOException {
    if (clientSockets.size() >= settings.maxConnections()) {
      refuseClient(
          client,
          MysqlErrorNumbers.ER_CON_COUNT_ERROR,
          "Too many connections: binlog.max_connections is " + settings.maxConnections());
    } else if (!context.isServing()) {
      refuseClient(
          client,
          MysqlErrorNumbers.ER_SERVER_SHUTDOWN,
          "Node " + self.id() + " is not serving; connect again, or to another node");
    } else {
      clientSockets.add(client);
      TaskGuard.createThread("binlog-reader", TaskGuard.guardTask(() -> serveClient(client)))
          .start();
    }
  }

  private static void refuseClient(Socket client, int code, String message) throws IOException {
    try (client) {
      RelayedLogin.refuseConnection(client, code, message);
    }
  }

  private void serveClient(ReaderSocket client) {
    try (client;
        Socket server =
            new Socket(
                MysqlAccounts.LOOPBACK_HOST,
                self.ports().mysql(),
                InetAddress.getAllByName(MysqlAccounts.BINLOG_HOST)[0],
                0)) {
      client.setKeepAlive(true);
      var policy =
          new RelayedLogin.Policy(
              tls.getListenerSocketFactory(),
              tls.getLoopbackSocketFactory(),
              !client.getLocalAddress().isLoopbackAddress(),
              isReplicationAccount);
      RelayedSession session = RelayedLogin.logIn(client, server, policy);
      client.completeLogin();
      new ReaderSession(context, session, cpuNsLimiter).serveCommands();
    } catch (IOException e) {
      LOGGER.debug("The binlog connection of {} ended", client.getRemoteSocketAddress(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      clientSockets.remove(client);
    }
  }
}
