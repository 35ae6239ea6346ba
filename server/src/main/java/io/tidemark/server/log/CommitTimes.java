package io.tidemark.server.log;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/**
 * The commit times of a log prefix, as runs in each of which the clock did not step back. A search
 * can thereby ignore the run of a clock that was ahead. Immutable.
 *
 * @param runMaxMicros the highest commit time since the last step
 * @param steps the most recent steps, oldest first; the first one also covers all earlier runs
 */
record CommitTimes(long runMaxMicros, List<ClockStep> steps) {
  static final CommitTimes EMPTY = new CommitTimes(0, List.of());

  /** The clocks of successive primaries differ a little, which starts no run. */
  private static final long MIN_STEP_MICROS = 1_000_000;

  private static final int MAX_STEP_COUNT = 16;

  /** At {@code position}, the commit time fell from {@code fromMicros} to {@code toMicros}. */
  record ClockStep(long position, long fromMicros, long toMicros) {}

  CommitTimes extendBy(long position, long timeMicros) {
    if (timeMicros >= runMaxMicros - MIN_STEP_MICROS) {
      return timeMicros > runMaxMicros ? new CommitTimes(timeMicros, steps) : this;
    }
    List<ClockStep> extended = new ArrayList<>(steps);
    extended.add(new ClockStep(position, runMaxMicros, timeMicros));
    if (extended.size() > MAX_STEP_COUNT) {
      ClockStep oldest = extended.remove(0);
      ClockStep next = extended.get(0);
      extended.set(
          0,
          new ClockStep(
              next.position(), Math.max(oldest.fromMicros(), next.fromMicros()), next.toMicros()));
    }
    return new CommitTimes(timeMicros, List.copyOf(extended));
  }

  /** Returns the highest commit time from {@code runStartPosition} on; 0 means the whole log. */
  long getMaxMicrosFrom(long runStartPosition) {
    long maxMicros = runMaxMicros;
    for (ClockStep step : steps) {
      if (step.position() > runStartPosition) {
        maxMicros = Math.max(maxMicros, step.fromMicros());
      }
    }
    return maxMicros;
  }

  /**
   * Returns the start of the last run that corrected a clock before {@code timeMicros}, or 0. A
   * step back can also be a clock that falls behind, whose predecessors a search must not skip. So
   * only a step from a time that is still in the future counts as a correction.
   */
  long findLastCorrection(long timeMicros, long nowMicros) {
    return steps.stream()
        .filter(step -> step.fromMicros() > nowMicros && step.toMicros() < timeMicros)
        .mapToLong(ClockStep::position)
        .max()
        .orElse(0);
  }

  /** Appends the steps to a checkpoint. */
  void writeSteps(ByteBuf output) {
    output.writeLong(runMaxMicros).writeInt(steps.size());
    steps.forEach(
        step ->
            output
                .writeLong(step.position())
                .writeLong(step.fromMicros())
                .writeLong(step.toMicros()));
  }

  /** Reads the optional steps of a checkpoint whose highest commit time is {@code maxMicros}. */
  static CommitTimes readSteps(ByteBuf input, long maxMicros) {
    if (!input.isReadable()) {
      return new CommitTimes(maxMicros, List.of());
    }
    long runMaxMicros = input.readLong();
    List<ClockStep> steps = new ArrayList<>();
    for (int count = input.readInt(); count > 0; count--) {
      steps.add(new ClockStep(input.readLong(), input.readLong(), input.readLong()));
    }
    return new CommitTimes(runMaxMicros, List.copyOf(steps));
  }
}
