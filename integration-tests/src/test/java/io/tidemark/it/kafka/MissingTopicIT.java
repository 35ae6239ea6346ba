package io.tidemark.it.kafka;

import static io.tidemark.it.support.TestSetup.runSetup;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.support.TestCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs the connector beside a broker that creates no topics. */
@Tag("long")
class MissingTopicIT {
  @Test
  @ExpectedToFail(
      value = "The task can only interrupt the worker's producer, whose exception has no topic",
      withExceptions = AssertionError.class)
  void taskStatusNamesAMissingTopic(@TempDir Path directory) throws Exception {
    assertThat(runSetup(() -> fetchTaskStatusWithoutTopics(directory)))
        .contains("__debezium-heartbeat.prod");
  }

  private static String fetchTaskStatusWithoutTopics(Path directory) throws Exception {
    try (var kafka = new KafkaProcesses(directory);
        TestCluster cluster = TestCluster.builder().create()) {
      kafka.startBroker("auto.create.topics.enable=false");
      cluster.start();
      String status = KafkaConnectIT.runTaskUntilFailure(kafka, cluster);
      assertThat(status).contains("FAILED");
      return status;
    }
  }
}
