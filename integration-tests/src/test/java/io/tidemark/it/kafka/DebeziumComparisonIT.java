package io.tidemark.it.kafka;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.adoption.StockMysql;
import io.tidemark.it.support.TestCluster;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Makes the same writes to a stock MySQL with Debezium and to a cluster with our connector. */
class DebeziumComparisonIT {
  private static final String PASSWORD = "comparison";
  private static final int SNAPSHOT_RECORD_COUNT = 1;

  /** The snapshot's row, an insert, an update, and two deletes with their tombstones. */
  private static final int RECORD_COUNT = 7;

  /** Debezium's defaults, as the manual's cutover lists them. */
  private static final String CUTOVER_SETTINGS =
      """
      bigint.unsigned.handling.mode=long
      time.precision.mode=adaptive_time_microseconds
      skipped.operations=t
      """;

  /** Settings for both connectors. */
  private static final List<String> PROFILES =
      List.of(
          "",
          """
          bigint.unsigned.handling.mode=precise
          decimal.handling.mode=string
          binary.handling.mode=hex
          schema.name.adjustment.mode=avro
          field.name.adjustment.mode=avro
          """,
          """
          time.precision.mode=connect
          decimal.handling.mode=double
          binary.handling.mode=base64
          schema.name.adjustment.mode=avro_unicode
          field.name.adjustment.mode=avro_unicode
          """,
          "binary.handling.mode=base64-url-safe\n");

  private record ColumnSample(String type, String literal, boolean isKey) {
    String formatName(int index) {
      return "`%d %s`".formatted(index, type.replaceAll("\\W+", "_"));
    }
  }

  @Test
  void producesDebeziumsKeysValuesAndSchemas(@TempDir Path directory) throws Exception {
    try (var kafka = new KafkaProcesses(directory);
        TestCluster cluster = TestCluster.builder().create();
        StockMysql stock =
            StockMysql.create(directory, PASSWORD, Map.of("default_time_zone", "+00:00"))) {
      kafka.startBroker();
      cluster.start();
      List<ColumnSample> columns = loadColumns(!stock.queryValue("@@version").startsWith("8."));
      String[] setup = {
        "CREATE DATABASE shop CHARACTER SET utf8mb4",
        formatCreateTable(columns),
        formatInsert(columns, 1)
      };
      stock.execute(setup);
      cluster.executeSql(0, setup);
      kafka.startWorker(formatConnectors(stock, cluster));
      for (int profile = 0; profile < PROFILES.size(); profile++) {
        readRecords(kafka, "debezium" + profile, SNAPSHOT_RECORD_COUNT);
        readRecords(kafka, "tidemark" + profile, SNAPSHOT_RECORD_COUNT);
      }

      String[] writes = {
        formatInsert(columns, 2),
        formatUpdateToNull(columns),
        "DELETE FROM shop.`all-types` ORDER BY id"
      };
      stock.execute(writes);
      cluster.executeSql(0, writes);

      var softly = new SoftAssertions();
      for (int profile = 0; profile < PROFILES.size(); profile++) {
        var expected = readRecords(kafka, "debezium" + profile, RECORD_COUNT);
        var actual = readRecords(kafka, "tidemark" + profile, RECORD_COUNT);
        for (int index = 0; index < RECORD_COUNT; index++) {
          RecordComparison.compareRecords(softly, actual.get(index), expected.get(index));
        }
      }
      softly.assertAll();
      assertValidationNamesRefusedSetting(kafka, cluster);
    }
  }

  private static void assertValidationNamesRefusedSetting(KafkaProcesses kafka, TestCluster cluster)
      throws Exception {
    String settings =
        """
        {"name": "copy", "connector.class": "io.tidemark.kafka.TidemarkSourceConnector",
         "topic.prefix": "copy", "tidemark.client.config": "client.json", "database.password": "hunter2"}
        """;
    String body =
        cluster
            .sendHttpRequest(
                HttpRequest.newBuilder(
                        kafka.getRestUri(
                            "/connector-plugins/TidemarkSourceConnector/config/validate"))
                    .header("Content-Type", "application/json")
                    .PUT(HttpRequest.BodyPublishers.ofString(settings)))
            .body();
    assertThat(body)
        .contains("\"error_count\":1,", "\"name\":\"database.password\"")
        .doesNotContain("hunter2");
  }

  private static List<ColumnSample> loadColumns(boolean supportsVectors) throws Exception {
    return Files.readAllLines(
            Path.of(DebeziumComparisonIT.class.getResource("/kafka/column-samples.txt").toURI()))
        .stream()
        .filter(line -> !line.startsWith("#") && (supportsVectors || !line.startsWith("VECTOR")))
        .map(line -> line.split(" \\| "))
        .map(parts -> new ColumnSample(parts[0], parts[1], parts.length > 2))
        .toList();
  }

  private static String formatCreateTable(List<ColumnSample> columns) {
    var definitions = new StringBuilder("id BIGINT UNSIGNED NOT NULL");
    var key = new StringBuilder("id");
    for (int index = 0; index < columns.size(); index++) {
      ColumnSample column = columns.get(index);
      definitions.append(", ").append(column.formatName(index)).append(' ').append(column.type());
      if (column.isKey()) {
        key.append(", ").append(column.formatName(index));
      }
    }
    return "CREATE TABLE shop.`all-types` (%s, PRIMARY KEY (%s))".formatted(definitions, key);
  }

  private static String formatInsert(List<ColumnSample> columns, int id) {
    return "INSERT INTO shop.`all-types` VALUES (%d, %s)"
        .formatted(id, columns.stream().map(ColumnSample::literal).collect(joining(", ")));
  }

  private static String formatUpdateToNull(List<ColumnSample> columns) {
    return IntStream.range(0, columns.size())
        .filter(index -> !columns.get(index).type().endsWith("NOT NULL"))
        .mapToObj(index -> columns.get(index).formatName(index) + " = NULL")
        .collect(joining(", ", "UPDATE shop.`all-types` SET ", " WHERE id = 2"));
  }

  private static String[] formatConnectors(StockMysql stock, TestCluster cluster) {
    String common =
        """
        name=%1$s
        topic.prefix=%1$s
        key.converter=org.apache.kafka.connect.json.JsonConverter
        value.converter=org.apache.kafka.connect.json.JsonConverter
        include.schema.changes=false
        """;
    List<String> connectors = new ArrayList<>();
    for (int profile = 0; profile < PROFILES.size(); profile++) {
      String debezium =
          """
          connector.class=io.debezium.connector.mysql.MySqlConnector
          database.hostname=127.0.0.1
          database.port=%d
          database.user=admin
          database.password=%s
          database.server.id=%d
          schema.history.internal=io.debezium.relational.history.MemorySchemaHistory
          """
              .formatted(stock.getEndpoint().port(), PASSWORD, profile + 1);
      String tidemark =
          """
          connector.class=io.tidemark.kafka.TidemarkSourceConnector
          tidemark.client.config=%s
          """
              .formatted(cluster.getClientConfigFile());
      connectors.add(common.formatted("debezium" + profile) + debezium + PROFILES.get(profile));
      connectors.add(
          common.formatted("tidemark" + profile)
              + tidemark
              + CUTOVER_SETTINGS
              + PROFILES.get(profile));
    }
    return connectors.toArray(String[]::new);
  }

  private static List<ConsumerRecord<String, String>> readRecords(
      KafkaProcesses kafka, String prefix, int recordCount) {
    List<ConsumerRecord<String, String>> records = new ArrayList<>();
    try (var consumer = kafka.openConsumer(prefix + ".shop.all-types")) {
      while (records.size() < recordCount) {
        var polled = consumer.poll(TestCluster.TIMEOUT);
        assertThat(polled)
            .as("record %d of %s; see target/kafka-logs", records.size(), prefix)
            .isNotEmpty();
        polled.forEach(records::add);
      }
    }
    return records;
  }
}
