package io.tidemark.protocol.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.NumberOutput;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.protocol.row.ValueKind;
import io.tidemark.protocol.row.ValueReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Converts rows and keys to and from JSON objects with one field per column, without loss. Input
 * that does not fit the schema throws {@link IllegalArgumentException}. Thread-safe.
 */
public final class RowJson {
  static final JsonFactory JSON_FACTORY = new JsonFactory();

  /**
   * From this size text is streamed, because creating a String takes up to four times its bytes.
   */
  private static final int STREAMED_TEXT_BYTES = 1 << 20;

  private RowJson() {}

  /** Writes {@code row} as an object, or as null. */
  public static void writeRow(JsonGenerator generator, @Nullable Row row, Int64Format int64Format)
      throws IOException {
    if (row == null) {
      generator.writeNull();
    } else {
      writeFields(generator, row.getSchema().getColumns(), row.openReader(), int64Format);
    }
  }

  /** Writes {@code key} as an object of the primary key columns of {@code schema}, or as null. */
  public static void writeKey(
      JsonGenerator generator, TableSchema schema, @Nullable Key key, Int64Format int64Format)
      throws IOException {
    if (key == null) {
      generator.writeNull();
    } else {
      writeFields(generator, schema.getPrimaryKeyColumns(), key.openReader(), int64Format);
    }
  }

  /** Parses one JSON object as {@link #readKey} does. */
  public static Key parseKey(String json, TableSchema schema) {
    return parseValues(json, schema, false);
  }

  /** Parses one JSON object as {@link #readWhere} does. */
  public static Key parseWhere(String json, TableSchema schema) {
    return parseValues(json, schema, true);
  }

  private static Key parseValues(String json, TableSchema schema, boolean isWhere) {
    String name = isWhere ? "'where'" : "key";
    try (JsonParser parser = JSON_FACTORY.createParser(json)) {
      Key key = isWhere ? readWhere(parser, schema) : readKey(parser, schema);
      if (parser.nextToken() != null) {
        throw new IllegalArgumentException(name + " has content after its JSON object");
      }
      return key;
    } catch (IOException e) {
      throw new IllegalArgumentException(name + " is not valid JSON: " + e.getMessage(), e);
    }
  }

  /**
   * Reads the object at the parser's current (or first) token as a key that fits {@code schema}.
   * Its fields name the columns, in any order, as {@link TableSchema#resolveKeyColumns} requires.
   * Numbers may be given as strings. The values are not normalized, because another definition can
   * answer a read.
   */
  public static Key readKey(JsonParser parser, TableSchema schema) throws IOException {
    Map<String, @Nullable Object> fields =
        readFields(parser, schema, schema.getPrimaryKeyColumns());
    List<String> names = List.copyOf(fields.keySet());
    List<Column> columns = schema.resolveKeyColumns(names);
    if (fields.isEmpty() || fields.containsValue(null)) {
      throw createFieldException("key is empty or contains NULL", columns);
    }
    return createKey(fields, schema.normalizeKey(Key.fromValues(columns, fields.values())));
  }

  /** Reads the object at the parser's current (or first) token as the values of a {@code where}. */
  public static Key readWhere(JsonParser parser, TableSchema schema) throws IOException {
    Map<String, @Nullable Object> fields = readFields(parser, schema, schema.getColumns());
    List<Column> columns =
        fields.keySet().stream().map(schema::getColumnIndex).map(schema::getColumn).toList();
    return createKey(fields, schema.normalizeWhere(Key.fromValues(columns, fields.values())));
  }

  /** Returns the values of {@code fields} in the column order of {@code normalized}. */
  private static Key createKey(Map<String, @Nullable Object> fields, Key normalized) {
    List<String> names = normalized.getColumnNames();
    return Key.of(names.stream().map(fields::get).toArray()).withColumnNames(names);
  }

  /** Reads the object at the parser's current (or first) token, which must have every column. */
  public static Row readRow(JsonParser parser, TableSchema schema) throws IOException {
    Map<String, @Nullable Object> fields = readFields(parser, schema, schema.getColumns());
    List<String> names = schema.getColumns().stream().map(Column::name).toList();
    if (!fields.keySet().equals(Set.copyOf(names))) {
      throw createFieldException("row has the fields " + fields.keySet(), schema.getColumns());
    }
    return Row.of(schema, names.stream().map(fields::get).toArray());
  }

  private static void writeFields(
      JsonGenerator generator, List<Column> columns, ValueReader reader, Int64Format int64Format)
      throws IOException {
    generator.writeStartObject();
    for (Column column : columns) {
      reader.next();
      generator.writeFieldName(column.name());
      writeValue(generator, column, reader, int64Format);
    }
    generator.writeEndObject();
  }

  /** Writes the current value of {@code reader} as a value of {@code column}. */
  static void writeValue(
      JsonGenerator generator, Column column, ValueReader reader, Int64Format int64Format)
      throws IOException {
    if (int64Format.isQuoted(column, reader)) {
      generator.writeString(reader.getString());
    } else {
      writeByKind(generator, reader);
    }
  }

  /** Returns a reader of the current text value of {@code value}. */
  static Reader openText(ValueReader value) {
    var utf8 =
        new ByteArrayInputStream(
            value.getArray(), value.getPayloadOffset(), value.getPayloadLength());
    return new InputStreamReader(utf8, StandardCharsets.UTF_8);
  }

  private static void writeByKind(JsonGenerator generator, ValueReader reader) throws IOException {
    switch (reader.getKind()) {
      case NULL -> generator.writeNull();
      case INTEGER -> generator.writeNumber(reader.getLong());
      case LARGE_UNSIGNED -> generator.writeNumber(reader.getString());
      // Before Java 19, Double.toString does not always return the shortest representation.
      case FLOAT -> generator.writeNumber(NumberOutput.toString((float) reader.getDouble(), true));
      case DOUBLE -> generator.writeNumber(NumberOutput.toString(reader.getDouble(), true));
      case DECIMAL, TEXT -> writeText(generator, reader);
      case BYTES ->
          generator.writeBinary(
              reader.getArray(), reader.getPayloadOffset(), reader.getPayloadLength());
    }
  }

  /** Decodes first, because MySQL can store encoded surrogates, which are not valid UTF-8. */
  private static void writeText(JsonGenerator generator, ValueReader reader) throws IOException {
    if (reader.getPayloadLength() < STREAMED_TEXT_BYTES) {
      generator.writeString(reader.getString());
    } else {
      generator.writeString(openText(reader), -1);
    }
  }

  /** Returns the values by field name, with the spelling of {@code schema} for its columns. */
  private static Map<String, @Nullable Object> readFields(
      JsonParser parser, TableSchema schema, List<Column> columns) throws IOException {
    JsonToken firstToken = parser.hasCurrentToken() ? parser.currentToken() : parser.nextToken();
    if (firstToken != JsonToken.START_OBJECT) {
      throw createFieldException("value is not a JSON object", columns);
    }
    Map<String, @Nullable Object> values = new LinkedHashMap<>();
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      int index = schema.findColumnIndex(name);
      Column column = index < 0 ? Column.of(name, ColumnType.TEXT) : schema.getColumn(index);
      if (values.containsKey(column.name())) {
        throw createFieldException("field '" + name + "' is repeated", columns);
      }
      values.put(column.name(), readValue(parser, column));
    }
    return values;
  }

  private static @Nullable Object readValue(JsonParser parser, Column column) throws IOException {
    ValueKind kind = column.type().getValueKind();
    return switch (parser.nextToken()) {
      case VALUE_NULL -> null;
      case VALUE_TRUE, VALUE_FALSE -> parser.getBooleanValue();
      case VALUE_NUMBER_INT -> parser.getNumberValue();
      // As text for FLOAT and DOUBLE, because BigDecimal has no negative zero.
      case VALUE_NUMBER_FLOAT ->
          kind == ValueKind.FLOAT || kind == ValueKind.DOUBLE
              ? parser.getText()
              : parser.getDecimalValue();
      case VALUE_STRING ->
          kind == ValueKind.BYTES ? decodeBase64(parser.getText(), column) : parser.getText();
      default ->
          throw new IllegalArgumentException(
              "field '" + column.name() + "' must be a number or a string");
    };
  }

  private static byte[] decodeBase64(String text, Column column) {
    try {
      return Base64.getDecoder().decode(text);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "field '" + column.name() + "' is not valid base64: " + e.getMessage(), e);
    }
  }

  private static IllegalArgumentException createFieldException(
      String problem, List<Column> columns) {
    return new IllegalArgumentException(
        problem + "; expected the fields " + columns.stream().map(Column::name).toList());
  }
}
