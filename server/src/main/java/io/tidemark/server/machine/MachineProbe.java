package io.tidemark.server.machine;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.tidemark.mysql.control.AdminSession;
import io.tidemark.protocol.task.TaskGuard;
import io.tidemark.server.capture.CommitLatency;
import io.tidemark.server.consensus.Consensus;
import io.tidemark.server.consensus.MachineHealth;
import io.tidemark.server.supervisor.SupervisedMysql;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that feeds a {@link HealthEstimator} and reports its result to the peers. Thread-safe.
 */
public final class MachineProbe implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(MachineProbe.class);

  /** A random sleep cannot fall into step with periodic stalls. */
  private static final long MIN_SLEEP_NS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final long MAX_SLEEP_NS = TimeUnit.MILLISECONDS.toNanos(30);
  private static final long RECONNECT_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

  private final Consensus consensus;
  private final AdminSession session;
  private final Duration mysqlTimeout;
  private final MeterRegistry registry;
  private final HealthEstimator estimator;
  private final Thread thread = TaskGuard.createThread("machine-probe", this::runProbes);
  private volatile boolean isClosed;
  private @Nullable Timer commitTimer;
  private @Nullable Connection connection;
  private long connectTimeNs = System.nanoTime();

  public MachineProbe(
      Consensus consensus, SupervisedMysql mysql, Duration mysqlTimeout, MeterRegistry registry) {
    this.consensus = consensus;
    this.mysqlTimeout = mysqlTimeout;
    this.registry = registry;
    session = new AdminSession(mysql.getEndpoint());
    var runQueues = new ProcessRunQueues();
    estimator =
        new HealthEstimator(
            () -> {
              Long pid = mysql.getPid();
              return pid == null ? Long.MAX_VALUE : runQueues.readMaxWaitNs(pid);
            });
    Gauge.builder("tidemark.machine.run.share", this::getRunShare)
        .description("The share of time in which this node and its MySQL server could run")
        .register(registry);
  }

  public void start() {
    thread.start();
  }

  @Override
  public void close() {
    isClosed = true;
  }

  private double getRunShare() {
    MachineHealth health = consensus.getLocalState().getState().health();
    return health == null ? Double.NaN : health.runShare();
  }

  private void runProbes() {
    try (session) {
      while (!isClosed) {
        runProbe();
      }
    } catch (IOException e) {
      LOGGER.warn(
          "Cannot tell a slow machine from load, so this node takes no part in replacing a slow primary: {}",
          e.toString());
    } finally {
      consensus.getLocalState().setHealth(null);
    }
  }

  private void runProbe() throws IOException {
    updateConnection();
    long sleepNs = ThreadLocalRandom.current().nextLong(MIN_SLEEP_NS, MAX_SLEEP_NS);
    long startNs = System.nanoTime();
    LockSupport.parkNanos(sleepNs);
    long wakeTimeNs = System.nanoTime();
    pingMysql();
    long nowNs = System.nanoTime();
    estimator.recordProbe(
        Math.max(0, wakeTimeNs - startNs - sleepNs), nowNs - wakeTimeNs, consensus.getMembers());
    if (estimator.isSampleDue(nowNs)) {
      consensus
          .getLocalState()
          .setHealth(estimator.addSample(nowNs, CpuCounters.readCounters(), readCommitTotals()));
    }
  }

  /** The timer exists from the node's first promotion on. */
  private HealthEstimator.CommitTotals readCommitTotals() {
    if (commitTimer == null) {
      commitTimer = registry.find(CommitLatency.METRIC_NAME).timer();
    }
    return commitTimer == null
        ? new HealthEstimator.CommitTotals(0, 0)
        : new HealthEstimator.CommitTotals(
            commitTimer.count(), (long) commitTimer.totalTime(TimeUnit.NANOSECONDS));
  }

  /** Without a connection, the probes measure only the JVM. */
  private void updateConnection() {
    if (connection != null
        || System.nanoTime() - connectTimeNs < 0
        || !consensus.getLocalState().getState().role().isServing()) {
      return;
    }
    try {
      connection = session.connect(mysqlTimeout);
    } catch (SQLException e) {
      disconnect(e);
    }
  }

  /** A ping takes none of the locks that statements wait for. */
  private void pingMysql() {
    try {
      if (connection != null && !connection.isValid(0)) {
        throw new SQLException("no response to a ping");
      }
    } catch (SQLException e) {
      disconnect(e);
    }
  }

  private void disconnect(SQLException cause) {
    LOGGER.debug("Cannot probe MySQL", cause);
    session.close();
    connection = null;
    connectTimeNs = System.nanoTime() + RECONNECT_DELAY_NS;
  }
}
