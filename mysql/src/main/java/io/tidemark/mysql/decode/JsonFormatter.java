package io.tidemark.mysql.decode;

import com.fasterxml.jackson.core.io.NumberOutput;
import io.tidemark.mysql.binlog.row.ByteCursor;
import io.tidemark.mysql.binlog.row.ColumnLayout;
import io.tidemark.mysql.binlog.row.FieldType;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;

/** Prints a binary JSON value as exactly the text that SELECT returns for it. */
final class JsonFormatter {
  /** Stops the recursion on cyclic offsets. MySQL's own limit is 100. */
  private static final int MAX_DEPTH = 128;

  private static final int MAX_PLAIN_EXPONENT = 15;
  private static final List<String> LITERALS = List.of("null", "true", "false");
  private static final String SHORT_ESCAPE_CHARACTERS = "\"\\\b\f\n\r\t";
  private static final String SHORT_ESCAPE_LETTERS = "\"\\bfnrt";
  private static final Base64.Encoder BASE64 = Base64.getMimeEncoder(76, new byte[] {'\n'});

  private JsonFormatter() {}

  static void formatDocument(JsonValue document, TextBuffer text) {
    formatValue(document, 0, text);
  }

  private static void formatValue(JsonValue value, int depth, TextBuffer text) {
    if (value.isContainer()) {
      formatContainer(value, depth + 1, text);
    } else if (value.getType() == JsonValue.STRING) {
      appendQuoted(readVariableLength(value.openData()), text);
    } else if (value.getType() == JsonValue.OPAQUE) {
      ByteCursor data = value.openData();
      formatOpaque(data.readByte(), readVariableLength(data), text);
    } else {
      text.appendString(formatScalar(value.getType(), value.openData()));
    }
  }

  private static void formatContainer(JsonValue container, int depth, TextBuffer text) {
    if (depth > MAX_DEPTH) {
      throw new IllegalArgumentException("JSON nesting depth exceeds " + MAX_DEPTH);
    }
    text.appendByte(container.isObject() ? '{' : '[');
    int memberCount = container.getMemberCount();
    for (int index = 0; index < memberCount; index++) {
      JsonValue.Member member = container.getMember(index);
      if (index > 0) {
        appendSeparator(',', text);
      }
      if (container.isObject()) {
        appendQuoted(new ByteCursor(member.key(), 0, member.key().length), text);
        appendSeparator(':', text);
      }
      formatValue(member.value(), depth, text);
    }
    text.appendByte(container.isObject() ? '}' : ']');
  }

  private static String formatScalar(int type, ByteCursor data) {
    return switch (type) {
      case JsonValue.LITERAL -> {
        int literal = data.readByte();
        if (literal >= LITERALS.size()) {
          throw new IllegalArgumentException("unknown JSON literal " + literal);
        }
        yield LITERALS.get(literal);
      }
      case JsonValue.INT16 -> Long.toString(data.readSignedLittleEndian(Short.BYTES));
      case JsonValue.INT32 -> Long.toString(data.readSignedLittleEndian(Integer.BYTES));
      case JsonValue.INT64 -> Long.toString(data.readSignedLittleEndian(Long.BYTES));
      case JsonValue.UINT16 -> Long.toString(data.readLittleEndian(Short.BYTES));
      case JsonValue.UINT32 -> Long.toString(data.readLittleEndian(Integer.BYTES));
      case JsonValue.UINT64 -> Long.toUnsignedString(data.readLittleEndian(Long.BYTES));
      case JsonValue.DOUBLE ->
          formatDouble(Double.longBitsToDouble(data.readLittleEndian(Long.BYTES)));
      default -> throw new IllegalArgumentException("unknown JSON value type " + type);
    };
  }

  /** An opaque value holds an SQL value that JSON has no type for. */
  private static void formatOpaque(int fieldType, ByteCursor data, TextBuffer text) {
    if (fieldType == FieldType.NEWDECIMAL) {
      int precision = data.readByte();
      int scale = data.readByte();
      DecimalFormatter.formatDecimal(data, precision, scale, text);
      return;
    }
    text.appendByte('"');
    switch (fieldType) {
      case FieldType.DATE ->
          TemporalFormatter.formatPackedDate(data.readLittleEndian(Long.BYTES), text);
      case FieldType.TIME ->
          TemporalFormatter.formatPackedTime(
              data.readLittleEndian(Long.BYTES), ColumnLayout.MAX_TEMPORAL_SCALE, text);
      case FieldType.DATETIME, FieldType.TIMESTAMP ->
          TemporalFormatter.formatPackedDateTime(
              data.readLittleEndian(Long.BYTES), ColumnLayout.MAX_TEMPORAL_SCALE, text);
      case FieldType.VAR_STRING -> appendEscaped(data, text);
      default -> {
        byte[] base64 = BASE64.encode(data.toByteArray());
        text.appendString("base64:type" + fieldType + ":");
        appendEscaped(new ByteCursor(base64, 0, base64.length), text);
      }
    }
    text.appendByte('"');
  }

  private static String formatDouble(double value) {
    if (value == 0) {
      return Double.toString(value);
    }
    BigDecimal decimal = toShortestDecimal(value);
    int exponent = decimal.precision() - decimal.scale() - 1;
    boolean hasFraction = decimal.scale() > 0;
    if (exponent < -MAX_PLAIN_EXPONENT || (exponent >= MAX_PLAIN_EXPONENT && !hasFraction)) {
      return decimal.scaleByPowerOfTen(-exponent).toPlainString() + 'e' + exponent;
    }
    return decimal.toPlainString() + (hasFraction ? "" : ".0");
  }

  private static BigDecimal toShortestDecimal(double value) {
    BigDecimal decimal = new BigDecimal(NumberOutput.toString(value, true)).stripTrailingZeros();
    if (Math.abs(value) < Double.MIN_NORMAL) {
      // Java's format has at least two digits: 4.9E-324 where MySQL prints 5e-324.
      BigDecimal singleDigit = new BigDecimal(value).round(new MathContext(1));
      if (singleDigit.doubleValue() == value) {
        return singleDigit;
      }
    }
    return decimal;
  }

  /** Reads a length of up to five 7-bit groups, and returns that many bytes. */
  static ByteCursor readVariableLength(ByteCursor data) {
    long length = 0;
    for (int shift = 0; shift < Integer.SIZE; shift += 7) {
      int group = data.readByte();
      length |= (group & 0x7FL) << shift;
      if (group < 0x80) {
        return data.readSlice(length);
      }
    }
    throw new IllegalArgumentException("JSON length field is longer than 5 bytes");
  }

  private static void appendSeparator(char separator, TextBuffer text) {
    text.appendByte(separator);
    text.appendByte(' ');
  }

  static void appendQuoted(ByteCursor utf8, TextBuffer text) {
    text.appendByte('"');
    appendEscaped(utf8, text);
    text.appendByte('"');
  }

  /** Escapes as MySQL does: lower-case hexadecimal, and bytes above 0x1F copied unvalidated. */
  private static void appendEscaped(ByteCursor utf8, TextBuffer text) {
    byte[] array = utf8.getArray();
    int runOffset = utf8.getPosition();
    int limit = runOffset + utf8.getRemaining();
    for (int index = runOffset; index < limit; index++) {
      byte character = array[index];
      if ((character & 0xFF) >= ' ' && character != '"' && character != '\\') {
        continue;
      }
      text.appendBytes(array, runOffset, index - runOffset);
      runOffset = index + 1;
      text.appendByte('\\');
      int escapeIndex = SHORT_ESCAPE_CHARACTERS.indexOf(character);
      if (escapeIndex >= 0) {
        text.appendByte(SHORT_ESCAPE_LETTERS.charAt(escapeIndex));
      } else {
        text.appendString("u00" + HexFormat.of().toHexDigits(character));
      }
    }
    text.appendBytes(array, runOffset, limit - runOffset);
  }
}
