package io.tidemark.it.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.support.Launcher;
import io.tidemark.mysql.control.ChildProcesses;
import io.tidemark.mysql.testing.TestPorts;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringDeserializer;

/** A Kafka broker and Connect workers, as processes started from the test class path. */
final class KafkaProcesses implements AutoCloseable {
  private final Path directory;
  private final String brokerAddress = "127.0.0.1:" + TestPorts.reservePort();
  private final int restPort = TestPorts.reservePort();
  private final List<Process> processes = new ArrayList<>();

  KafkaProcesses(Path directory) throws IOException {
    this.directory = directory;
  }

  Path getOffsetFile() {
    return directory.resolve("offsets");
  }

  void startBroker(String... extraProperties) throws IOException, InterruptedException {
    Path config =
        Files.writeString(
            directory.resolve("broker.properties"),
            """
            process.roles=broker,controller
            node.id=1
            listeners=PLAINTEXT://%s,CONTROLLER://127.0.0.1:%2$d
            controller.quorum.voters=1@127.0.0.1:%2$d
            controller.listener.names=CONTROLLER
            offsets.topic.replication.factor=1
            log.dirs=%3$s
            """
                    .formatted(brokerAddress, TestPorts.reservePort(), directory.resolve("data"))
                + String.join("\n", extraProperties));
    String clusterId = "--cluster-id=" + Uuid.randomUuid();
    assertThat(startJava("kafka.tools.StorageTool", "format", clusterId, "-c", config).waitFor())
        .isZero();
    startJava("kafka.Kafka", config);
  }

  /** Starts a standalone worker that loads the packaged plugin and runs the connectors. */
  Process startWorker(String... connectorProperties) throws IOException, InterruptedException {
    Path config =
        Files.writeString(
            directory.resolve("worker.properties"),
            """
            bootstrap.servers=%s
            listeners=http://127.0.0.1:%d
            plugin.path=%s
            plugin.discovery=service_load
            offset.storage.file.filename=%s
            offset.flush.interval.ms=200
            key.converter=org.apache.kafka.connect.json.JsonConverter
            key.converter.schemas.enable=false
            value.converter=org.apache.kafka.connect.json.JsonConverter
            value.converter.schemas.enable=false
            value.converter.decimal.format=NUMERIC
            """
                .formatted(
                    brokerAddress,
                    restPort,
                    Launcher.PROJECT_DIRECTORY.resolve("kafka-connect/target/plugins"),
                    getOffsetFile()));
    List<Path> files = new ArrayList<>(List.of(config));
    for (String properties : connectorProperties) {
      files.add(
          Files.writeString(
              directory.resolve("connector" + files.size() + ".properties"), properties));
    }
    return startJava("org.apache.kafka.connect.cli.ConnectStandalone", files.toArray());
  }

  URI getRestUri(String path) {
    return URI.create("http://127.0.0.1:" + restPort + path);
  }

  /** Returns a consumer that polls one record at a time from the start of {@code topic}. */
  KafkaConsumer<String, String> openConsumer(String topic) {
    var consumer =
        new KafkaConsumer<>(
            Map.<String, Object>of(
                "bootstrap.servers",
                brokerAddress,
                "auto.offset.reset",
                "earliest",
                "max.poll.records",
                1),
            new StringDeserializer(),
            new StringDeserializer());
    consumer.assign(List.of(new TopicPartition(topic, 0)));
    return consumer;
  }

  @Override
  public void close() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }

  private Process startJava(String mainClass, Object... arguments)
      throws IOException, InterruptedException {
    // Without Tidemark and Netty, so that the plugin directory must be complete.
    String classPath =
        Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
            .filter(
                entry -> !entry.matches(".*/(classes|test-classes|(tidemark|netty)-[^/]*\\.jar)"))
            .collect(Collectors.joining(File.pathSeparator));
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    List<String> command =
        new ArrayList<>(
            List.of(
                java,
                "-Xmx512m",
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-cp",
                classPath,
                mainClass));
    Arrays.stream(arguments).map(Object::toString).forEach(command::add);
    File logFile =
        Files.createDirectories(Path.of("target", "kafka-logs"))
            .resolve(mainClass + "-" + restPort + ".log")
            .toFile();
    Process process =
        ChildProcesses.start(
            new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(logFile));
    processes.add(process);
    return process;
  }
}
