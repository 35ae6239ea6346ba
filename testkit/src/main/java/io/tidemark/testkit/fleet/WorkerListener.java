package io.tidemark.testkit.fleet;

import io.tidemark.client.ClientConfig;
import io.tidemark.testkit.load.RunClock;
import io.tidemark.testkit.load.Tasks;
import io.tidemark.testkit.load.Worker;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts a benchmark's remote workers and serves them the coordinator's time. Thread-safe. */
public final class WorkerListener implements AutoCloseable {
  /** The limit on workers. Each has two connections. */
  public static final int MAX_WORKER_COUNT = 2000;

  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerListener.class);

  private final ServerSocket serverSocket;
  private final byte[] clusterId;
  private final RunClock clock;
  private final Set<ControlLink> links = ConcurrentHashMap.newKeySet();
  private final BlockingQueue<RemoteWorker> arrivedWorkers = new LinkedBlockingQueue<>();
  private final List<RemoteWorker> workers = new CopyOnWriteArrayList<>();

  /** Listens on {@code address} for workers that have the API key of {@code config}. */
  public WorkerListener(InetSocketAddress address, ClientConfig config, RunClock clock)
      throws IOException {
    this.clock = clock;
    clusterId = ControlLink.computeClusterId(config).getBytes(StandardCharsets.UTF_8);
    serverSocket = new ServerSocket();
    serverSocket.bind(address, MAX_WORKER_COUNT);
    Tasks.startTask("bench-listener", this::acceptConnections);
  }

  /** Waits until {@code workerCount} workers have connected, and returns them. */
  public List<Worker> awaitWorkers(int workerCount, Duration timeout)
      throws IOException, InterruptedException {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    while (workers.size() < workerCount) {
      RemoteWorker worker =
          arrivedWorkers.poll(deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS);
      if (worker == null) {
        throw new IOException(
            "%d of %d workers connected within %d s"
                .formatted(workers.size(), workerCount, timeout.toSeconds()));
      }
      workers.add(worker);
    }
    return List.copyOf(workers);
  }

  /** Returns the worst clock error of the workers, after the run. */
  public ClockReport getClockReport() {
    return workers.stream()
        .map(RemoteWorker::getClockReport)
        .reduce(ClockReport::mergeWith)
        .orElseThrow();
  }

  @Override
  public void close() throws IOException {
    serverSocket.close();
    for (ControlLink link : links) {
      link.close();
    }
  }

  private Void acceptConnections() throws IOException {
    while (true) {
      ControlLink link = new ControlLink(serverSocket.accept());
      if (links.size() >= 2 * MAX_WORKER_COUNT) {
        link.close();
      } else {
        links.add(link);
        Tasks.startTask("bench-link", () -> serveLink(link));
      }
    }
  }

  /** Returns whether {@code link} became a worker. Any other link is closed. */
  private boolean serveLink(ControlLink link) throws IOException {
    try {
      ControlLink.Hello hello =
          link.receiveMessage(ControlLink.Hello.class, ControlLink.MAX_HELLO_BYTES);
      if (MessageDigest.isEqual(clusterId, hello.clusterId().getBytes(StandardCharsets.UTF_8))) {
        link.sendMessage(ControlLink.Reply.SUCCESS);
        if (hello.role() != null) {
          return arrivedWorkers.add(new RemoteWorker(link, hello.role()));
        }
        link.serveTime(clock);
      } else {
        link.sendMessage(
            new ControlLink.Reply("the coordinator has another API key or version", null, null));
      }
    } catch (IOException | RuntimeException e) {
      LOGGER.debug("The connection from {} failed", link, e);
    }
    links.remove(link);
    link.close();
    return false;
  }
}
