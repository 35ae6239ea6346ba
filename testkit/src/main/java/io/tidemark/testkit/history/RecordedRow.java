package io.tidemark.testkit.history;

import java.nio.charset.StandardCharsets;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32;

/**
 * One version of a row. Immutable.
 *
 * @param writeId the write that produced this version; 0 for a row loaded before the run
 * @param checksum MySQL's {@code CRC32(CONCAT_WS('|', ...))} over all columns, so that the binary
 *     protocol, HTTP and SQL give comparable values
 */
public record RecordedRow(long writeId, long checksum) {
  /** Returns the image of a row whose columns have the non-null {@code values}. */
  public static RecordedRow of(long writeId, Stream<?> values) {
    CRC32 checksum = new CRC32();
    checksum.update(
        values
            .map(String::valueOf)
            .collect(Collectors.joining("|"))
            .getBytes(StandardCharsets.UTF_8));
    return new RecordedRow(writeId, checksum.getValue());
  }
}
