package io.tidemark.server.change;

import java.util.List;

/**
 * The effect of one committed transaction on cacheable tables. Immutable and thread-safe.
 *
 * @param images in change order, so the last image of a key is its final state
 */
public record DecodedTransaction(long position, List<RowImage> images) {}
