package io.tidemark.mysql.query;

import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive rows in primary key order. Immutable.
 *
 * @param byteCount the total length of {@code rows}
 * @param nextCursor resumes the scan after {@code rows}; null at the end of the table. It is
 *     opaque, and differs from the last row's key if the key has a collation.
 */
public record ScanChunk(List<Row> rows, long byteCount, @Nullable Key nextCursor) {}
