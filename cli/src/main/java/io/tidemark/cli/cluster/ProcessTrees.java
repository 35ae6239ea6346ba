package io.tidemark.cli.cluster;

import io.tidemark.cli.support.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stops processes together with their descendants. Stateless. */
final class ProcessTrees {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProcessTrees.class);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(45);

  private ProcessTrees() {}

  /**
   * Sends {@code signalName} to {@code roots}, and returns when their descendants have ended too.
   * It kills the processes that remain after {@code handoverTimeout} plus {@link #STOP_TIMEOUT}.
   */
  static void stopTrees(List<ProcessIdentity> roots, String signalName, Duration handoverTimeout)
      throws IOException, InterruptedException {
    List<ProcessIdentity> processes = new ArrayList<>(roots);
    roots.forEach(root -> processes.addAll(root.findDescendants()));
    ProcessIdentity.sendSignal(roots, signalName);
    // A paused process handles SIGTERM only after it continues.
    ProcessIdentity.sendSignal(processes, "CONT");
    Polling.Condition haveEnded = () -> processes.stream().noneMatch(ProcessIdentity::isRunning);
    Duration timeout = STOP_TIMEOUT.plus(handoverTimeout);
    if (!Polling.waitUntil(timeout, haveEnded)) {
      LOGGER.warn("Killing the processes that did not stop within {} s", timeout.toSeconds());
      ProcessIdentity.sendSignal(processes, "KILL");
      if (!Polling.waitUntil(STOP_TIMEOUT, haveEnded)) {
        throw new IOException(
            "processes did not end after SIGKILL: "
                + processes.stream()
                    .filter(ProcessIdentity::isRunning)
                    .map(ProcessIdentity::pid)
                    .toList());
      }
    }
  }
}
