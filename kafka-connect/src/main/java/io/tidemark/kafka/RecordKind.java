package io.tidemark.kafka;

import io.tidemark.protocol.row.TableName;

/**
 * Determines the topic and schema names of a table's records. Debezium's transformations process
 * only values whose schema name ends in {@code Envelope}, and pass the others unchanged.
 */
enum RecordKind {
  CHANGE("", "Envelope"),
  /** A truncate that must pass the outbox router, which throws on an envelope without a row. */
  UNROUTED_TRUNCATE("", "Truncate"),
  /** Sinks select topics by prefix, and those built for Debezium do not know cascades. */
  CASCADE("__tidemark-cascade.", "Cascade");

  private final String topicPrefix;
  private final String valueName;

  RecordKind(String topicPrefix, String valueName) {
    this.topicPrefix = topicPrefix;
    this.valueName = valueName;
  }

  String formatTopic(String connectorPrefix, TableName table) {
    return TopicNames.formatTopic(topicPrefix + connectorPrefix, table);
  }

  String formatNamespace(String connectorPrefix, TableName table) {
    return TopicNames.formatTopic(topicPrefix.replace('-', '_') + connectorPrefix, table);
  }

  String getValueName() {
    return valueName;
  }
}
