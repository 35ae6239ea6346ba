package io.tidemark.protocol;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.ValueKind;
import java.math.BigDecimal;
import java.time.temporal.Temporal;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One value of a {@code where}, as JSON has it. Its column's type decides what it means. Immutable.
 *
 * @param value null, a String, or a BigDecimal without trailing zeros
 */
record FilterValue(@Nullable Object value) implements Comparable<FilterValue> {
  /** Up to this exponent a number is written without one. MySQL's decimals have 65 digits. */
  private static final int MAX_PLAIN_SCALE = 65;

  /** Converts a Java value, or throws {@link IllegalArgumentException}. */
  static FilterValue of(@Nullable Object value) {
    if (value == null) {
      return new FilterValue(null);
    } else if (value instanceof CharSequence text) {
      return new FilterValue(text.toString());
    } else if (value instanceof byte[] bytes) {
      return new FilterValue(Base64.getEncoder().encodeToString(bytes));
    } else if (value instanceof Boolean flag) {
      return new FilterValue(flag ? BigDecimal.ONE : BigDecimal.ZERO);
    } else if (value instanceof Temporal) {
      return new FilterValue(Key.of(value).openReader().readString());
    } else if (value instanceof Number) {
      try {
        return new FilterValue(new BigDecimal(value.toString()).stripTrailingZeros());
      } catch (NumberFormatException | ArithmeticException e) {
        throw new IllegalArgumentException("expected a finite number, got " + value, e);
      }
    }
    throw new IllegalArgumentException("unsupported value type " + value.getClass().getName());
  }

  /** Returns the bytes that a row has for this value, or throws IllegalArgumentException. */
  Key encodeFor(Column column) {
    ValueKind kind = column.type().getValueKind();
    Object converted = value;
    if (value instanceof BigDecimal) {
      if (kind == ValueKind.TEXT || kind == ValueKind.BYTES) {
        throw createError(column, "expected a string, got " + this);
      }
      converted = toString(); // The range of a DOUBLE exceeds that of a DECIMAL.
    } else if (value instanceof String text && kind == ValueKind.BYTES) {
      try {
        converted = Base64.getDecoder().decode(text);
      } catch (IllegalArgumentException e) {
        throw createError(column, "expected base64: " + e.getMessage());
      }
    }
    return Key.fromValues(List.of(column), Collections.singleton(converted));
  }

  private static IllegalArgumentException createError(Column column, String problem) {
    return new IllegalArgumentException(
        "invalid value for %s column '%s': %s".formatted(column.type(), column.name(), problem));
  }

  @Override
  public int compareTo(FilterValue other) {
    return toString().compareTo(other.toString());
  }

  /** Returns the JSON text. */
  @Override
  public String toString() {
    if (value instanceof BigDecimal number) {
      return Math.abs((long) number.scale()) <= MAX_PLAIN_SCALE
          ? number.toPlainString()
          : number.toString();
    }
    return value == null ? "null" : quoteText(value.toString());
  }

  static String quoteText(String text) {
    var json = new StringBuilder("\"");
    JsonStringEncoder.getInstance().quoteAsString(text, json);
    return json.append('"').toString();
  }
}
