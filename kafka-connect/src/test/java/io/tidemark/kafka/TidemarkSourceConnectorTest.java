package io.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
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
}
