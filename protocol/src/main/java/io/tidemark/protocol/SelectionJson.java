package io.tidemark.protocol;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Converts a {@link Selection} to and from JSON. An instance parses one, and is not thread-safe.
 */
final class SelectionJson {
  private static final JsonFactory JSON_FACTORY = new JsonFactory();

  static final class Serializer extends JsonSerializer<Selection> {
    @Override
    public void serialize(Selection value, JsonGenerator generator, SerializerProvider provider)
        throws IOException {
      generator.writeRawValue(value.toString());
    }
  }

  static final class Deserializer extends JsonDeserializer<Selection> {
    @Override
    public Selection deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      return new SelectionJson(parser).readSelection();
    }
  }

  private final JsonParser parser;

  /** A lower bound of the size so far, by which oversized input fails before it is all read. */
  private long byteCount;

  private SelectionJson(JsonParser parser) {
    this.parser = parser;
  }

  static Selection parseSelection(String json) {
    try (JsonParser parser = JSON_FACTORY.createParser(json)) {
      parser.nextToken();
      Selection selection = new SelectionJson(parser).readSelection();
      if (parser.nextToken() != null) {
        throw createError("has content after its JSON array");
      }
      return selection;
    } catch (JsonProcessingException e) {
      throw createError("is not valid JSON: " + e.getOriginalMessage());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static String formatTable(TableSelection selection) {
    var json = new StringJoiner(",", "{", "}");
    json.add("\"table\":" + FilterValue.quoteText(selection.getTable().toString()));
    if (!selection.getValuesByColumn().isEmpty()) {
      var where = new StringJoiner(",", "\"where\":{", "}");
      selection
          .getValuesByColumn()
          .forEach(
              (name, values) ->
                  where.add(FilterValue.quoteText(name) + ":" + formatValues(values)));
      json.add(where.toString());
    }
    addNames(json, "changed", selection.getChangedColumns());
    addNames(json, "columns", selection.getColumns());
    return json.toString();
  }

  private static String formatValues(List<FilterValue> values) {
    String text = values.stream().map(FilterValue::toString).collect(Collectors.joining(","));
    return values.size() == 1 ? text : "[" + text + "]";
  }

  private static void addNames(StringJoiner json, String field, List<String> names) {
    if (!names.isEmpty()) {
      json.add(
          names.stream()
              .map(FilterValue::quoteText)
              .collect(Collectors.joining(",", "\"" + field + "\":[", "]")));
    }
  }

  private Selection readSelection() throws IOException {
    if (!parser.hasToken(JsonToken.START_ARRAY)) {
      throw createError("must be a JSON array, such as [{\"table\":\"shop.orders\"}]");
    }
    List<TableSelection> tables = new ArrayList<>();
    while (readToken() != JsonToken.END_ARRAY) {
      tables.add(readTable());
    }
    return Selection.of(tables);
  }

  private TableSelection readTable() throws IOException {
    if (!parser.hasToken(JsonToken.START_OBJECT)) {
      throw createError("must contain only objects");
    }
    TableSelection selection = null;
    List<UnaryOperator<TableSelection>> options = new ArrayList<>();
    Set<String> fields = new HashSet<>();
    while (readToken() == JsonToken.FIELD_NAME) {
      String field = parser.currentName();
      if (!fields.add(field)) {
        throw createError("repeats the field '" + field + "'");
      }
      readToken();
      switch (field) {
        case "table" -> selection = TableSelection.of(readString(field));
        case "where" -> readWhere(options);
        case "changed" -> {
          String[] names = readNames(field);
          options.add(table -> table.changed(names));
        }
        case "columns" -> {
          String[] names = readNames(field);
          options.add(table -> table.columns(names));
        }
        default ->
            throw createError(
                "has the unknown field '" + field + "'; known: [table, where, changed, columns]");
      }
    }
    if (selection == null) {
      throw createError("has an element without the field 'table'");
    }
    for (UnaryOperator<TableSelection> option : options) {
      selection = option.apply(selection);
    }
    return selection;
  }

  private void readWhere(List<UnaryOperator<TableSelection>> options) throws IOException {
    if (!parser.hasToken(JsonToken.START_OBJECT)) {
      throw createError("needs an object for 'where'");
    }
    while (readToken() == JsonToken.FIELD_NAME) {
      String column = parser.currentName();
      List<@Nullable Object> values = new ArrayList<>();
      if (readToken() != JsonToken.START_ARRAY) {
        values.add(readValue(column));
      } else {
        while (readToken() != JsonToken.END_ARRAY) {
          values.add(readValue(column));
        }
      }
      options.add(table -> table.where(column, values));
    }
  }

  private @Nullable Object readValue(String column) throws IOException {
    return switch (parser.currentToken()) {
      case VALUE_NULL -> null;
      case VALUE_TRUE, VALUE_FALSE -> parser.getBooleanValue();
      case VALUE_STRING -> parser.getText();
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> readNumber(column);
      case START_OBJECT -> readBytes(column);
      default -> throw createValueError(column);
    };
  }

  private byte[] readBytes(String column) throws IOException {
    if (readToken() != JsonToken.FIELD_NAME
        || !parser.currentName().equals("base64")
        || readToken() != JsonToken.VALUE_STRING) {
      throw createValueError(column);
    }
    String text = parser.getText();
    if (readToken() != JsonToken.END_OBJECT) {
      throw createValueError(column);
    }
    try {
      return Base64.getDecoder().decode(text);
    } catch (IllegalArgumentException e) {
      throw createError("has invalid base64 for column '" + column + "': " + e.getMessage());
    }
  }

  private static TidemarkException createValueError(String column) {
    return createError(
        "needs a value or an array of values for column '" + column + "' in 'where'");
  }

  private Number readNumber(String column) throws IOException {
    try {
      return parser.getDecimalValue();
    } catch (NumberFormatException e) {
      throw createError("has a number out of range for column '" + column + "' in 'where'");
    }
  }

  private String[] readNames(String field) throws IOException {
    if (!parser.hasToken(JsonToken.START_ARRAY)) {
      throw createError("needs an array of column names for '" + field + "'");
    }
    List<String> names = new ArrayList<>();
    while (readToken() != JsonToken.END_ARRAY) {
      names.add(readString(field));
    }
    return names.toArray(String[]::new);
  }

  private String readString(String field) throws IOException {
    if (!parser.hasToken(JsonToken.VALUE_STRING)) {
      throw createError("needs a string for a name in '" + field + "'");
    }
    return parser.getText();
  }

  private JsonToken readToken() throws IOException {
    JsonToken token = parser.nextToken();
    boolean isText = token == JsonToken.VALUE_STRING || token == JsonToken.FIELD_NAME;
    byteCount += isText ? 1 + parser.getTextLength() : 1;
    Selection.checkSize(byteCount);
    return token;
  }

  private static TidemarkException createError(String problem) {
    return TidemarkException.of(ErrorCode.INVALID_REQUEST, "'select' " + problem);
  }
}
