package io.tidemark.mysql.compare;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.NumberOutput;
import io.tidemark.protocol.json.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;

/**
 * Formats a JSON document as nested constructor calls. MySQL's JSON parser changes the last digits
 * of many doubles and the scale of decimals, and its SQL parser does not. Thread-safe.
 */
final class JsonLiteral {
  private static final Pattern NON_INTEGER_NUMBER =
      Pattern.compile("(^|[\\[ ])-?([0-9]+[.e]|[0-9]{19})");

  private JsonLiteral() {}

  /** Returns whether MySQL may parse {@code text}, which it has printed, as another document. */
  static boolean mayChangeWhenParsed(String text) {
    return NON_INTEGER_NUMBER.matcher(text).find();
  }

  /** Returns an expression whose document MySQL prints as {@code utf8Text}. */
  static String formatDocument(byte[] utf8Text) {
    StringBuilder sql = new StringBuilder();
    boolean needsComma = false;
    try (JsonParser parser = Json.MAPPER.createParser(utf8Text)) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        sql.append(needsComma && !token.isStructEnd() ? ", " : "")
            .append(formatToken(token, parser.getText()));
        needsComma = !token.isStructStart();
      }
    } catch (IOException e) {
      throw new UncheckedIOException("MySQL printed a JSON document that cannot be parsed", e);
    }
    boolean isScalar = utf8Text[0] != '{' && utf8Text[0] != '[';
    return isScalar ? "CAST(" + sql + " AS JSON)" : sql.toString();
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
