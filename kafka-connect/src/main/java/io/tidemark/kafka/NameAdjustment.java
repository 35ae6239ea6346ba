package io.tidemark.kafka;

import java.util.Arrays;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The values of {@code schema.name.adjustment.mode} and {@code field.name.adjustment.mode}. */
enum NameAdjustment {
  NONE,
  AVRO,
  AVRO_UNICODE;

  // The underscore starts an escape sequence, so it is escaped too.
  private static final Pattern ESCAPED_CHARACTER = Pattern.compile("^\\d|[^A-Za-z\\d]");

  String adjustName(String name) {
    return switch (this) {
      case NONE -> name;
      case AVRO -> name.replaceAll("\\W", "_").replaceFirst("^\\d", "_$0");
      case AVRO_UNICODE -> TopicNames.escapeCharacters(name, ESCAPED_CHARACTER);
    };
  }

  /** Adjusts each dot-separated component, because Avro validates those of a namespace too. */
  String adjustQualifiedName(String name) {
    return Arrays.stream(name.split("\\.", -1))
        .map(this::adjustName)
        .collect(Collectors.joining("."));
  }
}
