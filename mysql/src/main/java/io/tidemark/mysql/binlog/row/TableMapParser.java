package io.tidemark.mysql.binlog.row;

import static io.tidemark.protocol.row.ColumnType.BIGINT;
import static io.tidemark.protocol.row.ColumnType.CHAR;
import static io.tidemark.protocol.row.ColumnType.DECIMAL;
import static io.tidemark.protocol.row.ColumnType.DOUBLE;
import static io.tidemark.protocol.row.ColumnType.ENUM;
import static io.tidemark.protocol.row.ColumnType.FLOAT;
import static io.tidemark.protocol.row.ColumnType.INT;
import static io.tidemark.protocol.row.ColumnType.MEDIUMINT;
import static io.tidemark.protocol.row.ColumnType.SET;
import static io.tidemark.protocol.row.ColumnType.SMALLINT;
import static io.tidemark.protocol.row.ColumnType.TEXT;
import static io.tidemark.protocol.row.ColumnType.TINYINT;
import static io.tidemark.protocol.row.ColumnType.VARCHAR;
import static io.tidemark.protocol.row.ColumnType.YEAR;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.mysql.catalog.CachePolicy;
import io.tidemark.mysql.catalog.SystemDatabases;
import io.tidemark.mysql.charset.CharacterSet;
import io.tidemark.mysql.charset.Collation;
import io.tidemark.mysql.charset.KeyText;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnLabels;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses a table map event that was written with {@code binlog_row_metadata=FULL}. */
public final class TableMapParser {
  // The types of the optional metadata fields.
  private static final int SIGNEDNESS = 1;
  private static final int DEFAULT_CHARSET = 2;
  private static final int COLUMN_CHARSET = 3;
  private static final int COLUMN_NAME = 4;
  private static final int SET_LABELS = 5;
  private static final int ENUM_LABELS = 6;
  private static final int GEOMETRY_TYPE = 7;
  private static final int SIMPLE_PRIMARY_KEY = 8;
  private static final int PRIMARY_KEY_WITH_PREFIX = 9;
  private static final int LABEL_DEFAULT_CHARSET = 10;
  private static final int LABEL_COLUMN_CHARSET = 11;
  private static final int COLUMN_VISIBILITY = 12;
  private static final int VECTOR_DIMENSIONS = 13;

  private static final Set<ColumnType> INTEGER_TYPES =
      Set.of(TINYINT, SMALLINT, MEDIUMINT, INT, BIGINT);
  private static final Set<ColumnType> SIGNEDNESS_TYPES =
      Set.of(TINYINT, SMALLINT, MEDIUMINT, INT, BIGINT, YEAR, FLOAT, DOUBLE, DECIMAL);
  private static final Set<ColumnType> STRING_TYPES = Set.of(CHAR, VARCHAR, TEXT);
  private static final Set<ColumnType> LABEL_TYPES = Set.of(ENUM, SET);

  private final List<ColumnBuilder> columns = new ArrayList<>();
  private final List<ColumnBuilder> vectorColumns = new ArrayList<>();
  private final List<Integer> primaryKeyIndexes = new ArrayList<>();
  private boolean hasKeyPrefix;

  private TableMapParser() {}

  public static TableMap parseTableMap(ByteCursor body) {
    long id = body.sliceFrom(0).readLittleEndian(TableMap.ID_BYTES);
    TableName table = parseTableName(body);
    try {
      TableMapParser parser = new TableMapParser();
      parser.readColumns(body);
      while (body.hasRemaining()) {
        parser.readOptionalField(body.readByte(), body.readPackedSlice());
      }
      return parser.buildTableMap(id, table);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("table map of " + table + ": " + e.getMessage(), e);
    }
  }

  /** Consumes the start of {@code body}, up to the table's name. */
  public static TableName parseTableName(ByteCursor body) {
    body.skipBytes(TableMap.ID_BYTES + Short.BYTES); // The id and the flags.
    return new TableName(readName(body), readName(body));
  }

  private static String readName(ByteCursor body) {
    String name = body.readPackedSlice().decodeUtf8();
    body.skipBytes(1); // NUL terminator.
    return name;
  }

  private void readColumns(ByteCursor body) {
    ByteCursor fieldTypes = body.readPackedSlice();
    ByteCursor metadata = body.readPackedSlice();
    int nullableBitmap = body.skipBitmap(fieldTypes.getRemaining());
    while (fieldTypes.hasRemaining()) {
      int fieldType = fieldTypes.readByte();
      ColumnLayout layout = ColumnLayout.readLayout(fieldType, metadata);
      var column = new ColumnBuilder(layout, body.isBitSet(nullableBitmap, columns.size()));
      columns.add(column);
      if (fieldType == FieldType.VECTOR) {
        vectorColumns.add(column);
      }
    }
    checkConsumed(metadata);
    if (columns.isEmpty()) {
      throw new IllegalArgumentException("the column count is 0");
    }
  }

  private void readOptionalField(int fieldType, ByteCursor field) {
    switch (fieldType) {
      case SIGNEDNESS -> readSignedness(field);
      case DEFAULT_CHARSET -> readDefaultCharset(field, selectColumns(STRING_TYPES));
      case COLUMN_CHARSET -> readColumnCharsets(field, selectColumns(STRING_TYPES));
      case LABEL_DEFAULT_CHARSET -> readDefaultCharset(field, selectColumns(LABEL_TYPES));
      case LABEL_COLUMN_CHARSET -> readColumnCharsets(field, selectColumns(LABEL_TYPES));
      case COLUMN_NAME ->
          columns.forEach(column -> column.name = field.readPackedSlice().decodeUtf8());
      case SET_LABELS -> readLabels(field, SET);
      case ENUM_LABELS -> readLabels(field, ENUM);
      case SIMPLE_PRIMARY_KEY, PRIMARY_KEY_WITH_PREFIX -> {
        while (field.hasRemaining()) {
          int index = field.readPackedInteger();
          if (index >= columns.size()) {
            throw new IllegalArgumentException("primary key index " + index + " is out of range");
          }
          primaryKeyIndexes.add(index);
          columns.get(index).isKey = true;
          if (fieldType == PRIMARY_KEY_WITH_PREFIX) {
            // A key holds the whole value, which is unique too.
            hasKeyPrefix |= field.readPackedInteger() > 0;
          }
        }
      }
      case VECTOR_DIMENSIONS ->
          vectorColumns.forEach(column -> column.precision = field.readPackedInteger());
      case GEOMETRY_TYPE, COLUMN_VISIBILITY -> field.skipBytes(field.getRemaining());
      default -> throw new IllegalArgumentException("unknown metadata field type " + fieldType);
    }
    checkConsumed(field);
  }

  private void readSignedness(ByteCursor field) {
    List<ColumnBuilder> numericColumns = selectColumns(SIGNEDNESS_TYPES);
    int bitmap = field.skipBitmap(numericColumns.size());
    for (int index = 0; index < numericColumns.size(); index++) {
      // This bitmap starts at the most significant bit of each byte.
      numericColumns.get(index).isUnsigned = field.isBitSet(bitmap, index ^ 7);
    }
  }

  /** Reads a default collation and (index, collation) pairs for the columns that differ from it. */
  private static void readDefaultCharset(ByteCursor field, List<ColumnBuilder> targets) {
    int defaultId = field.readPackedInteger();
    targets.forEach(column -> column.setCollation(defaultId));
    while (field.hasRemaining()) {
      int index = field.readPackedInteger();
      if (index >= targets.size()) {
        throw new IllegalArgumentException("collation for unknown string column " + index);
      }
      targets.get(index).setCollation(field.readPackedInteger());
    }
  }

  private static void readColumnCharsets(ByteCursor field, List<ColumnBuilder> targets) {
    targets.forEach(column -> column.setCollation(field.readPackedInteger()));
  }

  private void readLabels(ByteCursor field, ColumnType type) {
    for (ColumnBuilder column : selectColumns(Set.of(type))) {
      for (int remainingCount = field.readPackedInteger(); remainingCount > 0; remainingCount--) {
        column.labels.add(field.readPackedSlice().toByteArray());
      }
    }
  }

  private List<ColumnBuilder> selectColumns(Set<ColumnType> types) {
    return columns.stream().filter(column -> types.contains(column.layout.type())).toList();
  }

  private static void checkConsumed(ByteCursor field) {
    if (field.hasRemaining()) {
      throw new IllegalArgumentException(field.getRemaining() + " metadata bytes are unexpected");
    }
  }

  private TableMap buildTableMap(long id, TableName table) {
    List<ColumnFormat> formats = columns.stream().map(ColumnBuilder::buildFormat).toList();
    List<Collation> keyCollations =
        primaryKeyIndexes.stream()
            .map(
                index ->
                    columns.get(index).collation.applyToType(formats.get(index).column().type()))
            .toList();
    TableSchema schema =
        new TableSchema(
                table,
                formats.stream().map(ColumnFormat::column).toList(),
                primaryKeyIndexes,
                Collation.areCommon(keyCollations))
            .withLabels(collectLabels(formats));
    return new TableMap(
        id,
        schema,
        formats.toArray(ColumnFormat[]::new),
        CachePolicy.of(schema, index -> columns.get(index).collation),
        hasKeyPrefix,
        SystemDatabases.contains(table.database()));
  }

  private static ColumnLabels collectLabels(List<ColumnFormat> formats) {
    Map<String, List<String>> labelsByColumn = new HashMap<>();
    for (ColumnFormat format : formats) {
      if (!format.labels().isEmpty()) {
        labelsByColumn.put(
            format.column().name(),
            format.labels().stream().map(label -> new String(label, UTF_8)).toList());
      }
    }
    return new ColumnLabels(labelsByColumn);
  }

  private static final class ColumnBuilder {
    private boolean isKey;
    final ColumnLayout layout;
    final boolean isNullable;
    final List<byte[]> labels = new ArrayList<>();
    int precision;
    @Nullable String name;
    @Nullable Boolean isUnsigned;
    @Nullable CharacterSet characterSet;
    Collation collation = Collation.UNKNOWN;

    ColumnBuilder(ColumnLayout layout, boolean isNullable) {
      this.layout = layout;
      this.isNullable = isNullable;
      precision = layout.precision();
    }

    void setCollation(int collationId) {
      characterSet = CharacterSet.fromCollationId(collationId);
      collation = Collation.fromId(collationId);
    }

    ColumnFormat buildFormat() {
      ColumnType type = layout.type();
      CharacterSet encoding =
          type.isCollated() ? requireField(characterSet, "collations") : CharacterSet.BINARY;
      Column column =
          new Column(
              requireField(name, "column names"),
              encoding == CharacterSet.BINARY ? getBinaryVariant(type) : type,
              INTEGER_TYPES.contains(type) && requireField(isUnsigned, "signedness flags"),
              isNullable,
              precision,
              layout.scale());
      List<byte[]> utf8Labels =
          labels.stream()
              .map(
                  label ->
                      isKey
                          ? KeyText.decodeBytes(encoding, label).getBytes(UTF_8)
                          : encoding.convertToUtf8(label, 0, label.length))
              .toList();
      return new ColumnFormat(column, layout, encoding, utf8Labels, isKey);
    }

    private static ColumnType getBinaryVariant(ColumnType type) {
      return switch (type) {
        case CHAR -> ColumnType.BINARY;
        case VARCHAR -> ColumnType.VARBINARY;
        case TEXT -> ColumnType.BLOB;
        default -> type;
      };
    }

    private static <T> T requireField(@Nullable T value, String fieldName) {
      if (value == null) {
        throw new IllegalArgumentException(
            fieldName + " are missing; binlog_row_metadata must be FULL");
      }
      return value;
    }
  }
}
