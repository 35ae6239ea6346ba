package io.tidemark.it.selection;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.json.EventJsonWriter;
import io.tidemark.protocol.json.Int64Format;
import io.tidemark.protocol.json.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;

/**
 * The documented rules of {@code select}, applied to the JSON of whole events as a consumer would.
 * It shares no code with the server's implementation. Stateless.
 */
final class ReferenceSelection {
  static final List<String> STATUSES = List.of("NEW", "PAID", "paid", "SHIPPED");
  private static final List<String> COLUMNS = List.of("id", "tenant", "status", "total", "note");

  private ReferenceSelection() {}

  /** Returns a random {@code select} for {@code tables}, which have {@link #COLUMNS}. */
  static ArrayNode createRandom(Random random, List<String> tables) {
    ArrayNode selection = Json.MAPPER.createArrayNode();
    for (String table : tables) {
      if (!selection.isEmpty() && random.nextInt(3) == 0) {
        continue;
      }
      ObjectNode element = selection.addObject().put("table", table);
      ObjectNode where = element.putObject("where");
      switch (random.nextInt(4)) {
        case 0 -> where.put("tenant", random.nextInt(4));
        case 1 -> where.putArray("tenant").add(random.nextInt(4)).add(random.nextInt(4)).addNull();
        default -> {}
      }
      if (random.nextInt(3) == 0) {
        where.putArray("status").add(selectRandom(random, STATUSES)).add("PAID");
      }
      if (random.nextInt(6) == 0) {
        where.put("total", random.nextInt(3) + ".50");
      }
      for (String field : List.of("changed", "columns")) {
        if (random.nextBoolean()) {
          element
              .putArray(field)
              .add(selectRandom(random, COLUMNS))
              .add(selectRandom(random, COLUMNS));
        }
      }
    }
    return selection;
  }

  static <T> T selectRandom(Random random, List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  /** Returns what a subscriber with {@code selection} receives of {@code events}. */
  static List<JsonNode> filterEvents(List<JsonNode> events, JsonNode selection) {
    List<JsonNode> selected = new ArrayList<>();
    for (JsonNode event : events) {
      String table = event.at("/source/db").asText() + "." + event.at("/source/table").asText();
      for (JsonNode element : selection) {
        if (!element.get("table").asText().equals(table)) {
          continue;
        }
        if (!Set.of("c", "u", "d", "r").contains(event.get("op").asText())) {
          selected.add(event);
        } else if (acceptsEvent(event, element)) {
          ObjectNode copy = event.deepCopy();
          copy.set("before", projectRow(event.get("before"), element));
          copy.set("after", projectRow(event.get("after"), element));
          selected.add(copy);
        }
      }
    }
    return selected;
  }

  static JsonNode toJson(ChangeEvent event) {
    var output = new ByteArrayOutputStream();
    try (var writer = new EventJsonWriter(output, Int64Format.AUTO)) {
      writer.writeEvent(event, null);
      return Json.MAPPER.readTree(output.toByteArray());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean acceptsEvent(JsonNode event, JsonNode element) {
    JsonNode before = event.get("before");
    JsonNode after = event.get("after");
    boolean matchesBefore = matchesRow(before, element);
    boolean matchesAfter = matchesRow(after, element);
    if (matchesBefore && matchesAfter && element.has("changed")) {
      return element
          .get("changed")
          .valueStream()
          .anyMatch(name -> !before.get(name.asText()).equals(after.get(name.asText())));
    }
    return matchesBefore || matchesAfter;
  }

  private static boolean matchesRow(JsonNode row, JsonNode element) {
    return !row.isNull()
        && element
            .path("where")
            .propertyStream()
            .allMatch(
                field ->
                    field.getValue().isArray()
                        ? field.getValue().valueStream().anyMatch(row.get(field.getKey())::equals)
                        : field.getValue().equals(row.get(field.getKey())));
  }

  private static JsonNode projectRow(JsonNode row, JsonNode element) {
    if (row.isNull() || !element.has("columns")) {
      return row;
    }
    ObjectNode copy = row.deepCopy();
    return copy.retain(element.get("columns").valueStream().map(JsonNode::asText).toList());
  }
}
