package io.tidemark.it.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.assertj.core.api.SoftAssertions;

/** Compares a JSON record with Debezium's, apart from the differences that the manual lists. */
final class RecordComparison {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Set<String> GEOMETRY_FIELDS = Set.of("wkb", "srid");

  private RecordComparison() {}

  static void compareRecords(
      SoftAssertions softly,
      ConsumerRecord<String, String> actual,
      ConsumerRecord<String, String> expected)
      throws Exception {
    JsonNode actualParts = extractComparedParts(actual);
    if (actualParts.at("/payload/op").asText().equals("r")) {
      // Only in a snapshot does Debezium omit the trailing zeros of a TIMESTAMP.
      actualParts =
          JSON.readTree(actualParts.toString().replaceAll("(?:(\\.\\d*[1-9])|\\.)0+Z", "$1Z"));
    }
    compareNodes(
        softly,
        actual.topic() + "@" + actual.offset(),
        actualParts,
        extractComparedParts(expected));
  }

  /** Omits the envelope's metadata, whose differences the manual lists. */
  private static JsonNode extractComparedParts(ConsumerRecord<String, String> record)
      throws Exception {
    ObjectNode parts = JSON.createObjectNode();
    JsonNode key = parseWithoutPrefix(record.key());
    // The partitioner hashes the serialized key, so the order of its properties matters too.
    parts.put("key", key.toString());
    if (record.value() != null) {
      JsonNode value = parseWithoutPrefix(record.value());
      parts.set("payload", ((ObjectNode) value.get("payload")).retain("op", "before", "after"));
      parts.set("envelopeName", value.requiredAt("/schema/name"));
      parts.set("rowSchema", value.requiredAt("/schema/fields/1"));
      for (JsonNode field : parts.requiredAt("/rowSchema/fields")) {
        normalizeSchema((ObjectNode) field);
      }
      normalizeRow(parts.at("/payload/before"));
      normalizeRow(parts.at("/payload/after"));
    }
    return parts;
  }

  private static void normalizeSchema(ObjectNode schema) {
    String name = schema.path("name").asText();
    if (schema.get("type").asText().equals("int8")) {
      schema.put("type", "int16");
    } else if (name.startsWith("io.debezium.data.Enum")) {
      schema.retain("type", "optional", "field");
    } else if (name.startsWith("io.debezium.data.geometry.")) {
      ArrayNode fields = JSON.createArrayNode();
      for (JsonNode field : schema.get("fields")) {
        if (GEOMETRY_FIELDS.contains(field.get("field").asText())) {
          fields.add(((ObjectNode) field).retain("type", "field"));
        }
      }
      schema.retain("type", "optional", "field").set("fields", fields);
    }
  }

  private static void normalizeRow(JsonNode row) throws Exception {
    for (var column : row.properties()) {
      if (column.getValue() instanceof ObjectNode geometry) {
        geometry.retain(GEOMETRY_FIELDS);
      } else if (column.getKey().endsWith("JSON") && column.getValue().isTextual()) {
        column.setValue(new TextNode(JSON.readTree(column.getValue().asText()).toString()));
      }
    }
  }

  private static JsonNode parseWithoutPrefix(String text) throws Exception {
    return JSON.readTree(text.replaceAll("\"(debezium|tidemark)\\d\\.", "\"prefix."));
  }

  private static void compareNodes(
      SoftAssertions softly, String path, JsonNode actual, JsonNode expected) {
    if (actual.isEmpty()
        || actual.size() != expected.size()
        || actual.getNodeType() != expected.getNodeType()) {
      softly.assertThat(actual.toString()).as(path).isEqualTo(expected.toString());
    } else if (actual.isArray()) {
      for (int index = 0; index < actual.size(); index++) {
        compareNodes(softly, path + "/" + index, actual.get(index), expected.get(index));
      }
    } else {
      actual
          .fieldNames()
          .forEachRemaining(
              name ->
                  compareNodes(softly, path + "/" + name, actual.get(name), expected.path(name)));
    }
  }
}
