package io.tidemark.it.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.support.TestCluster;
import io.tidemark.kafka.TidemarkSourceTask;
import io.tidemark.protocol.StartPosition;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.apache.kafka.common.metrics.PluginMetrics;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTaskContext;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Runs the connector's task without a worker, so that a test chooses the offset of each restart.
 */
@Timeout(120)
class AddedTablesIT {
  private static TestCluster cluster;

  private final TaskContext context = new TaskContext();
  private final List<String> changes = new ArrayList<>();
  private StartPosition position = StartPosition.snapshot();

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start(1);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void sendsChangesOfAStreamedKeylessTableAcrossARestartInsideTheSnapshot() throws Exception {
    cluster.executeSql(
        0,
        "CREATE DATABASE shop",
        "CREATE TABLE shop.added (id INT)",
        "CREATE TABLE shop.orders (id INT PRIMARY KEY)",
        "CREATE TABLE shop.outbox (id INT)",
        "INSERT shop.outbox VALUES (1)");
    Path configFile = cluster.getClientConfigFile();
    runTask(configFile, "shop.orders,shop.outbox", this::isAfterSnapshot);
    cluster.executeSql(
        0,
        "DELETE FROM shop.outbox",
        "INSERT shop.added VALUES (2)",
        "INSERT shop.orders VALUES (3)");

    runTask(configFile, "shop.*", () -> changes.contains("orders c3"));
    assertThat(position).isInstanceOf(StartPosition.AfterCursor.class);
    cluster.executeSql(
        0,
        "INSERT shop.outbox VALUES (4), (5)",
        "DELETE FROM shop.outbox WHERE id = 4",
        "INSERT shop.orders VALUES (6)");
    runTask(configFile, "shop.*", () -> isAfterSnapshot() && changes.contains("orders c6"));

    assertThat(changes)
        .containsOnlyOnce("added r2")
        .filteredOn(change -> !change.contains(" r"))
        .containsExactly(
            "outbox d1", "orders c3", "outbox c4", "outbox c5", "outbox d4", "orders c6");
  }

  @Test
  void sendsRowsOfATableThatOnlyANewApiKeyAllows() throws Exception {
    cluster.executeSql(
        0,
        "CREATE DATABASE crm",
        "CREATE TABLE crm.leads (id INT PRIMARY KEY)",
        "CREATE TABLE crm.notes (id INT PRIMARY KEY)",
        "INSERT crm.leads VALUES (1)",
        "INSERT crm.notes VALUES (2)");
    Path configFile = cluster.getDirectory().resolve("notes-client.json");
    cluster.runCommand("keys", "create", "notes", "--table=crm.notes", "--output", configFile);
    runTask(configFile, "", () -> isAfterSnapshot() && !changes.isEmpty());
    cluster.executeSql(0, "INSERT crm.notes VALUES (3)");

    runTask(
        cluster.getClientConfigFile(), "", () -> isAfterSnapshot() && changes.contains("notes c3"));

    assertThat(changes).contains("leads r1");
  }

  private boolean isAfterSnapshot() {
    return position instanceof StartPosition.AfterToken;
  }

  private void runTask(Path configFile, String tables, BooleanSupplier isDone)
      throws InterruptedException {
    var task = new TidemarkSourceTask();
    task.initialize(context);
    try {
      task.start(
          Map.of(
              "tidemark.client.config", configFile.toString(),
              "tidemark.task.shards", "0",
              "topic.prefix", "prod",
              "tables", tables,
              "added.tables.mode", "snapshot"));
      while (!isDone.getAsBoolean()) {
        task.poll().forEach(this::storeRecord);
      }
    } finally {
      task.stop();
    }
  }

  private void storeRecord(SourceRecord record) {
    context.storedOffsets.put(record.sourcePartition(), Map.copyOf(record.sourceOffset()));
    position = StartPosition.parse(String.valueOf(record.sourceOffset().get("position")));
    if (record.value() instanceof Struct value && value.schema().field("op") != null) {
      String operation = value.getString("op");
      Object id = value.getStruct(operation.equals("d") ? "before" : "after").get("id");
      changes.add(value.getStruct("source").get("table") + " " + operation + id);
    }
  }

  private static final class TaskContext implements SourceTaskContext, OffsetStorageReader {
    final Map<Object, Map<String, Object>> storedOffsets = new HashMap<>();

    @Override
    public Map<String, String> configs() {
      return Map.of();
    }

    @Override
    public OffsetStorageReader offsetStorageReader() {
      return this;
    }

    @Override
    public PluginMetrics pluginMetrics() {
      throw new UnsupportedOperationException("the task has no plugin metrics");
    }

    @Override
    public <T> Map<String, Object> offset(Map<String, T> partition) {
      return storedOffsets.get(partition);
    }

    @Override
    public <T> Map<Map<String, T>, Map<String, Object>> offsets(
        Collection<Map<String, T>> partitions) {
      return partitions.stream()
          .filter(storedOffsets::containsKey)
          .collect(Collectors.toMap(partition -> partition, this::offset));
    }
  }
}
