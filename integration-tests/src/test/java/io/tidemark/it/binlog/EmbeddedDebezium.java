package io.tidemark.it.binlog;

import io.debezium.embedded.Connect;
import io.debezium.engine.DebeziumEngine;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.HostPort;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.source.SourceRecord;

/** Debezium's MySQL connector with its default settings. Its offsets outlive it in files. */
final class EmbeddedDebezium implements AutoCloseable {
  private final List<String> changes = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private final DebeziumEngine<?> engine;

  EmbeddedDebezium(BinlogReaders readers, String nodeId, String database) {
    HostPort address = readers.getAddress(nodeId);
    Properties properties = new Properties();
    properties.put("name", database);
    properties.put("connector.class", "io.debezium.connector.mysql.MySqlConnector");
    properties.put("offset.storage.file.filename", readers.directory() + "/offsets-" + database);
    properties.put("offset.flush.interval.ms", "0");
    properties.put("schema.history.internal", "io.debezium.storage.file.history.FileSchemaHistory");
    properties.put(
        "schema.history.internal.file.filename", readers.directory() + "/history-" + database);
    properties.put("database.hostname", address.host());
    properties.put("database.port", Integer.toString(address.port()));
    properties.put("database.user", readers.account().user());
    properties.put("database.password", readers.account().password());
    properties.put("database.server.id", "5400");
    properties.put("database.include.list", database);
    properties.put("topic.prefix", "test");
    engine =
        DebeziumEngine.create(Connect.class)
            .using(properties)
            .using((isSuccess, message, error) -> recordCompletion(isSuccess, message, error))
            .notifying(event -> recordChange(event.value()))
            .build();
    new Thread(engine, "debezium-" + database).start();
  }

  /** Waits for {@code lastChange}, and returns each change so far as its operation and its row. */
  List<String> waitForChange(TestCluster cluster, String lastChange) throws Exception {
    cluster.waitUntil(
        "Debezium delivers " + lastChange + " after " + changes,
        () -> changes.contains(lastChange) || completion.isDone());
    completion.getNow(null);
    return List.copyOf(changes);
  }

  /** Stops the engine, and returns all of its changes. */
  List<String> stopEngine() throws IOException {
    if (!completion.isDone()) {
      engine.close();
      completion.orTimeout(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
    }
    return List.copyOf(changes);
  }

  @Override
  public void close() throws IOException {
    stopEngine();
  }

  private void recordCompletion(boolean isSuccess, String message, Throwable error) {
    if (isSuccess) {
      completion.complete(null);
    } else {
      completion.completeExceptionally(new IOException(message, error));
    }
  }

  private void recordChange(SourceRecord record) {
    if (record.value() instanceof Struct value && value.schema().field("op") != null) {
      Struct row = Objects.requireNonNullElse(value.getStruct("after"), value.getStruct("before"));
      List<Object> values = row.schema().fields().stream().map(row::get).toList();
      changes.add(value.getString("op") + " " + values);
    }
  }
}
