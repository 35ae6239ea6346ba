package io.tidemark.server.config;

import io.tidemark.server.limit.DescriptorLimit;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Creates a public record from a YAML mapping. Each component is a {@link Setting}, or a section:
 * another such record. Thread-safe.
 */
public final class SettingsBinder {
  private SettingsBinder() {}

  /** Returns the defaults of {@code type} on this machine. */
  public static <T> T createDefaults(Class<T> type) {
    return bind(ConfigValue.ABSENT, type);
  }

  /** Returns the defaults of {@code type} with {@code overrides}, as a file would have them. */
  public static <T> T bind(Map<String, ?> overrides, Class<T> type) {
    return bind(ConfigValue.of(overrides), type);
  }

  /**
   * Returns the defaults of {@code type}, overridden by {@code section}.
   *
   * @throws ConfigException for an unknown key or an invalid value
   */
  public static <T> T bind(ConfigValue section, Class<T> type) {
    RecordComponent[] components = type.getRecordComponents();
    section.checkKeys(Arrays.stream(components).map(SettingsBinder::getKey).toList());
    Map<String, BigDecimal> variables = new HashMap<>();
    variables.put("heap", BigDecimal.valueOf(Runtime.getRuntime().maxMemory()));
    variables.put("files", BigDecimal.valueOf(DescriptorLimit.PROCESS_LIMIT));
    variables.put("cores", BigDecimal.valueOf(Runtime.getRuntime().availableProcessors()));
    Class<?>[] types = new Class<?>[components.length];
    Object[] arguments = new Object[components.length];
    for (int index = 0; index < components.length; index++) {
      RecordComponent component = components[index];
      ConfigValue value = section.get(getKey(component));
      types[index] = component.getType();
      arguments[index] =
          types[index].isRecord()
              ? bind(value, types[index])
              : types[index] == String.class
                  ? bindText(value)
                  : bindSetting(value, component, variables);
    }
    try {
      return type.getConstructor(types).newInstance(arguments);
    } catch (InvocationTargetException e) {
      throw section.createError(String.valueOf(e.getTargetException().getMessage()));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(type + " must be a public record", e);
    }
  }

  /**
   * Returns every value of {@code settings} by its dotted key, in declaration order. Durations and
   * lists are converted to text.
   */
  public static Map<String, Object> flatten(Record settings) {
    Map<String, Object> values = new LinkedHashMap<>();
    for (RecordComponent component : settings.getClass().getRecordComponents()) {
      String key = getKey(component);
      Object value = getValue(component, settings);
      if (value instanceof Record nested) {
        flatten(nested).forEach((childKey, child) -> values.put(key + "." + childKey, child));
      } else {
        values.put(key, toPlainValue(value));
      }
    }
    return values;
  }

  /** Returns the Markdown table of the settings of {@code type}. */
  public static String formatReference(Class<?> type) {
    return "| Setting | Default | Valid values | Meaning |\n| --- | --- | --- | --- |\n"
        + formatRows("", type);
  }

  private static String formatRows(String keyPrefix, Class<?> type) {
    StringBuilder rows = new StringBuilder();
    for (RecordComponent component : type.getRecordComponents()) {
      String key = keyPrefix + getKey(component);
      if (component.getType().isRecord()) {
        rows.append(formatRows(key + ".", component.getType()));
      } else if (component.getType() == String.class) {
        rows.append(
            "| `%s` | none | text | %s |\n"
                .formatted(key, component.getAnnotation(Setting.class).description()));
      } else {
        SettingDefinition definition = new SettingDefinition(component);
        rows.append(
            "| `%s` | %s | %s | %s |\n"
                .formatted(
                    key,
                    definition.describeDefault(),
                    definition.describeValidValues(),
                    definition.declaration().description()));
      }
    }
    return rows.toString();
  }

  private static Object bindSetting(
      ConfigValue value, RecordComponent component, Map<String, BigDecimal> variables) {
    if (component.getType() == List.class) {
      return value.asNames();
    }
    SettingDefinition definition = new SettingDefinition(component);
    BigDecimal number =
        value.isPresent()
            ? value.parse(definition::parseValue)
            : definition.computeDefault(variables);
    Object argument = definition.toArgument(number);
    if (!definition.isValid(number, variables)) {
      throw value.createError(
          "must be %s, but is %s"
              .formatted(definition.describeValidValues(), toPlainValue(argument)));
    }
    variables.put(getKey(component), number);
    return argument;
  }

  private static Object toPlainValue(Object value) {
    if (value instanceof List<?> names) {
      return names.stream().map(String::valueOf).collect(Collectors.joining(","));
    }
    return value instanceof Duration duration ? Quantities.formatDuration(duration) : value;
  }

  private static String bindText(ConfigValue value) {
    return value.isPresent() ? value.asString() : "";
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
