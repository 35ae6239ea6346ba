package io.tidemark.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The value of {@code select}: one {@link TableSelection} per table. Its text is canonical JSON, so
 * the order of tables, columns and values does not matter. Invalid arguments throw {@link
 * TidemarkException}. Immutable and thread-safe.
 */
@JsonSerialize(using = SelectionJson.Serializer.class)
@JsonDeserialize(using = SelectionJson.Deserializer.class)
public final class Selection {
  /** The limit on the canonical JSON, which then fits in a URL. */
  public static final int MAX_JSON_BYTES = 16 << 10;

  private final SortedMap<TableName, TableSelection> selectionsByTable = new TreeMap<>();
  private final String json;

  private Selection(Collection<TableSelection> tables) {
    if (tables.isEmpty()) {
      throw TidemarkException.of(ErrorCode.INVALID_REQUEST, "'select' needs one or more tables");
    }
    for (TableSelection selection : tables) {
      TableSelection earlier = selectionsByTable.put(selection.getTable(), selection);
      if (earlier != null && !earlier.equals(selection)) {
        throw TidemarkException.of(
            ErrorCode.INVALID_REQUEST,
            "'select' has two different elements for table " + selection.getTable());
      }
    }
    json =
        selectionsByTable.values().stream()
            .map(TableSelection::toString)
            .collect(Collectors.joining(",", "[", "]"));
    checkSize(json.getBytes(UTF_8).length);
  }

  /** Returns the selection of {@code tables}. */
  public static Selection of(TableSelection... tables) {
    return new Selection(List.of(tables));
  }

  /** Returns the selection of {@code tables}. */
  public static Selection of(Collection<TableSelection> tables) {
    return new Selection(tables);
  }

  /**
   * Parses a JSON array of objects with {@code table}, {@code where}, {@code changed} and {@code
   * columns}.
   */
  public static Selection parse(String json) {
    return SelectionJson.parseSelection(json);
  }

  /** Returns the elements, in the order of their tables. */
  public List<TableSelection> getElements() {
    return List.copyOf(selectionsByTable.values());
  }

  /** Returns the tables and {@code database.*} patterns, in order. */
  public List<TableName> getTables() {
    return List.copyOf(selectionsByTable.keySet());
  }

  /** Returns whether this selects less than {@link #getTables} does. */
  public boolean isRestricted() {
    return selectionsByTable.values().stream().anyMatch(TableSelection::isRestricted);
  }

  /** Returns {@link TableSelection#bindTo} of the table's element; without one, all rows pass. */
  public BoundSelection bindTo(TableSchema schema) {
    TableSelection selection = selectionsByTable.get(schema.getTable());
    return (selection != null ? selection : TableSelection.of(schema.getTable())).bindTo(schema);
  }

  static void checkSize(long byteCount) {
    if (byteCount > MAX_JSON_BYTES) {
      throw TidemarkException.of(
          ErrorCode.REQUEST_TOO_LARGE,
          "'select' exceeds the limit of " + MAX_JSON_BYTES + " bytes of JSON without white space");
    }
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Selection selection && json.equals(selection.json);
  }

  @Override
  public int hashCode() {
    return json.hashCode();
  }

  /** Returns the canonical JSON, which {@link #parse} accepts. */
  @Override
  public String toString() {
    return json;
  }
}
