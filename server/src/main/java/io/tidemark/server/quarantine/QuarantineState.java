package io.tidemark.server.quarantine;

import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.RowWriter;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.ValueReader;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What is known to be possibly wrong in one MySQL data directory. Immutable.
 *
 * @param cloneReason why only a clone of the primary can make the copy equal, or null
 */
public record QuarantineState(Map<TableName, QuarantineMark> marks, @Nullable String cloneReason) {
  public static final QuarantineState EMPTY = new QuarantineState(Map.of(), null);

  /**
   * Stands for every table, after a transaction whose tables are unknown. No table has this name.
   */
  public static final TableName ALL_TABLES = new TableName("", "*");

  private static final int FORMAT_VERSION = 1;

  public QuarantineState {
    marks = Map.copyOf(marks);
  }

  /** Returns the state that has the marks and the clone request of both. */
  public QuarantineState merge(QuarantineState other) {
    Map<TableName, QuarantineMark> allMarks = new HashMap<>(marks);
    other.marks.forEach((table, mark) -> allMarks.merge(table, mark, QuarantineMark::merge));
    return new QuarantineState(allMarks, cloneReason == null ? other.cloneReason : cloneReason);
  }

  /** Returns this state with each known cause on all tables that foreign keys connect, too. */
  public QuarantineState withConnectedTables(Catalog catalog) {
    var mark = new QuarantineMark(Set.of(QuarantineReason.INEXACT_TRANSACTION), 0, null, false);
    Map<TableName, QuarantineMark> allMarks = new HashMap<>(marks);
    for (TableName table : catalog.findConnectedTables(listInexactTables())) {
      allMarks.merge(table, mark, (own, added) -> own.hasKnownCause() ? own : own.merge(added));
    }
    return new QuarantineState(allMarks, cloneReason);
  }

  /**
   * Returns the sorted names of the quarantined tables, with {@code *.*} for {@link #ALL_TABLES}.
   */
  public List<String> listTableNames() {
    return marks.keySet().stream()
        .sorted()
        .map(table -> table.equals(ALL_TABLES) ? "*.*" : table.toString())
        .toList();
  }

  /** Returns a short suffix for a node's status line, which is empty for {@link #EMPTY}. */
  public String describe() {
    List<String> names = listTableNames();
    return (names.isEmpty() ? "" : "; quarantined: " + names.get(0))
        + (names.size() > 1 ? " and " + (names.size() - 1) + " more" : "")
        + (cloneReason == null ? "" : "; needs a clone: " + cloneReason);
  }

  /** Returns the versioned binary form. It omits the positions, which change with every cause. */
  public byte[] toByteArray() {
    RowWriter writer = new RowWriter();
    writer.writeLong(FORMAT_VERSION);
    writer.writeString(Objects.requireNonNullElse(cloneReason, ""));
    new TreeMap<>(marks)
        .forEach(
            (table, mark) -> {
              writer.writeString(table.database());
              writer.writeString(table.table());
              writer.writeString(
                  mark.reasons().stream()
                      .sorted()
                      .map(Enum::name)
                      .collect(Collectors.joining(",")));
              Set<Key> keys = mark.keys();
              writer.writeBoolean(keys != null);
              if (keys != null) {
                writer.writeLong(keys.size());
                keys.forEach(key -> writer.writeBytes(key.toByteArray()));
              }
            });
    return writer.toByteArray();
  }

  /**
   * Decodes the result of {@link #toByteArray}, and gives each mark {@code position}.
   *
   * @throws IllegalArgumentException if {@code bytes} is malformed or has an unknown version
   */
  public static QuarantineState fromByteArray(byte[] bytes, long position) {
    ValueReader reader = new ValueReader(bytes);
    reader.checkFormatVersion("quarantine state", FORMAT_VERSION);
    String cloneReason = reader.readString();
    Map<TableName, QuarantineMark> marks = new HashMap<>();
    while (reader.hasNext()) {
      TableName table = new TableName(reader.readString(), reader.readString());
      Set<QuarantineReason> reasons =
          Stream.of(reader.readString().split(",", -1))
              .map(QuarantineReason::valueOf)
              .collect(Collectors.toSet());
      marks.put(
          table,
          new QuarantineMark(
              reasons, position, reader.readBoolean() ? readKeys(reader) : null, false));
    }
    return new QuarantineState(marks, cloneReason.isEmpty() ? null : cloneReason);
  }

  private static Set<Key> readKeys(ValueReader reader) {
    Set<Key> keys = new HashSet<>();
    for (int remainingCount = reader.readInt(); remainingCount > 0; remainingCount--) {
      keys.add(Key.wrap(reader.readBytes()));
    }
    return keys;
  }

  /** Returns whether another copy may have acknowledged changes that this one lacks. */
  public boolean mayLackChanges() {
    return cloneReason != null
        || !marks.values().stream().allMatch(QuarantineMark::isPrecautionary);
  }

  /** Returns whether {@link #mayLackChanges} holds for anything but {@code tables}. */
  public boolean mayLackChangesOutside(Set<TableName> tables) {
    Map<TableName, QuarantineMark> otherMarks = new HashMap<>(marks);
    otherMarks.keySet().removeAll(tables);
    return new QuarantineState(otherMarks, cloneReason).mayLackChanges();
  }

  /** Returns the tables in which this copy failed to reproduce a change. */
  public List<TableName> listInexactTables() {
    return marks.entrySet().stream()
        .filter(entry -> entry.getValue().hasKnownCause())
        .map(Map.Entry::getKey)
        .toList();
  }
}
