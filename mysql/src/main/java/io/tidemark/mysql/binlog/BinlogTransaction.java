package io.tidemark.mysql.binlog;

/**
 * A complete transaction in memory. Thread-safe as long as nobody modifies {@code bytes}.
 *
 * @param info the transaction's metadata
 * @param bytes its events as MySQL wrote them, from the GTID event to the commit event
 */
public record BinlogTransaction(TransactionMetadata info, byte[] bytes) {}
