package io.tidemark.protocol.row;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The columns and primary key of a table at one time. Immutable. */
public final class TableSchema {
  private static final int FORMAT_VERSION = 1;

  /** The format of a projection that omits a key column, which only a selection can produce. */
  private static final int SEPARATE_KEY_FORMAT_VERSION = 2;

  private final TableName table;
  private final List<Column> columns;
  private final List<Integer> primaryKeyIndexes;
  private final List<Column> primaryKeyColumns;
  private final List<String> primaryKeyNames;
  private final Map<String, Integer> indexesByName = new HashMap<>();
  private final byte[] encoded;
  private final long fingerprint;
  private final boolean hasCommonKeyCollations;
  private final ColumnLabels labels;
  private final long labelHash;

  /**
   * Creates a schema.
   *
   * @param primaryKeyIndexes indexes into {@code columns} in key order; empty without a primary key
   */
  public TableSchema(TableName table, List<Column> columns, List<Integer> primaryKeyIndexes) {
    this(table, columns, primaryKeyIndexes, false);
  }

  /** Creates a schema with the given value of {@link #hasCommonKeyCollations}. */
  public TableSchema(
      TableName table,
      List<Column> columns,
      List<Integer> primaryKeyIndexes,
      boolean hasCommonKeyCollations) {
    this(
        table,
        columns,
        primaryKeyIndexes,
        findKeyColumns(columns, primaryKeyIndexes),
        hasCommonKeyCollations,
        ColumnLabels.NONE);
  }

  private TableSchema(
      TableName table,
      List<Column> columns,
      List<Integer> primaryKeyIndexes,
      List<Column> primaryKeyColumns,
      boolean hasCommonKeyCollations,
      ColumnLabels labels) {
    this.labels = labels;
    this.labelHash = labels.isEmpty() ? 0 : computeFingerprint(labels.toByteArray());
    this.table = table;
    this.hasCommonKeyCollations = hasCommonKeyCollations;
    this.columns = List.copyOf(columns);
    this.primaryKeyIndexes = List.copyOf(primaryKeyIndexes);
    this.primaryKeyColumns = List.copyOf(primaryKeyColumns);
    this.primaryKeyNames = List.copyOf(primaryKeyColumns.stream().map(Column::name).toList());
    for (int index = 0; index < columns.size(); index++) {
      indexesByName.put(columns.get(index).name(), index);
    }
    this.encoded = encodeSchema(table, columns, primaryKeyIndexes, primaryKeyColumns);
    this.fingerprint = computeFingerprint(encoded);
  }

  private static List<Column> findKeyColumns(List<Column> columns, List<Integer> keyIndexes) {
    for (int index : keyIndexes) {
      if (index < 0 || index >= columns.size()) {
        throw new IllegalArgumentException(
            "primary key index " + index + " is outside the " + columns.size() + " columns");
      }
    }
    return keyIndexes.stream().map(columns::get).toList();
  }

  /** Returns this schema with {@link #hasCommonKeyCollations} set. */
  public TableSchema withCommonKeyCollations() {
    return new TableSchema(table, columns, primaryKeyIndexes, primaryKeyColumns, true, labels);
  }

  /** Returns this schema with {@code newLabels} as its {@link #getLabels}. */
  public TableSchema withLabels(ColumnLabels newLabels) {
    return newLabels.equals(labels)
        ? this
        : new TableSchema(
            table,
            columns,
            primaryKeyIndexes,
            primaryKeyColumns,
            hasCommonKeyCollations,
            newLabels);
  }

  /** Returns the schema of rows that have only the columns at {@code indexes}, and the same key. */
  TableSchema selectColumns(List<Integer> indexes) {
    List<Column> selectedColumns = indexes.stream().map(columns::get).toList();
    return new TableSchema(
        table,
        selectedColumns,
        indexes.containsAll(primaryKeyIndexes)
            ? primaryKeyIndexes.stream().map(indexes::indexOf).toList()
            : List.of(),
        primaryKeyColumns,
        hasCommonKeyCollations,
        labels.selectColumns(selectedColumns));
  }

  /** Returns the table's name. */
  public TableName getTable() {
    return table;
  }

  /** Returns the columns in table order, generated and invisible ones included. */
  public List<Column> getColumns() {
    return columns;
  }

  /** Returns the number of columns. */
  public int getColumnCount() {
    return columns.size();
  }

  /** Returns the column at {@code index}, which starts at 0. */
  public Column getColumn(int index) {
    return columns.get(index);
  }

  /** Returns the index of the column with the case-insensitive {@code name}, or -1. */
  public int findColumnIndex(String name) {
    Integer exactIndex = indexesByName.get(name);
    if (exactIndex != null) {
      return exactIndex;
    }
    for (int index = 0; index < columns.size(); index++) {
      if (columns.get(index).name().equalsIgnoreCase(name)) {
        return index;
      }
    }
    return -1;
  }

  /**
   * Returns the index of the column with the case-insensitive {@code name}.
   *
   * @throws IllegalArgumentException if there is no such column
   */
  public int getColumnIndex(String name) {
    int index = findColumnIndex(name);
    if (index < 0) {
      throw new IllegalArgumentException("table " + table + " has no column '" + name + "'");
    }
    return index;
  }

  /** Returns whether the table has a primary key. */
  public boolean hasPrimaryKey() {
    return !primaryKeyColumns.isEmpty();
  }

  /**
   * Returns whether the primary key has text columns whose collations are all known to ignore
   * nothing of printable ASCII but its case and trailing spaces. It is a hint that may be false for
   * any schema, and is not part of {@link #toByteArray} or {@link #equals}.
   */
  public boolean hasCommonKeyCollations() {
    return hasCommonKeyCollations;
  }

  /** Returns the ENUM and SET labels. They too are a hint, outside {@link #equals}. */
  public ColumnLabels getLabels() {
    return labels;
  }

  /** Returns a hash of {@link #getLabels}, which is 0 without any. */
  public long getLabelHash() {
    return labelHash;
  }

  /** Like {@link #getFingerprint}, but it covers the hints too. */
  public long getFingerprintWithHints() {
    return (hasCommonKeyCollations ? ~fingerprint : fingerprint) ^ labelHash;
  }

  /**
   * Returns the indexes of the primary key columns, in key order. It is empty if a selection has
   * omitted one of them from the rows.
   */
  public List<Integer> getPrimaryKeyIndexes() {
    return primaryKeyIndexes;
  }

  /** Returns the primary key columns, in key order. */
  public List<Column> getPrimaryKeyColumns() {
    return primaryKeyColumns;
  }

  /** Returns the names of the primary key columns, in key order. */
  public List<String> getPrimaryKeyNames() {
    return primaryKeyNames;
  }

  /** Returns whether a key with these {@link Key#getColumnNames} has the primary key's layout. */
  public boolean matchesPrimaryKey(List<String> columnNames) {
    return columnNames.isEmpty() || columnNames.equals(primaryKeyNames);
  }

  /**
   * Returns the columns of a key with these {@link Key#getColumnNames}. They can be those of an
   * earlier primary key that has since been reordered, extended or shortened.
   *
   * @throws KeyMismatchException for any other columns
   */
  public List<Column> resolveKeyColumns(List<String> columnNames) {
    if (matchesPrimaryKey(columnNames)) {
      checkPrimaryKey();
      return primaryKeyColumns;
    }
    List<Integer> indexes = columnNames.stream().map(this::findColumnIndex).distinct().toList();
    if (!hasPrimaryKey()
        || indexes.contains(-1)
        || indexes.size() < columnNames.size()
        || !(indexes.containsAll(primaryKeyIndexes) || primaryKeyIndexes.containsAll(indexes))) {
      throw new KeyMismatchException(this, columnNames, "they identify no row");
    }
    return indexes.stream().map(columns::get).toList();
  }

  /** Returns the first 64 bits of the SHA-256 hash of {@link #toByteArray}. */
  public long getFingerprint() {
    return fingerprint;
  }

  /**
   * Validates a key from a client and converts its values to the form in which rows hold them, such
   * as the integer 5 to 5.00 for a DECIMAL(4,2) column. Collations are not applied. A key that
   * names the primary key columns is put in their order.
   *
   * @throws IllegalArgumentException if the table has no primary key, or {@code key} is malformed,
   *     contains NULL or does not match the key columns in number or type
   * @throws KeyMismatchException instead, if {@code key} has names
   */
  public Key normalizeKey(Key key) {
    List<String> names = key.getColumnNames();
    if (names.isEmpty()) {
      return normalizeValues(key);
    }
    try {
      Key ordered = Objects.requireNonNullElse(key.reorderColumns(primaryKeyNames), key);
      return normalizeValues(ordered);
    } catch (IllegalArgumentException e) {
      throw new KeyMismatchException(this, names, String.valueOf(e.getMessage()));
    }
  }

  /**
   * Like {@link #normalizeKey}, for the named values of a {@code where}. The result has its columns
   * in table order.
   *
   * @throws IllegalArgumentException if the table has no primary key, a column is unknown or
   *     repeated, or a value is NULL or of another type
   */
  public Key normalizeWhere(Key values) {
    checkPrimaryKey();
    List<Column> whereColumns =
        values.getColumnNames().stream()
            .map(this::getColumnIndex)
            .distinct()
            .sorted()
            .map(columns::get)
            .toList();
    Key ordered = values.reorderColumns(whereColumns.stream().map(Column::name).toList());
    if (ordered == null || whereColumns.isEmpty()) {
      throw new IllegalArgumentException(
          "'where' needs one value for each of one or more distinct columns, got "
              + values.getColumnNames());
    }
    return normalizeValues(whereColumns, ordered, "'where'");
  }

  private Key normalizeValues(Key key) {
    return normalizeValues(resolveKeyColumns(key.getColumnNames()), key, "key");
  }

  private Key normalizeValues(List<Column> keyColumns, Key key, String parameterName) {
    for (ValueReader reader = key.openReader(); reader.hasNext(); ) {
      if (reader.next() == ValueKind.NULL) {
        throw new IllegalArgumentException(
            parameterName + " for table " + table + " contains NULL");
      }
    }
    return Key.wrap(
        ValueNormalizer.normalizeValues(keyColumns, key.openReader()).toByteArray(),
        key.getColumnNames());
  }

  /** Throws {@link IllegalArgumentException} if the table has no primary key. */
  public void checkPrimaryKey() {
    if (!hasPrimaryKey()) {
      throw new IllegalArgumentException(
          "table " + table + " has no primary key, so its rows cannot be read by key");
    }
  }

  /** Returns the versioned binary form of this schema. */
  public byte[] toByteArray() {
    return encoded.clone();
  }

  /**
   * Decodes the result of {@link #toByteArray}.
   *
   * @throws IllegalArgumentException if {@code bytes} is malformed or has an unknown version
   */
  public static TableSchema fromByteArray(byte[] bytes) {
    ValueReader reader = new ValueReader(bytes);
    int version = reader.readInt();
    if (version != FORMAT_VERSION && version != SEPARATE_KEY_FORMAT_VERSION) {
      throw new IllegalArgumentException("unsupported schema format version " + version);
    }
    TableName table = new TableName(reader.readString(), reader.readString());
    List<Column> columns = readColumns(reader);
    if (version == SEPARATE_KEY_FORMAT_VERSION) {
      return new TableSchema(
          table, columns, List.of(), readColumns(reader), false, ColumnLabels.NONE);
    }
    List<Integer> primaryKeyIndexes = new ArrayList<>();
    while (reader.hasNext()) {
      primaryKeyIndexes.add(reader.readInt());
    }
    return new TableSchema(table, columns, primaryKeyIndexes);
  }

  private static List<Column> readColumns(ValueReader reader) {
    List<Column> columns = new ArrayList<>();
    for (int remainingCount = reader.readInt(); remainingCount > 0; remainingCount--) {
      columns.add(
          new Column(
              reader.readString(),
              ColumnType.valueOf(reader.readString()),
              reader.readBoolean(),
              reader.readBoolean(),
              reader.readInt(),
              reader.readInt()));
    }
    return columns;
  }

  private static byte[] encodeSchema(
      TableName table, List<Column> columns, List<Integer> keyIndexes, List<Column> keyColumns) {
    boolean hasSeparateKey = keyIndexes.size() != keyColumns.size();
    RowWriter writer = new RowWriter();
    writer.writeLong(hasSeparateKey ? SEPARATE_KEY_FORMAT_VERSION : FORMAT_VERSION);
    writer.writeString(table.database());
    writer.writeString(table.table());
    writeColumns(writer, columns);
    if (hasSeparateKey) {
      writeColumns(writer, keyColumns);
    }
    keyIndexes.forEach(writer::writeLong);
    return writer.toByteArray();
  }

  private static void writeColumns(RowWriter writer, List<Column> columns) {
    writer.writeLong(columns.size());
    for (Column column : columns) {
      writer.writeString(column.name());
      writer.writeString(column.type().name());
      writer.writeBoolean(column.unsigned());
      writer.writeBoolean(column.nullable());
      writer.writeLong(column.precision());
      writer.writeLong(column.scale());
    }
  }

  private static long computeFingerprint(byte[] encoded) {
    try {
      return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(encoded)).getLong();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JVM does not provide SHA-256", e);
    }
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof TableSchema schema
        && fingerprint == schema.fingerprint
        && Arrays.equals(encoded, schema.encoded);
  }

  @Override
  public int hashCode() {
    return Long.hashCode(fingerprint);
  }

  @Override
  public String toString() {
    return table + " " + columns + " primary key " + primaryKeyIndexes;
  }
}
