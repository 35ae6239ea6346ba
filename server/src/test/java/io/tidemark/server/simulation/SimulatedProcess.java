package io.tidemark.server.simulation;

import java.util.ArrayDeque;
import java.util.Queue;

/** Owns scheduled events: they are dropped once it is killed, and held while it is paused. */
final class SimulatedProcess {
  /** Unwinds the stack of a thread whose process was killed during a blocking call. */
  static final class Killed extends Error {
    private static final long serialVersionUID = 1L;
  }

  private final Scheduler scheduler;
  private final Queue<Runnable> heldActions = new ArrayDeque<>();
  private boolean isAlive = true;
  private long resumeTimeUs;

  SimulatedProcess(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  boolean isAlive() {
    return isAlive;
  }

  boolean isRunning() {
    return isAlive && scheduler.getTimeUs() >= resumeTimeUs;
  }

  void kill() {
    isAlive = false;
  }

  void pauseFor(long durationUs) {
    resumeTimeUs = scheduler.getTimeUs() + durationUs;
    scheduleAction(durationUs, () -> {});
  }

  void scheduleAction(long delayUs, Runnable action) {
    scheduler.scheduleEvent(
        delayUs,
        () -> {
          heldActions.add(action);
          while (isRunning() && !heldActions.isEmpty()) {
            heldActions.remove().run();
          }
        });
  }

  void repeatAction(long intervalUs, Runnable action) {
    scheduleAction(
        intervalUs,
        () -> {
          repeatAction(intervalUs, action);
          action.run();
        });
  }

  /** Blocks the calling thread while all others, also those of this process, go on. */
  void blockFor(long durationUs) {
    scheduler.runFor(durationUs);
    while (isAlive && !isRunning()) {
      scheduler.runFor(resumeTimeUs - scheduler.getTimeUs());
    }
    if (!isAlive) {
      throw new Killed();
    }
  }
}
