package io.tidemark.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.protocol.row.TableName;
import java.util.UUID;
import java.util.regex.Pattern;

/** Builds valid topic names that differ for different tables. */
final class TopicNames {
  static final int MAX_LENGTH = 249;
  static final String HEARTBEAT_PREFIX = "__debezium-heartbeat.";

  private static final Pattern INVALID_CHARACTER = Pattern.compile("[^\\w-]");

  private TopicNames() {}

  /** Returns the topic of {@code table}. A name above Kafka's limit is cut and ends in its hash. */
  static String formatTopic(String prefix, TableName table) {
    String topic =
        String.join(
            ".",
            prefix,
            escapeCharacters(table.database(), INVALID_CHARACTER),
            escapeCharacters(table.table(), INVALID_CHARACTER));
    if (topic.length() <= MAX_LENGTH) {
      return topic;
    }
    String suffix = "_" + UUID.nameUUIDFromBytes(topic.getBytes(UTF_8)).toString().replace("-", "");
    return topic.substring(0, MAX_LENGTH - suffix.length()) + suffix;
  }

  /** Replaces each character of {@code name} that {@code pattern} matches with {@code _uXXXX}. */
  static String escapeCharacters(String name, Pattern pattern) {
    return pattern
        .matcher(name)
        .replaceAll(match -> "_u%04x".formatted(match.group().codePointAt(0)));
  }
}
