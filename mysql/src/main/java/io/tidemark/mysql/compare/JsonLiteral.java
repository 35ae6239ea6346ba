package io.tidemark.mysql.compare;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.NumberOutput;
import io.tidemark.protocol.json.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Formats a JSON document as nested constructor calls. MySQL's JSON parser changes the last digits
 * of many doubles and the scale of decimals, and its SQL parser does not. JSON text also lacks the
 * types of dates, binary strings and numbers. Thread-safe.
 */
public final class JsonLiteral {
  private static final Pattern NON_INTEGER_NUMBER =
      Pattern.compile("(^|[\\[ ])-?([0-9]+[.e]|[0-9]{19})");

  private static final Pattern TYPED_STRING =
      Pattern.compile("[-0-9][-0-9:. ]{9,25}|base64:type[0-9]+:[\\p{Alnum}+/=\\n]*");

  /** The SQL types of binary values, by the field type that MySQL prints. */
  private static final Map<String, String> BLOB_TYPES =
      Map.of(
          "type249", "TINYBLOB", "type250", "MEDIUMBLOB", "type251", "LONGBLOB", "type252", "BLOB");

  /** Long member names can make a document's paths far larger than its text. */
  private static final int MAX_TOTAL_PATH_LENGTH = 8 << 20;

  private static final int MAX_TIME_HOURS = 31;

  private JsonLiteral() {}

  /** Returns the paths of the values whose type {@code utf8Text} does not show, in its order. */
  public static List<String> listAmbiguousPaths(byte[] utf8Text) throws IOException {
    List<String> paths = new ArrayList<>();
    try (JsonParser parser = Json.MAPPER.createParser(utf8Text)) {
      for (int length = 0; length < MAX_TOTAL_PATH_LENGTH && parser.nextToken() != null; ) {
        if (isAmbiguous(parser)) {
          String path = formatPath(parser.getParsingContext());
          paths.add(path);
          length += path.length();
        }
      }
    }
    return paths;
  }

  /** Returns whether MySQL may parse {@code text}, which it has printed, as another document. */
  static boolean mayChangeWhenParsed(String text) {
    return NON_INTEGER_NUMBER.matcher(text).find();
  }

  /**
   * Returns an expression whose document MySQL prints as {@code utf8Text}.
   *
   * @param types the {@code JSON_TYPE} of the first of {@link #listAmbiguousPaths}
   */
  public static String formatDocument(byte[] utf8Text, List<String> types) {
    Iterator<String> remainingTypes = types.iterator();
    StringBuilder sql = new StringBuilder();
    boolean needsComma = false;
    try (JsonParser parser = Json.MAPPER.createParser(utf8Text)) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        sql.append(needsComma && !token.isStructEnd() ? ", " : "")
            .append(
                remainingTypes.hasNext() && isAmbiguous(parser)
                    ? formatTypedValue(remainingTypes.next(), token, parser.getText())
                    : formatToken(token, parser.getText()));
        needsComma = !token.isStructStart();
      }
    } catch (IOException e) {
      throw new UncheckedIOException("MySQL printed a JSON document that cannot be parsed", e);
    }
    boolean isScalar = utf8Text[0] != '{' && utf8Text[0] != '[';
    // A cast would parse a string as JSON text.
    return isScalar ? "JSON_EXTRACT(JSON_ARRAY(" + sql + "), '$[0]')" : sql.toString();
  }

  private static boolean isAmbiguous(JsonParser parser) throws IOException {
    return parser.currentToken().isNumeric()
        || (parser.hasToken(JsonToken.VALUE_STRING)
            && TYPED_STRING.matcher(parser.getText()).matches());
  }

  private static String formatPath(JsonStreamContext context) throws IOException {
    if (context.inRoot()) {
      return "$";
    }
    return formatPath(context.getParent())
        + (context.inArray()
            ? "[" + context.getCurrentIndex() + "]"
            : "." + Json.MAPPER.writeValueAsString(context.getCurrentName()));
  }

  private static String formatTypedValue(String type, JsonToken token, String text) {
    return switch (type) {
      case "DATE" -> "DATE '" + text + "'";
      case "TIME" -> formatTime(text);
      case "DATETIME", "TIMESTAMP" -> "TIMESTAMP '" + text + "'";
      case "DOUBLE" -> text.contains("e") ? text : text + "e0";
      case "DECIMAL" -> text.contains(".") ? text : text + ".";
      case "UNSIGNED INTEGER" -> "CAST(" + text + " AS UNSIGNED)";
      case "BLOB", "BIT" -> formatBinaryValue(text);
      default -> formatToken(token, text);
    };
  }

  /**
   * MySQL changes a TIME of 32 hours or more when it converts it to JSON, so that stays a string.
   */
  private static String formatTime(String text) {
    int hours = Math.abs(Integer.parseInt(text.substring(0, text.indexOf(':'))));
    return (hours <= MAX_TIME_HOURS ? "TIME '" : "'") + text + "'";
  }

  /** Only a column has a field type other than VARBINARY, so JSON_TABLE declares one. */
  private static String formatBinaryValue(String text) {
    String[] parts = text.split(":", -1);
    byte[] value = Base64.getMimeDecoder().decode(parts[2]);
    String literal = "x'" + HexFormat.of().formatHex(value) + "'";
    if (parts[1].equals("type16")) {
      return "("
          + formatColumnQuery(
              "BIT(" + value.length * Byte.SIZE + ")", new BigInteger(1, value).toString())
          + ")";
    }
    String sqlType = BLOB_TYPES.get(parts[1]);
    if (sqlType != null) {
      return "(SELECT CAST(v AS JSON) FROM (%s UNION ALL SELECT %s) u)"
          .formatted(formatColumnQuery(sqlType, ""), literal);
    }
    return parts[1].equals("type15") ? literal : formatToken(JsonToken.VALUE_STRING, text);
  }

  private static String formatColumnQuery(String sqlType, String elements) {
    return "SELECT v FROM JSON_TABLE('[%s]', '$[*]' COLUMNS (v %s PATH '$')) t"
        .formatted(elements, sqlType);
  }

  private static String formatToken(JsonToken token, String text) {
    return switch (token) {
      case START_OBJECT -> "JSON_OBJECT(";
      case START_ARRAY -> "JSON_ARRAY(";
      case END_OBJECT, END_ARRAY -> ")";
      case FIELD_NAME, VALUE_STRING ->
          Operand.formatString("utf8mb4", text.getBytes(StandardCharsets.UTF_8));
      case VALUE_NUMBER_FLOAT -> text.contains("e") || !isPrintedDouble(text) ? text : text + "e0";
      default -> text;
    };
  }

  /** Returns whether MySQL prints a DOUBLE as {@code text}. Otherwise it was a DECIMAL. */
  private static boolean isPrintedDouble(String text) {
    double value = Double.parseDouble(text);
    boolean isPlain = value == 0 || (Math.abs(value) >= 1e-15 && Math.abs(value) < 1e15);
    return isPlain
        && (text.endsWith(".0") || !text.endsWith("0"))
        && new BigDecimal(NumberOutput.toString(value, true)).compareTo(new BigDecimal(text)) == 0;
  }
}
