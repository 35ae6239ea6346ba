package io.tidemark.protocol;

import io.tidemark.protocol.row.TableName;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Compares the tables of subscriptions. A list holds {@code database.table} and {@code database.*}
 * names, and an empty one means all tables. Stateless.
 */
public final class TableSets {
  private TableSets() {}

  /** Returns the sorted, distinct names without those that a wildcard covers. */
  public static List<String> normalize(Collection<TableName> tables) {
    Set<TableName> names = new TreeSet<>(tables);
    return names.stream()
        .filter(table -> table.equals(table.toWildcard()) || !names.contains(table.toWildcard()))
        .map(TableName::toString)
        .toList();
  }

  /** Returns the names in {@code tables} that {@code others} does not cover; {@code *} is all. */
  public static List<String> subtract(List<String> tables, List<String> others) {
    if (others.isEmpty()) {
      return List.of();
    }
    if (tables.isEmpty()) {
      return List.of("*");
    }
    Set<String> covered = Set.copyOf(others);
    return tables.stream()
        .filter(name -> !covered.contains(name))
        .filter(name -> !covered.contains(TableName.parse(name).toWildcard().toString()))
        .toList();
  }

  /** Throws {@link ErrorCode#INVALID_REQUEST} if both normalized lists are known and differ. */
  public static void checkGroupTables(
      String group, @Nullable List<String> groupTables, @Nullable List<String> memberTables) {
    if (groupTables != null && memberTables != null && !groupTables.equals(memberTables)) {
      throw TidemarkException.of(
          ErrorCode.INVALID_REQUEST,
          "the offsets of group '%s' are for other tables: this member adds %s and omits %s; change them with 'tidemark groups set-tables', or reset the group"
              .formatted(
                  group, subtract(memberTables, groupTables), subtract(groupTables, memberTables)));
    }
  }

  /** Throws {@link ErrorCode#INVALID_REQUEST} if the selections of equal tables differ. */
  public static void checkGroupSelection(
      String group, @Nullable Selection stored, @Nullable Selection declared) {
    if (!Objects.equals(stored, declared)) {
      throw TidemarkException.of(
          ErrorCode.INVALID_REQUEST,
          "the offsets of group '%s' are for another 'select': the group has %s, and this member %s; change it with 'tidemark groups set-tables', or reset the group"
              .formatted(
                  group, Objects.toString(stored, "none"), Objects.toString(declared, "none")));
    }
  }
}
