package io.tidemark.testkit.fleet;

import io.tidemark.testkit.load.Assignment;
import io.tidemark.testkit.load.LoadSettings;
import io.tidemark.testkit.load.RunWindow;
import io.tidemark.testkit.load.Worker;
import io.tidemark.testkit.load.WorkerResult;
import io.tidemark.testkit.load.WorkerRole;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The coordinator's proxy for a {@link WorkerAgent}. If a consumer worker fails under load, its
 * streams count as incomplete, so that the other workers' results are still reported. Not
 * thread-safe.
 */
final class RemoteWorker implements Worker {
  private static final Logger LOGGER = LoggerFactory.getLogger(RemoteWorker.class);
  private static final Duration PREPARE_TIMEOUT = Duration.ofMinutes(4);

  /** Exceeds a worker's own timeouts for its last write and for draining its consumers. */
  private static final Duration END_TIMEOUT = Duration.ofSeconds(80);

  private final ControlLink link;
  private final WorkerRole role;
  private ClockReport clockReport = new ClockReport(0, 0);
  private @Nullable Assignment assignment;
  private boolean hasFailed;

  RemoteWorker(ControlLink link, WorkerRole role) {
    this.link = link;
    this.role = role;
  }

  @Override
  public WorkerRole getRole() {
    return role;
  }

  @Override
  public void prepareRun(Assignment newAssignment) throws IOException {
    assignment = newAssignment;
    link.setTimeout(PREPARE_TIMEOUT);
    link.sendMessage(newAssignment);
    link.receiveReply();
    LoadSettings settings = newAssignment.settings();
    link.setTimeout(END_TIMEOUT.plusMillis(settings.warmupMs() + settings.durationMs()));
  }

  @Override
  public void runLoad(RunWindow window) throws IOException {
    requestStep(window);
  }

  @Override
  public WorkerResult finishRun() throws IOException {
    link.setTimeout(END_TIMEOUT);
    ControlLink.Reply reply = requestStep(ControlLink.Reply.SUCCESS);
    if (reply == null) {
      return WorkerResult.createIncomplete(Objects.requireNonNull(assignment));
    }
    clockReport = Objects.requireNonNull(reply.clock());
    return Objects.requireNonNull(reply.result());
  }

  /** Returns the reply to {@code message}, or null if this consumer worker has failed. */
  private ControlLink.@Nullable Reply requestStep(Object message) throws IOException {
    if (!hasFailed) {
      try {
        link.sendMessage(message);
        return link.receiveReply();
      } catch (IOException e) {
        if (role != WorkerRole.CONSUMER) {
          throw e;
        }
        LOGGER.warn("The streams of worker {} count as incomplete: {}", link, e.toString());
        hasFailed = true;
      }
    }
    return null;
  }

  ClockReport getClockReport() {
    return clockReport;
  }

  @Override
  public void close() throws IOException {
    link.close();
  }
}
