package io.tidemark.mysql.binlog.row;

import io.tidemark.mysql.charset.CharacterSet;
import io.tidemark.protocol.row.Column;
import java.util.List;

/**
 * All that a table map says about one column. Immutable.
 *
 * @param characterSet the encoding of text values; BINARY for other types
 * @param labels the members of an ENUM or SET, in UTF-8
 * @param isKey whether the column is in the primary key, so that its text is a {@code KeyText}
 */
public record ColumnFormat(
    Column column,
    ColumnLayout layout,
    CharacterSet characterSet,
    List<byte[]> labels,
    boolean isKey) {}
