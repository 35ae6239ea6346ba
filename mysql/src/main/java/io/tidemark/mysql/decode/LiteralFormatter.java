package io.tidemark.mysql.decode;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.mysql.binlog.row.ByteCursor;
import io.tidemark.mysql.binlog.row.ColumnFormat;
import io.tidemark.mysql.binlog.row.ColumnLayout;
import io.tidemark.mysql.binlog.row.FieldType;
import io.tidemark.protocol.HeapLimit;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;

/**
 * Formats the stored values of row images as SQL that stores the same bytes in a column of the same
 * type. A decoded row would not: it has lost unmapped characters, ENUM numbers and the types inside
 * JSON. Not thread-safe.
 */
final class LiteralFormatter {
  private static final int MAX_INLINE_BYTES = 64 << 10;

  /** Bounds the heap for one document's replacements, which can be far longer than the document. */
  private static final int MAX_REPLACEMENT_CHARACTERS = 4 << 20;

  private static final Set<Integer> REPLACED_JSON_TYPES =
      Set.of(
          JsonValue.UINT16,
          JsonValue.UINT32,
          JsonValue.INT64,
          JsonValue.UINT64,
          JsonValue.DOUBLE,
          JsonValue.OPAQUE);

  private static final long PACKED_TIME_OF_ONE_DAY = 24L << 36;

  private final TextBuffer text = new TextBuffer();
  private final List<ByteCursor> largeValues = new ArrayList<>();

  /** Returns the user variable that the SQL expects to hold element {@code index}. */
  static String formatVariable(int index) {
    return "@value" + index;
  }

  /** Returns the mutable list of the values that were formatted as user variables. */
  List<ByteCursor> getLargeValues() {
    return largeValues;
  }

  String formatValue(ColumnFormat format, ByteCursor value) {
    int length = value.getRemaining();
    ColumnLayout layout = format.layout();
    return switch (format.column().type()) {
      case TINYINT, SMALLINT, MEDIUMINT, INT, BIGINT ->
          format.column().unsigned()
              ? Long.toUnsignedString(value.readLittleEndian(length))
              : Long.toString(value.readSignedLittleEndian(length));
      case ENUM, SET -> Long.toUnsignedString(value.readLittleEndian(length));
      case BIT -> Long.toUnsignedString(value.readBigEndian(length));
      case YEAR -> Integer.toString(ValueDecoder.readYear(value));
      case FLOAT -> formatDouble(Float.intBitsToFloat((int) value.readLittleEndian(length)));
      case DOUBLE -> formatDouble(Double.longBitsToDouble(value.readLittleEndian(length)));
      case CHAR, VARCHAR, TEXT, BINARY, VARBINARY, BLOB, GEOMETRY -> formatBytes(value);
      case JSON -> formatDocument(JsonValue.parseDocument(value));
      case DECIMAL, DATE, TIME, DATETIME -> "'" + formatText(layout, value) + "'";
      case TIMESTAMP -> {
        String time = formatText(layout, value);
        yield time.startsWith("0000") ? "0" : "'" + time + "+00:00'";
      }
    };
  }

  /**
   * Formats a JSON document as its text, with a replacement for each scalar that MySQL would parse
   * as another type or value. Those beyond {@link #MAX_REPLACEMENT_CHARACTERS} stay as parsed.
   */
  String formatDocument(JsonValue document) {
    if (!document.isContainer()) {
      return "CAST(" + formatScalar(document) + " AS JSON)";
    }
    String parsedDocument = formatJsonText(document);
    StringBuilder replacements = new StringBuilder();
    appendReplacements(document, "$", replacements);
    return replacements.isEmpty()
        ? parsedDocument
        : "JSON_REPLACE(" + parsedDocument + replacements + ")";
  }

  /** Scalars come first, so that a large nested array does not displace the members beside it. */
  private void appendReplacements(JsonValue container, String path, StringBuilder sql) {
    int memberCount = container.getMemberCount();
    for (int index = 0; index < memberCount && sql.length() < MAX_REPLACEMENT_CHARACTERS; index++) {
      JsonValue value = container.getMember(index).value();
      if (REPLACED_JSON_TYPES.contains(value.getType())) {
        byte[] utf8 = formatMemberPath(container, path, index).getBytes(UTF_8);
        sql.append(",_utf8mb4 x'")
            .append(HexFormat.of().formatHex(utf8))
            .append("',")
            .append(formatScalar(value));
      }
    }
    for (int index = 0; index < memberCount && sql.length() < MAX_REPLACEMENT_CHARACTERS; index++) {
      JsonValue value = container.getMember(index).value();
      if (value.isContainer()) {
        appendReplacements(value, formatMemberPath(container, path, index), sql);
      }
    }
  }

  private String formatMemberPath(JsonValue container, String containerPath, int index) {
    if (container.isArray()) {
      return containerPath + "[" + index + "]";
    }
    byte[] key = container.getMember(index).key();
    JsonFormatter.appendQuoted(new ByteCursor(key, 0, key.length), text);
    return containerPath + "." + takeText();
  }

  private String formatScalar(JsonValue value) {
    ByteCursor data = value.openData();
    return switch (value.getType()) {
      case JsonValue.INT64 -> formatCast(value, "SIGNED");
      case JsonValue.UINT16, JsonValue.UINT32, JsonValue.UINT64 -> formatCast(value, "UNSIGNED");
      case JsonValue.DOUBLE ->
          formatDouble(Double.longBitsToDouble(data.readLittleEndian(Long.BYTES)));
      case JsonValue.OPAQUE ->
          formatOpaque(value, data.readByte(), JsonFormatter.readVariableLength(data));
      default -> formatJsonText(value);
    };
  }

  private String formatOpaque(JsonValue value, int fieldType, ByteCursor data) {
    return switch (fieldType) {
      case FieldType.NEWDECIMAL ->
          formatCast(value, "DECIMAL(65, " + Math.min(30, data.sliceFrom(1).readByte()) + ")");
      case FieldType.DATE -> formatCast(value, "DATE");
      // MySQL changes a longer TIME each time that it converts one to JSON.
      case FieldType.TIME ->
          Math.abs(data.readLittleEndian(Long.BYTES)) < PACKED_TIME_OF_ONE_DAY
              ? formatCast(value, "TIME(6)")
              : formatJsonText(value);
      case FieldType.DATETIME, FieldType.TIMESTAMP -> formatCast(value, "DATETIME(6)");
      case FieldType.VARCHAR -> formatBytes(data);
      default -> formatJsonText(value);
    };
  }

  private String formatCast(JsonValue scalar, String type) {
    JsonFormatter.formatDocument(scalar, text);
    return "CAST(" + takeText().replace('"', '\'') + " AS " + type + ")";
  }

  private String formatJsonText(JsonValue value) {
    Runnable formatter = () -> JsonFormatter.formatDocument(value, text);
    long length = text.measureLength(formatter);
    HeapLimit.ROW.checkAllocation(length, 1);
    byte[] utf8 = new byte[(int) length];
    text.formatInto(ByteBuffer.wrap(utf8), formatter);
    return "CAST(" + formatUtf8(new ByteCursor(utf8, 0, utf8.length)) + " AS JSON)";
  }

  private String formatUtf8(ByteCursor utf8) {
    return "CONVERT(" + formatBytes(utf8) + " USING utf8mb4)";
  }

  private String formatBytes(ByteCursor value) {
    if (value.getRemaining() > MAX_INLINE_BYTES) {
      largeValues.add(value);
      return formatVariable(largeValues.size() - 1);
    }
    int offset = value.getPosition();
    return "x'"
        + HexFormat.of().formatHex(value.getArray(), offset, offset + value.getRemaining())
        + "'";
  }

  private String formatText(ColumnLayout layout, ByteCursor value) {
    ValueDecoder.formatDigits(layout, value, text);
    return takeText();
  }

  private String takeText() {
    String result = new String(text.getArray(), 0, text.getLength(), UTF_8);
    text.clear();
    return result;
  }

  private static String formatDouble(double value) {
    String digits = Double.toString(value);
    return digits.contains("E") ? digits : digits + "E0";
  }
}
