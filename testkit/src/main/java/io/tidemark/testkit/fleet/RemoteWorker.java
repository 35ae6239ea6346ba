package io.tidemark.testkit.fleet;

import io.tidemark.testkit.load.Assignment;
import io.tidemark.testkit.load.RunWindow;
import io.tidemark.testkit.load.Worker;
import io.tidemark.testkit.load.WorkerResult;
import io.tidemark.testkit.load.WorkerRole;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;

/** The coordinator's proxy for a {@link WorkerAgent}. Not thread-safe. */
final class RemoteWorker implements Worker {
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(4);

  private final ControlLink link;
  private final WorkerRole role;
  private ClockReport clockReport = new ClockReport(0, 0);

  RemoteWorker(ControlLink link, WorkerRole role) {
    this.link = link;
    this.role = role;
  }

  @Override
  public WorkerRole getRole() {
    return role;
  }

  @Override
  public void prepareRun(Assignment assignment) throws IOException {
    link.setTimeout(
        STEP_TIMEOUT.plusMillis(
            assignment.settings().warmupMs() + assignment.settings().durationMs()));
    link.sendMessage(assignment);
    link.receiveReply();
  }

  @Override
  public void runLoad(RunWindow window) throws IOException {
    link.sendMessage(window);
    link.receiveReply();
  }

  @Override
  public WorkerResult finishRun() throws IOException {
    link.sendMessage(ControlLink.Reply.SUCCESS);
    ControlLink.Reply reply = link.receiveReply();
    clockReport = Objects.requireNonNull(reply.clock());
    return Objects.requireNonNull(reply.result());
  }

  ClockReport getClockReport() {
    return clockReport;
  }

  @Override
  public void close() throws IOException {
    link.close();
  }
}
