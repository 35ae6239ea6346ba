package io.tidemark.it.kafka;

import static io.tidemark.it.support.TestSetup.runSetup;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.support.Polling;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class KafkaConnectIT {
  private static final String CREATE_TABLE =
      """
      CREATE TABLE shop.orders (id INT PRIMARY KEY, status ENUM('NEW', 'PAID'), total DECIMAL(9,2),
        big BIGINT UNSIGNED, small SMALLINT UNSIGNED, ratio FLOAT, flag BIT, bits BIT(9), day DATE,
        span TIME(1), created DATETIME, exact DATETIME(6), paid TIMESTAMP NULL, location POINT)
      """;
  private static final String INSERT_ROW =
      """
      INSERT INTO shop.orders VALUES (1, 'NEW', -12.34, 18446744073709551615, 65535, 0.1, 1, 258,
        '1970-01-03', '-00:00:01.5', '2018-06-20 06:37:03', '1969-12-31 23:59:59.999999',
        '2018-06-20 13:37:03+00:00', POINT(0, 0))
      """;
  private static final String EXPECTED_ROW =
      """
      {"id":1,"status":"NEW","total":-12.34,"big":18446744073709551615,"small":65535,"ratio":0.1,\
      "flag":true,"bits":"AgE=","day":2,"span":-1500000,"created":1529476623000,"exact":-1,\
      "paid":"2018-06-20T13:37:03Z","location":{"wkb":"AQEAAAAAAAAAAAAAAAAAAAAAAAAA","srid":null}}\
      """;

  private static final String OUTBOX_SETTINGS =
      """
      name=outbox
      topic.prefix=routed
      tables=kafka_outbox_truncate.outbox
      snapshot.mode=never
      require.tables=false
      transforms=router
      transforms.router.type=io.debezium.transforms.outbox.EventRouter
      """;

  private static final String SELECT_SETTINGS =
      """
      name=selected
      topic.prefix=selected
      select=[{"table":"shop.orders","where":{"id":[2,4]},"columns":["status"]}]
      """;

  @Test
  void copiesASnapshotAndResumesAfterAWorkerCrashAndAFailover(@TempDir Path directory)
      throws Exception {
    try (var kafka = new KafkaProcesses(directory);
        TestCluster cluster = TestCluster.builder().create();
        TidemarkClient client = cluster.connectClient()) {
      kafka.startBroker();
      cluster.start();
      cluster.executeSql(0, "CREATE DATABASE shop", CREATE_TABLE, INSERT_ROW);
      String connector =
          """
          name=orders
          connector.class=io.tidemark.kafka.TidemarkSourceConnector
          topic.prefix=prod
          tidemark.client.config=%s
          """
              .formatted(cluster.getClientConfigFile());
      Process worker = kafka.startWorker(connector);

      try (KafkaConsumer<String, String> consumer = kafka.openConsumer("prod.shop.orders")) {
        assertThat(pollRecord(consumer, 1).value()).contains("\"op\":\"r\"", EXPECTED_ROW);
        cluster.executeSql(0, "UPDATE shop.orders SET status = 'PAID'");
        ConsumerRecord<String, String> update = pollRecord(consumer, 1);
        assertThat(update.value()).contains("\"op\":\"u\"", "\"before\":" + EXPECTED_ROW);
        Token token =
            Token.parse(new String(update.headers().lastHeader("tidemark.token").value(), UTF_8));
        assertThat(client.readRow(token, "shop.orders", Key.of(1)).getString("status"))
            .isEqualTo("PAID");

        String offset = Token.endOf(token.historyId(), 0, token.position()).toString();
        cluster.waitUntil(
            "the worker has stored the offset",
            () ->
                Files.exists(kafka.getOffsetFile())
                    && Files.readString(kafka.getOffsetFile(), ISO_8859_1).contains(offset));
        worker.destroyForcibly().waitFor();
        cluster.executeSql(0, "UPDATE shop.orders SET id = 2");
        cluster.killNode(cluster.waitForPrimary(0).id());
        kafka.startWorker(connector, connector + OUTBOX_SETTINGS, connector + SELECT_SETTINGS);

        assertThat(pollRecord(consumer, 1).value()).contains("\"op\":\"d\"");
        assertThat(pollRecord(consumer, 1).value()).isNull();
        assertThat(pollRecord(consumer, 2).value()).contains("\"op\":\"c\"");
      }
      assertSelectionLimitsRowsAndColumns(kafka, cluster);
      assertOutboxRouterContinuesAfterTruncate(kafka, cluster);
      assertBrokerAcceptsLongTableName(kafka, cluster);
    }
  }

  @Test
  @ExpectedToFail(
      value = "The worker fails the whole task when its producer refuses one shard's record",
      withExceptions = AssertionError.class)
  void oversizedRecordStopsOnlyItsShard(@TempDir Path directory) throws Exception {
    assertThat(runSetup(() -> fetchTaskStatusAfterOversizedRecord(directory)))
        .doesNotContain("RecordTooLargeException");
  }

  private static String fetchTaskStatusAfterOversizedRecord(Path directory) throws Exception {
    try (var kafka = new KafkaProcesses(directory);
        TestCluster cluster = TestCluster.builder().shardCount(2).create()) {
      kafka.startBroker();
      cluster.start();
      for (int shard = 0; shard < 2; shard++) {
        cluster.executeSql(
            shard, "CREATE DATABASE shop", "CREATE TABLE shop.notes (id INT KEY, body LONGTEXT)");
      }
      cluster.executeSql(0, "INSERT shop.notes VALUES (1, REPEAT('x', 2000000))");
      return runTaskUntilFailure(kafka, cluster);
    }
  }

  /** Returns the task's status once it has failed, or after a timeout. */
  static String runTaskUntilFailure(KafkaProcesses kafka, TestCluster cluster) throws Exception {
    kafka.startWorker(
        """
          name=notes
          key.include.shard=true
          connector.class=io.tidemark.kafka.TidemarkSourceConnector
          topic.prefix=prod
          tidemark.client.config=%s
          """
            .formatted(cluster.getClientConfigFile()));
    var request = HttpRequest.newBuilder(kafka.getRestUri("/connectors/notes/tasks/0/status"));
    var unused =
        Polling.waitUntil(
            TestCluster.TIMEOUT,
            () -> {
              try {
                return cluster.sendHttpRequest(request).body().contains("FAILED");
              } catch (IOException e) {
                return false; // The worker does not listen yet.
              }
            });
    return cluster.sendHttpRequest(request).body();
  }

  private static void assertSelectionLimitsRowsAndColumns(KafkaProcesses kafka, TestCluster cluster)
      throws Exception {
    try (var consumer = kafka.openConsumer("selected.shop.orders")) {
      assertThat(pollRecord(consumer, 2).value()).contains("\"after\":{\"status\":\"PAID\"}");
      cluster.executeSql(0, "INSERT shop.orders (id, status) VALUES (3, 'NEW'), (4, 'NEW')");
      assertThat(pollRecord(consumer, 4).value()).contains("\"after\":{\"status\":\"NEW\"}");
    }
  }

  private static void assertOutboxRouterContinuesAfterTruncate(
      KafkaProcesses kafka, TestCluster cluster) throws Exception {
    executeCase(cluster, "kafka_outbox_truncate");
    cluster.executeSql(
        0, "INSERT INTO kafka_outbox_truncate.outbox VALUES ('2', 'order', '8', 'created', '{}')");
    try (var consumer = kafka.openConsumer("outbox.event.order")) {
      for (String expectedKey : List.of("\"7\"", "\"8\"")) {
        assertThat(consumer.poll(TestCluster.TIMEOUT))
            .extracting(ConsumerRecord::key)
            .containsExactly(expectedKey);
      }
    }
  }

  private static void assertBrokerAcceptsLongTableName(KafkaProcesses kafka, TestCluster cluster)
      throws Exception {
    executeCase(cluster, "kafka_topic_name_length");
    try (var consumer = kafka.openConsumer("prod")) {
      cluster.waitUntil(
          "the table has a topic",
          () ->
              consumer.listTopics().keySet().stream()
                  .anyMatch(topic -> topic.startsWith("prod.kafka_topic_name_length._u0438")));
    }
  }

  private static void executeCase(TestCluster cluster, String name) throws Exception {
    Path file = Path.of(KafkaConnectIT.class.getResource("/sql-cases/" + name + ".sql").toURI());
    cluster.executeSql(
        0,
        Files.readAllLines(file).stream()
            .filter(line -> !line.startsWith("--"))
            .toArray(String[]::new));
  }

  private static ConsumerRecord<String, String> pollRecord(
      KafkaConsumer<String, String> consumer, int expectedId) {
    ConsumerRecords<String, String> records = consumer.poll(TestCluster.TIMEOUT);
    assertThat(records).as("records; see target/kafka-logs").hasSize(1);
    ConsumerRecord<String, String> record = records.iterator().next();
    assertThat(record.key()).isEqualTo("{\"id\":" + expectedId + "}");
    return record;
  }
}
