package io.tidemark.it.differential;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A database with dense foreign keys, triggers and routines. All tables have the same base columns
 * and few distinct values, so that any statement fits any table and rows collide often. Immutable.
 */
final class RandomSchema {
  static final String BASE_COLUMNS = "id, a, b, v, s, ts";
  static final int MAX_ID = 12;

  private static final List<String> ACTIONS =
      List.of("CASCADE", "CASCADE", "CASCADE", "SET NULL", "SET NULL", "RESTRICT", "NO ACTION");
  private static final List<String> GENERATED_COLUMNS =
      List.of(
          "INT AS (v * 2) VIRTUAL",
          "INT AS (v * 2) STORED",
          "VARCHAR(60) AS (CONCAT(s, v)) STORED",
          "DATE AS (DATE(ts)) STORED",
          "INT AS (HOUR(ts)) STORED",
          "INT AS (WEEK(ts)) STORED",
          "DECIMAL(20, 10) AS (v / 7) STORED",
          "VARCHAR(40) AS (MONTHNAME(ts)) STORED");

  /**
   * The leading generated columns depend on no setting. Only they are used beside duplicate rows,
   * whose differing stored values an applier cannot reproduce: see docs/mysql-defects.md.
   */
  private static final int INDEPENDENT_COLUMN_COUNT = 3;

  /** How the rows of a table are identified. */
  enum KeyKind {
    PRIMARY("PRIMARY KEY (id)"),
    COMPOSITE("PRIMARY KEY (id, v)"),
    NULLABLE_UNIQUE("UNIQUE KEY (id)"),
    NON_UNIQUE("KEY (id)"),
    NONE("");

    private final String definition;

    KeyKind(String definition) {
      this.definition = definition;
    }

    boolean isUnique() {
      return this != NON_UNIQUE && this != NONE;
    }

    boolean isReferenceable() {
      return this == PRIMARY || this == NULLABLE_UNIQUE;
    }
  }

  record Table(String name, KeyKind keyKind, boolean isPartitioned) {}

  private final String database;
  private final List<Table> tables = new ArrayList<>();
  private final List<String> definitions = new ArrayList<>();
  private final Map<String, Set<String>> dependentColumnsByTable = new HashMap<>();
  private final Map<String, Set<String>> cascadeColumnsByTable = new HashMap<>();
  private final Set<String> cascadingDeleteTables = new HashSet<>();
  private final boolean allowsUncheckedWrites;

  RandomSchema(String database, Choices choices) {
    this.database = database;
    allowsUncheckedWrites = choices.nextBoolean(50);
    definitions.addAll(List.of("CREATE DATABASE " + database, "USE " + database));
    String idType = choices.selectOne("INT", "INT", "BIGINT UNSIGNED", "VARCHAR(8)");
    for (int index = 0, count = choices.nextInt(3, 6); index < count; index++) {
      KeyKind keyKind =
          index == 0 || choices.nextBoolean(40)
              ? KeyKind.PRIMARY
              : choices.selectOne(List.of(KeyKind.values()));
      Table table = new Table("t" + index, keyKind, index > 1 && choices.nextBoolean(20));
      tables.add(table);
      definitions.add(defineTable(table, idType, choices));
    }
    defineRoutines(choices);
    for (int index = choices.nextInt(0, 3); index > 0; index--) {
      definitions.add(defineTrigger("trigger" + index, choices));
    }
  }

  String getDatabase() {
    return database;
  }

  List<Table> getTables() {
    return tables;
  }

  /** Returns the stored columns of {@code table} whose expressions depend on the session. */
  Set<String> getDependentColumns(String table) {
    return dependentColumnsByTable.getOrDefault(table, Set.of());
  }

  /** Returns the columns of {@code table} that a referential action can update. */
  Set<String> getCascadeColumns(String table) {
    return cascadeColumnsByTable.getOrDefault(table, Set.of());
  }

  boolean hasUniqueIndex(String table) {
    return tables.stream().anyMatch(other -> other.name.equals(table) && other.keyKind.isUnique());
  }

  boolean hasCascadingDelete(String table) {
    return cascadingDeleteTables.contains(table);
  }

  List<String> getDefinitions() {
    return definitions;
  }

  /**
   * Returns whether sessions disable foreign key checks. Otherwise they use READ COMMITTED: with
   * both, MySQL's binlog does not describe the primary.
   */
  boolean allowsUncheckedWrites() {
    return allowsUncheckedWrites;
  }

  String defineTrigger(String name, Choices choices) {
    String event = choices.selectOne("INSERT", "UPDATE", "DELETE");
    String timing = choices.selectOne("BEFORE", "AFTER");
    String body =
        timing.equals("BEFORE") && !event.equals("DELETE") && choices.nextBoolean(50)
            ? choices.selectOne("SET NEW.v = (NEW.v + 1) % 9", "SET NEW.s = REVERSE(NEW.s)")
            : choices.selectOne(
                "INSERT IGNORE INTO $t (id, a, v) VALUES ($row.id, $row.a, $row.v)",
                "REPLACE INTO $t (id, b, v) VALUES ($row.id, $row.b, $row.v)",
                "UPDATE $t SET v = (v + 1) % 9 WHERE id = $row.a",
                "UPDATE IGNORE $t SET id = $row.b WHERE id = $row.a",
                "DELETE FROM $t WHERE id = $row.b");
    List<Table> candidates = new ArrayList<>(tables);
    Table subject = candidates.remove(choices.nextInt(0, candidates.size() - 1));
    return "CREATE TRIGGER %s %s %s ON %s FOR EACH ROW "
            .formatted(name, timing, event, subject.name)
        + body.replace("$t", choices.selectOne(candidates).name)
            .replace("$row", event.equals("DELETE") ? "OLD" : "NEW");
  }

  private String defineTable(Table table, String idType, Choices choices) {
    List<String> parts = new ArrayList<>(List.of("id " + idType, "a " + idType, "b " + idType));
    parts.add("v INT NOT NULL DEFAULT 0");
    parts.add("s " + choices.selectOne("VARCHAR(20)", "TEXT", "CHAR(20) CHARACTER SET latin1"));
    parts.add("ts TIMESTAMP NULL");
    for (int index = choices.nextInt(-1, 2); index > 0; index--) {
      String definition =
          choices.selectOne(
              table.keyKind.isUnique()
                  ? GENERATED_COLUMNS
                  : GENERATED_COLUMNS.subList(0, INDEPENDENT_COLUMN_COUNT));
      parts.add((definition.endsWith("VIRTUAL") ? "virtual" : "g") + index + " " + definition);
      if (GENERATED_COLUMNS.indexOf(definition) >= INDEPENDENT_COLUMN_COUNT) {
        dependentColumnsByTable
            .computeIfAbsent(table.name, name -> new HashSet<>())
            .add("g" + index);
      }
    }
    if (table.keyKind != KeyKind.NONE) {
      parts.add(table.keyKind.definition);
    }
    if (choices.nextBoolean(20)) {
      parts.add("CHECK (v <> 8)");
    }
    if (table.isPartitioned) {
      // MySQL 8.4 crashes if the parent of an update cascade has an indexed virtual column.
      // Without IFNULL, a NULL that MySQL turns into 0 corrupts the index, and then crashes it.
      parts.add("indexed_value INT AS (IFNULL(v, 0) + 1) VIRTUAL, KEY (indexed_value)");
    } else {
      parts.addAll(defineForeignKeys(table, choices));
    }
    return "CREATE TABLE %s (%s)".formatted(table.name, String.join(", ", parts))
        + (table.isPartitioned ? " PARTITION BY KEY (id) PARTITIONS 3" : "");
  }

  private List<String> defineForeignKeys(Table table, Choices choices) {
    List<Table> parents = tables.stream().filter(RandomSchema::isPossibleParent).toList();
    List<String> keys = new ArrayList<>();
    for (String column : List.of("a", "b", "a")) {
      Table parent = choices.selectOne(parents);
      if (choices.nextBoolean(parent.equals(table) ? 15 : keys.isEmpty() ? 85 : 25)) {
        String deleteAction = choices.selectOne(ACTIONS);
        String updateAction = choices.selectOne(ACTIONS);
        if (deleteAction.equals("CASCADE")) {
          cascadingDeleteTables.add(table.name);
        }
        if (deleteAction.equals("SET NULL") || updateAction.matches("CASCADE|SET NULL")) {
          cascadeColumnsByTable.computeIfAbsent(table.name, name -> new HashSet<>()).add(column);
        }
        keys.add(
            "FOREIGN KEY (%s) REFERENCES %s (id) ON DELETE %s ON UPDATE %s"
                .formatted(column, parent.name, deleteAction, updateAction));
      }
    }
    return keys;
  }

  private static boolean isPossibleParent(Table table) {
    return table.keyKind.isReferenceable() && !table.isPartitioned;
  }

  private void defineRoutines(Choices choices) {
    definitions.add(
        """
        CREATE FUNCTION update_row(row_id INT) RETURNS INT DETERMINISTIC MODIFIES SQL DATA
        BEGIN UPDATE %s SET v = (v + 2) %% 9 WHERE id = row_id; RETURN row_id %% 9; END
        """
            .formatted(choices.selectOne(tables).name));
    definitions.add(
        """
        CREATE PROCEDURE move_row(old_id INT, new_id INT) BEGIN
          DECLARE CONTINUE HANDLER FOR SQLSTATE '23000' BEGIN END;
          INSERT INTO %s (id) VALUES (new_id), (old_id);
          UPDATE %s SET a = new_id WHERE a = old_id;
          DELETE FROM %s WHERE id = old_id;
        END
        """
            .formatted(
                choices.selectOne(tables).name,
                choices.selectOne(tables).name,
                choices.selectOne(tables).name));
  }
}
