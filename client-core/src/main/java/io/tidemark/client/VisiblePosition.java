package io.tidemark.client;

import io.tidemark.protocol.Token;

/**
 * The result of a wait: the MySQL server at {@code mysqlAddress} shows the position of {@code
 * token}. Immutable and thread-safe.
 */
public record VisiblePosition(Token token, String mysqlAddress) {}
