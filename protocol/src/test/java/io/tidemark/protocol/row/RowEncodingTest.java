package io.tidemark.protocol.row;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import net.jqwik.api.constraints.StringLength;

class RowEncodingTest {
  @Property(seed = "1")
  void valuesRoundTrip(
      @ForAll long integer,
      @ForAll float single,
      @ForAll double real,
      @ForAll String text,
      @ForAll byte[] bytes) {
    assertThat(Key.of(integer, single, real, text, bytes).getValues())
        .containsExactly(integer, single, real, text, bytes);
  }

  @Property(seed = "2")
  void tableNamesRoundTrip(
      @ForAll @Chars({'a', '.', '`', '\n'}) @StringLength(min = 1, max = 64) String database,
      @ForAll @Chars({'a', '.', '`', '\n'}) @StringLength(min = 1, max = 64) String table) {
    TableName name = new TableName(database, table);
    assertThat(TableName.parse(name.toString())).isEqualTo(name);
    assertThat(TableName.parse(name.toSql())).isEqualTo(name);
  }

  @Property
  void schemasRoundTripWithDistinctFingerprints(
      @ForAll ColumnType type, @ForAll ColumnType otherType) {
    TableSchema decoded = TableSchema.fromByteArray(createSchema(type).toByteArray());
    assertThat(decoded.getPrimaryKeyColumns()).containsExactly(Column.of("id", type));
    assertThat(decoded.getFingerprint() == createSchema(otherType).getFingerprint())
        .isEqualTo(type == otherType);
  }

  @Property(seed = "3", tries = 20_000)
  void arbitraryKeyBytesAreRejectedOrNormalized(
      @ForAll ColumnType type,
      @ForAll @IntRange(max = 8) int tag,
      @ForAll @Size(min = 2, max = 10) byte[] bytes,
      @ForAll boolean hasValidLength) {
    bytes[0] = (byte) tag;
    bytes[1] = hasValidLength ? (byte) (bytes.length - 2) : bytes[1];
    TableSchema schema = createSchema(type);
    Key normalized;
    try {
      normalized = schema.normalizeKey(Key.wrap(bytes));
    } catch (IllegalArgumentException e) {
      assertThat(e.getMessage()).isNotBlank();
      return;
    }
    assertThat(schema.normalizeKey(normalized)).isEqualTo(normalized);
  }

  private static TableSchema createSchema(ColumnType type) {
    return new TableSchema(new TableName("shop", "t"), List.of(Column.of("id", type)), List.of(0));
  }
}
