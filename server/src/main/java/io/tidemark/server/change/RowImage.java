package io.tidemark.server.change;

import io.tidemark.mysql.catalog.CachePolicy;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableSchema;
import org.jspecify.annotations.Nullable;

/**
 * The state of one key after a change. Immutable and thread-safe.
 *
 * @param row null if the change deleted the row
 * @param cachePolicy the table's policy at the time of the change; NONE only removes the key
 */
public record RowImage(TableSchema schema, Key key, @Nullable Row row, CachePolicy cachePolicy) {}
