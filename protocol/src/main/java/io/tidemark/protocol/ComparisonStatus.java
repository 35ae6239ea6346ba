package io.tidemark.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a primary knows of the equality of its shard's copies. Immutable.
 *
 * @param comparedAt the ISO 8601 time since which every table has been compared on all copies, or
 *     null if this primary has not compared them all yet
 * @param undecidedTables the tables that differ and wait for {@code tidemark repair}
 */
public record ComparisonStatus(@Nullable String comparedAt, List<String> undecidedTables) {}
