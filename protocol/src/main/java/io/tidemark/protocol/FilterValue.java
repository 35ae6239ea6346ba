package io.tidemark.protocol;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnLabels;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.ValueKind;
import java.math.BigDecimal;
import java.time.temporal.Temporal;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One value of a {@code where}. Bytes have a JSON form of their own, because a string would change
 * its meaning without an error when DDL converts a column between text and binary. Immutable.
 *
 * @param value null, a String, {@link Bytes}, or a BigDecimal without trailing zeros
 */
record FilterValue(@Nullable Object value) implements Comparable<FilterValue> {
  /** Up to this exponent a number is written without one. MySQL's decimals have 65 digits. */
  private static final int MAX_PLAIN_SCALE = 65;

  /** The value of a binary column. */
  record Bytes(String base64) {}

  /** Converts a Java value, or throws {@link IllegalArgumentException}. */
  static FilterValue of(@Nullable Object value) {
    if (value == null) {
      return new FilterValue(null);
    } else if (value instanceof CharSequence text) {
      return new FilterValue(text.toString());
    } else if (value instanceof byte[] bytes) {
      return new FilterValue(new Bytes(Base64.getEncoder().encodeToString(bytes)));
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

  /** Returns the encodings that rows have for this value, or throws IllegalArgumentException. */
  List<Key> encodeFor(Column column, ColumnLabels labels) {
    ValueKind kind = column.type().getValueKind();
    if (value != null && (kind == ValueKind.BYTES) != (value instanceof Bytes)) {
      throw createError(
          column,
          kind == ValueKind.BYTES
              ? "expected bytes, which in JSON are {\"base64\": \"...\"}, got " + this
              : "the column is not binary, got " + this);
    }
    Object converted = value;
    if (value instanceof BigDecimal) {
      if (kind == ValueKind.TEXT) {
        throw createError(column, "expected a string, got " + this);
      }
      converted = toString(); // The range of a DOUBLE exceeds that of a DECIMAL.
    } else if (value instanceof Bytes bytes) {
      converted = Base64.getDecoder().decode(bytes.base64());
    } else if (value instanceof String text) {
      labels.checkValue(column, text);
    }
    Key encoded = encodeValue(column, converted);
    if (column.type().isFloatingPoint()) {
      // MySQL stores the sign of a zero, and compares both zeros as equal.
      List<Key> zeros = List.of(encodeValue(column, "0"), encodeValue(column, "-0"));
      if (zeros.contains(encoded)) {
        return zeros;
      }
    }
    return List.of(encoded);
  }

  private static Key encodeValue(Column column, @Nullable Object value) {
    return Key.fromValues(List.of(column), Collections.singleton(value));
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
    if (value instanceof Bytes bytes) {
      return "{\"base64\":" + quoteText(bytes.base64()) + "}";
    }
    return value == null ? "null" : quoteText(value.toString());
  }

  static String quoteText(String text) {
    var json = new StringBuilder("\"");
    JsonStringEncoder.getInstance().quoteAsString(text, json);
    return json.append('"').toString();
  }
}
