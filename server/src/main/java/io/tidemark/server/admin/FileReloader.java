package io.tidemark.server.admin;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.tidemark.protocol.task.GuardedScheduler;
import io.tidemark.server.security.NodeTls;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks the certificates and other files of a node or gateway every second. An invalid file is
 * reported in the log and the metrics, and its previous content stays in effect. Thread-safe.
 */
public final class FileReloader implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileReloader.class);
  private static final long INTERVAL_SECONDS = 1;

  /** One kind of file. Called on the reloader's thread only. */
  @FunctionalInterface
  public interface Step {
    /** Applies the file if it has changed, or throws if it is invalid. */
    void applyChanges() throws IOException;
  }

  private final NodeTls tls;
  private final ScheduledExecutorService executor = new GuardedScheduler("config-reloader", 1);
  private volatile String lastProblems = "";

  /** Registers the metrics. Starts no thread. */
  public FileReloader(NodeTls tls, MeterRegistry registry) {
    this.tls = tls;
    Gauge.builder(
            "tidemark.certificate.expiry.timestamp", () -> tls.getExpiryTime().getEpochSecond())
        .baseUnit("seconds")
        .description("When the certificate in use expires")
        .register(registry);
    Gauge.builder("tidemark.config.reload.failing", () -> lastProblems.isEmpty() ? 0 : 1)
        .description("1 while a changed configuration or certificate file is invalid")
        .register(registry);
  }

  /** Starts to check the certificates, and after them {@code otherSteps}. */
  public void start(Runnable onCertificateChange, List<Step> otherSteps) {
    List<Step> steps = new ArrayList<>(otherSteps);
    steps.add(0, () -> reloadCertificates(onCertificateChange));
    executor.scheduleWithFixedDelay(
        () -> runSteps(steps), INTERVAL_SECONDS, INTERVAL_SECONDS, TimeUnit.SECONDS);
  }

  private void reloadCertificates(Runnable onChange) throws IOException {
    if (tls.reloadIfChanged()) {
      LOGGER.info("Loaded changed certificates; the one in use expires at {}", tls.getExpiryTime());
      onChange.run();
    }
  }

  private void runSteps(List<Step> steps) {
    List<String> messages = new ArrayList<>();
    for (Step step : steps) {
      try {
        step.applyChanges();
      } catch (IOException | RuntimeException e) {
        messages.add(e.toString());
      }
    }
    String problems = String.join("; ", messages);
    if (!problems.isEmpty() && !problems.equals(lastProblems)) {
      LOGGER.error("Keeping the previous configuration: {}", problems);
    }
    lastProblems = problems;
  }

  @Override
  public void close() {
    executor.shutdown();
  }
}
