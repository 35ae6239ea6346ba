package io.tidemark.mysql.protocol;

/**
 * A byte offset in one server's binlog. Immutable.
 *
 * @param fileName the binlog file's name without a directory
 * @param offsetBytes the offset from the start of the file
 */
public record BinlogOffset(String fileName, long offsetBytes) {}
