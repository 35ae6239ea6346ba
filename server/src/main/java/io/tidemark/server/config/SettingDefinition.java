package io.tidemark.server.config;

import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Interprets one {@link Setting}. Values are decimal numbers, with durations in nanoseconds.
 * Immutable.
 */
record SettingDefinition(RecordComponent component, Setting declaration) {
  private static final Pattern VARIABLE_TERM = Pattern.compile("([a-z_]+)(?: ([*/]) (\\S+))?");

  SettingDefinition(RecordComponent component) {
    this(component, component.getAnnotation(Setting.class));
  }

  BigDecimal parseValue(String text) {
    Class<?> type = component.getType();
    if (type == Duration.class) {
      return BigDecimal.valueOf(Quantities.parseDuration(text).toNanos());
    } else if (type == double.class) {
      return new BigDecimal(text);
    }
    long value =
        component.getName().contains("Bytes")
            ? Quantities.parseBytes(text)
            : Long.parseLong(text.replace("_", ""));
    return BigDecimal.valueOf(type == int.class ? Math.toIntExact(value) : value);
  }

  BigDecimal computeDefault(Map<String, BigDecimal> variables) {
    BigDecimal value =
        Arrays.stream(declaration.defaultValue())
            .map(term -> evaluateTerm(term, variables))
            .reduce(BigDecimal::min)
            .orElseThrow();
    if (!declaration.defaultMax().isEmpty()) {
      value = value.min(evaluateTerm(declaration.defaultMax(), variables));
    }
    if (!declaration.defaultMin().isEmpty()) {
      value = value.max(evaluateTerm(declaration.defaultMin(), variables));
    }
    return value;
  }

  boolean isValid(BigDecimal value, Map<String, BigDecimal> variables) {
    String min = declaration.min();
    String max = declaration.max();
    return (min.isEmpty() ? value.signum() > 0 : value.compareTo(evaluateTerm(min, variables)) >= 0)
        && (max.isEmpty() || value.compareTo(evaluateTerm(max, variables)) <= 0);
  }

  /** Converts {@code value} to the component's type. */
  Object toArgument(BigDecimal value) {
    Class<?> type = component.getType();
    if (type == Duration.class) {
      return Duration.ofNanos(value.longValue());
    } else if (type == double.class) {
      return value.doubleValue();
    } else if (type == int.class) {
      return value.intValue();
    }
    return value.longValue();
  }

  String describeDefault() {
    if (component.getType() == List.class) {
      return "none";
    }
    String[] terms = declaration.defaultValue();
    String range = describeRange(declaration.defaultMin(), declaration.defaultMax());
    return (terms.length == 1 ? terms[0] : "min(" + String.join(", ", terms) + ")")
        + (range.isEmpty() ? "" : ", " + range);
  }

  String describeValidValues() {
    if (component.getType() == List.class) {
      return "a list of names";
    }
    String range = describeRange(declaration.min(), declaration.max());
    if (!declaration.min().isEmpty()) {
      return range;
    }
    return range.isEmpty() ? "positive" : "positive and " + range;
  }

  private static String describeRange(String min, String max) {
    if (min.isEmpty()) {
      return max.isEmpty() ? "" : "at most " + max;
    }
    return max.isEmpty() ? "at least " + min : "from " + min + " to " + max;
  }

  private BigDecimal evaluateTerm(String term, Map<String, BigDecimal> variables) {
    Matcher matcher = VARIABLE_TERM.matcher(term);
    if (!matcher.matches()) {
      return parseValue(term);
    }
    BigDecimal value = variables.get(matcher.group(1));
    if (value == null) {
      throw new IllegalStateException("unknown variable in term '" + term + "' of " + component);
    }
    if (matcher.group(2) == null) {
      return value;
    }
    BigDecimal operand = BigDecimal.valueOf(Quantities.parseBytes(matcher.group(3)));
    return matcher.group(2).equals("*")
        ? value.multiply(operand)
        : value.divide(operand, MathContext.DECIMAL128);
  }
}
