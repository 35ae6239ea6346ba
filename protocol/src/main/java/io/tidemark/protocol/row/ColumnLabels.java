package io.tidemark.protocol.row;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The labels of a table's ENUM and SET columns, as far as they are known. Immutable.
 *
 * @param labelsByColumn by exact column name, each in the order of its definition
 */
public record ColumnLabels(Map<String, List<String>> labelsByColumn) {

  public static final ColumnLabels NONE = new ColumnLabels(Map.of());

  private static final int MAX_REPORTED_LABEL_COUNT = 20;

  /** The text of a key marks ambiguous values with code points from this one on. */
  private static final int FIRST_ESCAPE = 0x10FDFF;

  public ColumnLabels {
    labelsByColumn = Map.copyOf(labelsByColumn);
  }

  /** Returns whether no column has known labels. */
  public boolean isEmpty() {
    return labelsByColumn.isEmpty();
  }

  /** Throws {@link IllegalArgumentException} if no row can have {@code value} in {@code column}. */
  public void checkValue(Column column, String value) {
    List<String> labels = labelsByColumn.get(column.name());
    // The empty string is the empty SET, and the ENUM value that MySQL stores for an invalid one.
    if (labels == null
        || value.isEmpty()
        || value.codePoints().anyMatch(codePoint -> codePoint >= FIRST_ESCAPE)) {
      return;
    }

    boolean isSet = column.type() == ColumnType.SET;
    int previousIndex = -1;
    for (String member : isSet ? value.split(",", -1) : new String[] {value}) {
      int index = labels.subList(previousIndex + 1, labels.size()).indexOf(member);
      if (index < 0) {
        throw new IllegalArgumentException(
            "invalid value for %s column '%s': expected %s %s%s, got '%s'"
                .formatted(
                    column.type(),
                    column.name(),
                    isSet ? "comma-separated labels in the order" : "one of",
                    labels.stream().limit(MAX_REPORTED_LABEL_COUNT).toList(),
                    labels.size() > MAX_REPORTED_LABEL_COUNT ? " and more" : "",
                    value));
      }
      previousIndex += index + 1;
    }
  }

  /** Returns the binary form, which does not depend on the map's order. */
  public byte[] toByteArray() {
    RowWriter writer = new RowWriter();
    new TreeMap<>(labelsByColumn)
        .forEach(
            (name, labels) -> {
              writer.writeString(name);
              writer.writeLong(labels.size());
              labels.forEach(writer::writeString);
            });
    return writer.toByteArray();
  }

  /** Decodes the result of {@link #toByteArray}. */
  public static ColumnLabels fromByteArray(byte[] bytes) {
    Map<String, List<String>> labelsByColumn = new HashMap<>();
    for (ValueReader reader = new ValueReader(bytes); reader.hasNext(); ) {
      labelsByColumn.put(
          reader.readString(),
          Stream.generate(reader::readString).limit(reader.readInt()).toList());
    }
    return new ColumnLabels(labelsByColumn);
  }

  ColumnLabels selectColumns(List<Column> columns) {
    Map<String, List<String>> selected = new HashMap<>(labelsByColumn);
    selected.keySet().retainAll(columns.stream().map(Column::name).collect(Collectors.toSet()));
    return new ColumnLabels(selected);
  }
}
