package io.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.ClientConfig;
import io.tidemark.protocol.Token;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TidemarkSourceConnectorTest {
  @ParameterizedTest
  @CsvSource({
    "table.include.list, shop.orders",
    "tabels, shop.orders",
    "provide.transaction.metadata, true",
    "errors.max.retries, 3",
    "topic.delimiter, _",
    "decimal.handling.mode, float",
    "skipped.operations, d",
    "skipped.operations, t",
    "time.precision.mode, connect",
    "tidemark.client.config, missing.json",
    "tidemark.client.config, pom.xml"
  })
  void namesOnlyTheRefusedSettingInTheValidationResult(String name, String value) {
    var properties =
        new HashMap<>(
            Map.of(
                "name",
                "orders",
                "tasks.max",
                "2",
                "tidemark.client.config",
                "client.json",
                "topic.prefix",
                "p",
                "include.truncates",
                "true",
                "temporal.as.string",
                "true",
                "errors.tolerance",
                "all",
                "transforms.route.regex",
                ".*",
                "value.converter.schemas.enable",
                "false",
                "topic.creation.default.partitions",
                "3"));
    properties.put(name, value);

    assertThat(new TidemarkSourceConnector().validate(properties).configValues())
        .filteredOn(result -> !result.errorMessages().isEmpty())
        .singleElement()
        .satisfies(
            result -> assertThat(result.name()).isEqualTo(name),
            result -> assertThat(result.errorMessages().get(0)).contains(name));
  }

  @Test
  void acceptsOnlyOffsetsFromWhichATaskCanContinue(@TempDir Path directory) throws IOException {
    var node = new ClientConfig.Node("a", "127.0.0.1:1", "http://127.0.0.1:1", "127.0.0.1:1");
    var clientConfig =
        new ClientConfig(
            "key", null, null, null, List.of(new ClientConfig.Shard(0, List.of(node))), List.of());
    Path file = Files.writeString(directory.resolve("client.json"), clientConfig.toJson());
    var properties = Map.of("tidemark.client.config", file.toString(), "topic.prefix", "p");
    var connector = new TidemarkSourceConnector();
    Map<String, ?> partition = Map.of("server", "p", "shard", "0");
    Map<String, ?> valid = Map.of("position", Token.endOf(1, 0, 5).toString(), "tables", "shop.*");

    assertThat(connector.alterOffsets(properties, Map.of(partition, valid))).isTrue();
    assertThat(
            connector.alterOffsets(
                properties, Collections.singletonMap(Map.of("server", "old"), null)))
        .isTrue();
    for (Map<String, ?> offset :
        List.<Map<String, ?>>of(
            Map.of(),
            Map.of("position", "yesterday"),
            Map.of("position", Token.endOf(1, 1, 5).toString()),
            Map.of("position", "latest", "tabels", "a.b"),
            Map.of("position", "latest", "tables", "orders"),
            Map.of("position", "latest", "initial_shard_count", "x"))) {
      assertThatThrownBy(() -> connector.alterOffsets(properties, Map.of(partition, offset)))
          .hasMessageContaining("of shard 0 is invalid");
    }
    assertThatThrownBy(
            () ->
                connector.alterOffsets(
                    properties, Map.of(Map.of("server", "p", "shard", 0), valid)))
        .hasMessageContaining("the partition");
  }
}
