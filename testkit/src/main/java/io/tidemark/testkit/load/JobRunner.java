package io.tidemark.testkit.load;

import io.tidemark.client.TidemarkClient;
import io.tidemark.testkit.workload.Job;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one job's steps on one shard, open-loop except while it is throttled. Thread-safe.
 *
 * @param throttleClient null if the job does not check the throttle
 */
record JobRunner(
    RunContext context,
    Job job,
    int shard,
    DataSource primary,
    @Nullable TidemarkClient throttleClient,
    Recorder recorder) {
  private static final long THROTTLE_POLL_INTERVAL_US = 100_000;
  private static final Logger LOGGER = LoggerFactory.getLogger(JobRunner.class);

  /** Returns at the end of {@code window}, or after a failed step, on which later ones depend. */
  void runSteps(RunWindow window) throws InterruptedException {
    try (Connection connection = primary.getConnection();
        Statement statement = connection.createStatement()) {
      connection.setNetworkTimeout(Runnable::run, 0);
      statement.setEscapeProcessing(false);
      int step = 0;
      for (long timeUs = window.startUs(); timeUs < window.endUs(); timeUs += job.getIntervalUs()) {
        if (throttleClient != null) {
          timeUs = awaitThrottle(throttleClient, timeUs, window);
          if (timeUs >= window.endUs()) {
            return;
          }
        }
        List<String> statements = job.createStep(step++, timeUs, context.settings().orderCount());
        context.clock().sleepUntil(timeUs);
        for (String sql : statements) {
          int rowCount = statement.executeUpdate(sql);
          if (sql.startsWith("INSERT") || sql.startsWith("UPDATE")) {
            recorder.addCount(Measurements.Counter.JOB_ROW, rowCount);
          }
        }
      }
    } catch (SQLException e) {
      LOGGER.warn("The job {} ended early: {}", job, e.toString());
      recorder.addCount(Measurements.Counter.UNSENT_WRITE, 1);
    }
  }

  /**
   * Returns the time from which the step may run. A throttled job does not make up for lost time.
   */
  private long awaitThrottle(TidemarkClient client, long scheduledUs, RunWindow window)
      throws InterruptedException {
    long timeUs = scheduledUs;
    context.clock().sleepUntil(timeUs - job.getIntervalUs() / 2);
    while (timeUs < window.endUs() && client.checkThrottle(shard).isPresent()) {
      timeUs = context.clock().getTimeUs() + THROTTLE_POLL_INTERVAL_US;
      context.clock().sleepUntil(timeUs);
    }
    return timeUs;
  }
}
