package io.tidemark.testkit.fleet;

import io.tidemark.client.ClientConfig;
import io.tidemark.testkit.load.Assignment;
import io.tidemark.testkit.load.LocalWorker;
import io.tidemark.testkit.load.RunClock;
import io.tidemark.testkit.load.RunWindow;
import io.tidemark.testkit.load.Tasks;
import io.tidemark.testkit.load.WorkerRole;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Generates one run's load on this machine for a remote coordinator. Not thread-safe. */
public final class WorkerAgent {
  /** How long a worker and a coordinator wait for each other to start. */
  public static final Duration START_TIMEOUT = Duration.ofMinutes(5);

  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(30);
  private static final int CONNECT_TIMEOUT_MS = 5000;
  private static final long RETRY_DELAY_MS = 500;
  private static final int INITIAL_SAMPLE_COUNT = 50;
  private static final long SAMPLE_INTERVAL_MS = 250;

  private final InetSocketAddress coordinator;
  private final ClientConfig config;
  private final RunClock clock = new RunClock();
  private final ClockSynchronizer synchronizer = new ClockSynchronizer(clock);

  /** Creates an agent for the {@link WorkerListener} at {@code coordinator}. */
  public WorkerAgent(InetSocketAddress coordinator, ClientConfig config) {
    this.coordinator = coordinator;
    this.config = config;
  }

  /** Takes part in one run and returns when its result has been sent. */
  public void serveRun(WorkerRole role, int consumerThreadCount)
      throws IOException, InterruptedException {
    try (ControlLink timeLink = openLink(null)) {
      for (int index = 0; index < INITIAL_SAMPLE_COUNT; index++) {
        sampleClock(timeLink);
      }
      Future<?> sampler =
          Tasks.startTask(
              "bench-clock",
              () -> {
                while (true) {
                  Thread.sleep(SAMPLE_INTERVAL_MS);
                  sampleClock(timeLink);
                }
              });
      try (ControlLink link = openLink(role);
          LocalWorker worker = new LocalWorker(config, role, consumerThreadCount, clock, null)) {
        runSteps(link, worker, sampler);
      } finally {
        sampler.cancel(true);
      }
    }
  }

  private void runSteps(ControlLink link, LocalWorker worker, Future<?> sampler)
      throws IOException, InterruptedException {
    link.setTimeout(STEP_TIMEOUT);
    try {
      worker.prepareRun(link.receiveMessage(Assignment.class));
      link.sendMessage(ControlLink.Reply.SUCCESS);
      RunWindow window = link.receiveMessage(RunWindow.class);
      synchronizer.resetReport();
      worker.runLoad(window);
      link.sendMessage(ControlLink.Reply.SUCCESS);
      link.receiveReply();
      if (sampler.isDone()) {
        // The clock error is unbounded without samples, so this throws the sampler's failure.
        Tasks.awaitResult(sampler);
      }
      link.sendMessage(new ControlLink.Reply(null, worker.finishRun(), synchronizer.getReport()));
    } catch (IOException | RuntimeException e) {
      link.sendMessage(new ControlLink.Reply(e.toString(), null, null));
      throw e;
    }
  }

  private void sampleClock(ControlLink timeLink) throws IOException {
    synchronizer.addSample(clock.getTimeUs(), timeLink.requestTimeUs(), clock.getTimeUs());
  }

  private ControlLink openLink(@Nullable WorkerRole role) throws IOException, InterruptedException {
    ControlLink link = new ControlLink(connectSocket());
    try {
      link.sendMessage(new ControlLink.Hello(ControlLink.computeClusterId(config), role));
      link.receiveReply();
      return link;
    } catch (IOException e) {
      link.close();
      throw e;
    }
  }

  private Socket connectSocket() throws IOException, InterruptedException {
    long deadlineNs = System.nanoTime() + START_TIMEOUT.toNanos();
    while (true) {
      Socket socket = new Socket();
      try {
        socket.connect(coordinator, CONNECT_TIMEOUT_MS);
        return socket;
      } catch (ConnectException | SocketTimeoutException e) {
        socket.close();
        if (System.nanoTime() - deadlineNs > 0) {
          throw new IOException("cannot reach the coordinator at " + coordinator, e);
        }
        Thread.sleep(RETRY_DELAY_MS);
      }
    }
  }
}
