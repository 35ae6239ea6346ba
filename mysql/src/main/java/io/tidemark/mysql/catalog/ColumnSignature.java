package io.tidemark.mysql.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.mysql.sql.SqlTokenizer;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.RowWriter;
import io.tidemark.protocol.row.ValueReader;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The parts of a column's definition that decide which values it stores. Immutable.
 *
 * @param capacity the maximum length of a string or ENUM label, or the integer digit count of a
 *     number; else 0
 * @param fingerprint a hash of the whole type, and of a generated column's expression and inputs
 * @param labels the labels of an ENUM; empty for other types, or if they are too long to be logged
 */
public record ColumnSignature(
    ColumnType type,
    int scale,
    int capacity,
    boolean isUnsigned,
    String characterSet,
    boolean isGenerated,
    String fingerprint,
    List<String> labels) {

  private static final int MAX_ENUM_TYPE_LENGTH = 2_048;

  public ColumnSignature {
    labels = List.copyOf(labels);
  }

  /** Returns the signature of a column whose {@code generationText} is empty unless generated. */
  static ColumnSignature of(ColumnDefinition definition, String generationText) {
    String characterSet = definition.collation().replaceFirst("_.*", "");
    String text =
        String.join(
            " ",
            definition.sqlType(),
            characterSet,
            String.valueOf(definition.isAutoIncrement()),
            generationText);
    boolean hasLabels =
        definition.column().type() == ColumnType.ENUM
            && definition.sqlType().length() <= MAX_ENUM_TYPE_LENGTH;
    return new ColumnSignature(
        definition.column().type(),
        definition.column().scale(),
        computeCapacity(definition.column(), definition.sqlType()),
        definition.sqlType().contains(" unsigned"),
        characterSet,
        !generationText.isEmpty(),
        UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).toString(),
        hasLabels ? parseLabels(definition.sqlType()) : List.of());
  }

  static ColumnSignature readFrom(ValueReader reader) {
    return new ColumnSignature(
        ColumnType.valueOf(reader.readString()),
        reader.readInt(),
        reader.readInt(),
        reader.readBoolean(),
        reader.readString(),
        reader.readBoolean(),
        reader.readString(),
        Stream.generate(reader::readString).limit(reader.readInt()).toList());
  }

  void writeTo(RowWriter writer) {
    writer.writeString(type.name());
    writer.writeLong(scale);
    writer.writeLong(capacity);
    writer.writeBoolean(isUnsigned);
    writer.writeString(characterSet);
    writer.writeBoolean(isGenerated);
    writer.writeString(fingerprint);
    writer.writeLong(labels.size());
    labels.forEach(writer::writeString);
  }

  static List<String> parseLabels(String sqlType) {
    List<String> labels = new ArrayList<>();
    for (var tokens = new SqlTokenizer(sqlType, 0); !tokens.isAtEnd(); tokens.skipToken()) {
      if (tokens.peekKeyword().isEmpty()) {
        labels.add(tokens.peekIdentifier());
      }
    }
    return labels;
  }

  private static int computeCapacity(Column column, String sqlType) {
    return switch (column.type()) {
      case TINYINT -> 3;
      case SMALLINT -> 5;
      case MEDIUMINT -> 8;
      case INT -> 10;
      case BIGINT -> 20;
      case DECIMAL, BIT -> column.precision() - column.scale();
      case CHAR, VARCHAR, BINARY, VARBINARY ->
          Integer.parseInt(sqlType.substring(sqlType.indexOf('(') + 1, sqlType.indexOf(')')));
      case ENUM -> parseLabels(sqlType).stream().mapToInt(String::length).max().orElse(0);
      case TEXT, BLOB ->
          switch (sqlType.replaceFirst("text|blob", "")) {
            case "tiny" -> 0xFF;
            case "medium" -> 0xFF_FFFF;
            case "long" -> Integer.MAX_VALUE;
            default -> 0xFFFF;
          };
      default -> 0;
    };
  }
}
