package io.tidemark.server.config;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;

/**
 * Overrides the components of a public record with the values of a YAML mapping. Thread-safe.
 *
 * <p>A key is the component's name in snake case. A component is an {@code int}, {@code long},
 * {@code double}, {@code boolean}, {@code String}, {@code Duration}, enum or another such record.
 * Integers whose name contains {@code Bytes} accept units. A record validates itself by throwing
 * {@link IllegalArgumentException} from its constructor.
 */
public final class SettingsBinder {
  private SettingsBinder() {}

  /**
   * Returns {@code defaults} overridden by {@code section}.
   *
   * @throws ConfigException for an unknown key or an invalid value
   */
  @SuppressWarnings("unchecked") // The result is constructed from the class of defaults.
  public static <T extends Record> T bind(ConfigValue section, T defaults) {
    RecordComponent[] components = defaults.getClass().getRecordComponents();
    section.checkKeys(Arrays.stream(components).map(SettingsBinder::getKey).toList());
    Class<?>[] types = new Class<?>[components.length];
    Object[] arguments = new Object[components.length];
    for (int index = 0; index < components.length; index++) {
      RecordComponent component = components[index];
      types[index] = component.getType();
      arguments[index] =
          bindComponent(section.get(getKey(component)), component, getValue(component, defaults));
    }
    try {
      return (T) defaults.getClass().getConstructor(types).newInstance(arguments);
    } catch (InvocationTargetException e) {
      throw describeRejection(section, components, e.getTargetException());
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(defaults.getClass() + " must be a public record", e);
    }
  }

  /**
   * Returns every value of {@code settings} by its dotted key, in declaration order. Durations are
   * converted to text.
   */
  public static Map<String, Object> flatten(Record settings) {
    Map<String, Object> values = new LinkedHashMap<>();
    for (RecordComponent component : settings.getClass().getRecordComponents()) {
      String key = getKey(component);
      Object value = getValue(component, settings);
      if (value instanceof Record nested) {
        flatten(nested).forEach((childKey, child) -> values.put(key + "." + childKey, child));
      } else {
        values.put(
            key, value instanceof Duration duration ? Quantities.formatDuration(duration) : value);
      }
    }
    return values;
  }

  /** Attributes a constructor's rejection to a key that its message names, else to the section. */
  private static ConfigException describeRejection(
      ConfigValue section, RecordComponent[] components, Throwable rejection) {
    String problem = String.valueOf(rejection.getMessage());
    ConfigValue location = section;
    for (RecordComponent component : components) {
      String key = getKey(component);
      problem = problem.replaceAll("\\b" + component.getName() + "\\b", key);
      if (section.get(key).isPresent() && (problem.contains(key) || section.asMap().size() == 1)) {
        location = section.get(key);
      }
    }
    return location.createError(problem);
  }

  private static Object bindComponent(
      ConfigValue value, RecordComponent component, Object defaultValue) {
    if (!value.isPresent()) {
      return defaultValue;
    }
    if (defaultValue instanceof Record nested) {
      return bind(value, nested);
    }
    return value.parse(text -> parseScalar(text, component));
  }

  private static Object parseScalar(String text, RecordComponent component) {
    Class<?> type = component.getType();
    if (type == long.class) {
      return parseInteger(text, component);
    } else if (type == int.class) {
      return Math.toIntExact(parseInteger(text, component));
    } else if (type == double.class) {
      return new BigDecimal(text).doubleValue();
    } else if (type == boolean.class) {
      return selectByName(text, new Boolean[] {true, false});
    } else if (type == Duration.class) {
      return Quantities.parseDuration(text);
    } else if (type.isEnum()) {
      return selectByName(text, type.getEnumConstants());
    } else if (type == String.class) {
      return text;
    }
    throw new IllegalStateException("unsupported type of setting " + component);
  }

  private static long parseInteger(String text, RecordComponent component) {
    return component.getName().contains("Bytes")
        ? Quantities.parseBytes(text)
        : Long.parseLong(text.replace("_", ""));
  }

  private static Object selectByName(String text, Object[] choices) {
    for (Object choice : choices) {
      if (choice.toString().equalsIgnoreCase(text)) {
        return choice;
      }
    }
    String names = Arrays.toString(choices).toLowerCase(Locale.ROOT);
    throw new IllegalArgumentException("expected one of " + names + ", found '" + text + "'");
  }

  private static String getKey(RecordComponent component) {
    return component.getName().replaceAll("([A-Z])", "_$1").toLowerCase(Locale.ROOT);
  }

  private static Object getValue(RecordComponent component, Record settings) {
    try {
      return component.getAccessor().invoke(settings);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(settings.getClass() + " must be a public record", e);
    }
  }
}
