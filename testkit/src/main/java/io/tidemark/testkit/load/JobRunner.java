package io.tidemark.testkit.load;

import io.tidemark.testkit.workload.Job;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import javax.sql.DataSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one job's steps on one shard, open-loop. Thread-safe. */
record JobRunner(RunContext context, Job job, DataSource primary, Recorder recorder) {
  private static final Logger LOGGER = LoggerFactory.getLogger(JobRunner.class);

  /** Returns at the end of {@code window}, or after a failed step, on which later ones depend. */
  void runSteps(RunWindow window) throws InterruptedException {
    try (Connection connection = primary.getConnection();
        Statement statement = connection.createStatement()) {
      connection.setNetworkTimeout(Runnable::run, 0);
      statement.setEscapeProcessing(false);
      int step = 0;
      for (long timeUs = window.startUs(); timeUs < window.endUs(); timeUs += job.getIntervalUs()) {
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
}
