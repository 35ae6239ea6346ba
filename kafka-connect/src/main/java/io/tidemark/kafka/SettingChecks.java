package io.tidemark.kafka;

import static io.tidemark.kafka.TidemarkSourceConfig.INCLUDE_TRUNCATES;
import static io.tidemark.kafka.TidemarkSourceConfig.SKIPPED_OPERATIONS;
import static io.tidemark.kafka.TidemarkSourceConfig.TEMPORAL_AS_STRING;
import static io.tidemark.kafka.TidemarkSourceConfig.TIME_PRECISION_MODE;

import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the settings that would have no effect: unknown ones, and those that another overrides. */
final class SettingChecks {
  /** The settings that the worker applies, which it also passes to the connector. */
  private static final Pattern WORKER_SETTING =
      Pattern.compile(
          "name|connector\\.(class|plugin\\.version)|task\\.class|tasks\\.max(\\.enforce)?"
              + "|((key|value|header)\\.converter|transforms|predicates|config\\.providers)(\\..+)?"
              + "|((producer|consumer|admin)\\.override|topic\\.creation|confluent)\\..+"
              + "|errors\\.(tolerance|retry\\.(timeout|delay\\.max\\.ms)|log\\.(enable|include\\.messages))"
              + "|config\\.action\\.reload|exactly\\.once\\.support|offsets\\.storage\\.topic"
              + "|transaction\\.boundary(\\.interval\\.ms)?");

  private SettingChecks() {}

  /** Returns error messages by setting name. They omit unknown values, which can be passwords. */
  static Map<String, String> findErrors(Map<String, String> properties) {
    Map<String, String> errors = new TreeMap<>();
    for (String name : properties.keySet()) {
      if (!TidemarkSourceConfig.DEFINITION.names().contains(name)
          && !name.equals(TidemarkSourceConfig.TASK_SHARDS)
          && !WORKER_SETTING.matcher(name).matches()) {
        errors.put(name, "The setting %s is not supported; %s".formatted(name, getAdvice(name)));
      }
    }
    if (hasValue(properties, TEMPORAL_AS_STRING, "true")
        && properties.get(TIME_PRECISION_MODE) != null) {
      errors.put(TIME_PRECISION_MODE, formatConflict(TIME_PRECISION_MODE, TEMPORAL_AS_STRING));
    }
    if ((hasValue(properties, SKIPPED_OPERATIONS, "t")
            && hasValue(properties, INCLUDE_TRUNCATES, "true"))
        || (hasValue(properties, SKIPPED_OPERATIONS, "none")
            && hasValue(properties, INCLUDE_TRUNCATES, "false"))) {
      errors.put(SKIPPED_OPERATIONS, formatConflict(SKIPPED_OPERATIONS, INCLUDE_TRUNCATES));
    }
    if (Stream.of(TidemarkSourceConfig.TABLES, TidemarkSourceConfig.SELECT)
        .allMatch(name -> properties.get(name) != null && !properties.get(name).isBlank())) {
      errors.put(
          TidemarkSourceConfig.SELECT,
          formatConflict(TidemarkSourceConfig.SELECT, TidemarkSourceConfig.TABLES));
    }
    return errors;
  }

  private static boolean hasValue(Map<String, String> properties, String name, String expected) {
    String value = properties.get(name);
    return value != null && value.trim().equalsIgnoreCase(expected);
  }

  private static String formatConflict(String name, String otherName) {
    return "The setting %s contradicts %s; remove one of them".formatted(name, otherName);
  }

  private static String getAdvice(String name) {
    if (name.matches("(database|table)\\.(include|exclude)\\.list")) {
      return "select tables with '" + TidemarkSourceConfig.TABLES + "'";
    }
    if (name.matches("column\\.(include|exclude)\\.list")) {
      return "select columns with '" + TidemarkSourceConfig.SELECT + "'";
    }
    if (name.startsWith("column.") || name.equals("message.key.columns")) {
      return "change records with a transformation";
    }
    return name.startsWith("database.")
        ? "the connection is configured by " + TidemarkSourceConfig.CLIENT_CONFIG
        : "remove it or correct its name";
  }
}
