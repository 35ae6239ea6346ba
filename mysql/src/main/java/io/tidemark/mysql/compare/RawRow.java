package io.tidemark.mysql.compare;

import io.tidemark.protocol.row.RowWriter;
import io.tidemark.protocol.row.ValueKind;
import io.tidemark.protocol.row.ValueReader;
import java.nio.charset.StandardCharsets;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One row of a query's result, with each value as the bytes that MySQL sent. Immutable. */
public final class RawRow {
  /** The limit of one encoded result. */
  public static final int MAX_RESULT_BYTES = 15 << 20;

  /** Each value has one character per byte. */
  private final List<@Nullable String> values = new ArrayList<>();

  private RawRow() {}

  /** Encodes all rows of {@code result} for {@link #decodeRows}. */
  static byte[] encodeRows(ResultSet result) throws SQLException {
    int columnCount = result.getMetaData().getColumnCount();
    RowWriter writer = new RowWriter();
    writer.writeLong(columnCount);
    long sizeBytes = 0;
    while (result.next()) {
      for (int index = 1; index <= columnCount; index++) {
        byte[] value = result.getBytes(index);
        sizeBytes += Long.BYTES + (value == null ? 0 : value.length);
        if (sizeBytes > MAX_RESULT_BYTES) {
          throw new SQLException("a comparison's result exceeds " + MAX_RESULT_BYTES + " bytes");
        }
        writer.writeObject(value);
      }
    }
    return writer.toByteArray();
  }

  public static List<RawRow> decodeRows(byte[] encodedRows) {
    ValueReader reader = new ValueReader(encodedRows);
    int columnCount = reader.readInt();
    List<RawRow> rows = new ArrayList<>();
    while (reader.hasNext()) {
      RawRow row = new RawRow();
      do {
        row.values.add(
            reader.next() == ValueKind.NULL
                ? null
                : new String(reader.getBytes(), StandardCharsets.ISO_8859_1));
      } while (row.values.size() < columnCount);
      rows.add(row);
    }
    return rows;
  }

  /** Returns the value at {@code index}, or null for NULL. */
  public byte @Nullable [] getBytes(int index) {
    String value = values.get(index);
    return value == null ? null : value.getBytes(StandardCharsets.ISO_8859_1);
  }

  /** Returns the value at {@code index} as UTF-8 text, or the empty string for NULL. */
  public String getString(int index) {
    byte[] value = getBytes(index);
    return value == null ? "" : new String(value, StandardCharsets.UTF_8);
  }

  public long getLong(int index) {
    return Long.parseLong(getString(index));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RawRow row && values.equals(row.values);
  }

  @Override
  public int hashCode() {
    return values.hashCode();
  }

  @Override
  public String toString() {
    return values.toString();
  }
}
