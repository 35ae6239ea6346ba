package io.tidemark.mysql.testing;

import io.tidemark.protocol.row.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/** Generates a table with random columns and key, and statements for it. Not thread-safe. */
public final class RandomTable {
  /** The session settings that the statements need: any value is accepted, in a non-UTC zone. */
  public static final String SESSION_SQL =
      "SET sql_mode = 'ALLOW_INVALID_DATES', time_zone = '+05:30'";

  private record RandomColumn(
      String name, RandomColumnType type, boolean isKey, String attributes) {
    String toSql() {
      return name + " " + type.sql() + attributes;
    }
  }

  private final TableName name;
  private final RandomValues random;
  private final List<RandomColumn> columns = new ArrayList<>();
  private final String createSql;
  private int nextColumnNumber;

  /** Chooses a definition whose primary key has {@code keyColumnCount} columns. */
  public RandomTable(TableName name, int keyColumnCount, RandomValues random) {
    this.name = name;
    this.random = random;
    StringJoiner primaryKey = new StringJoiner(", ", ", PRIMARY KEY (", ")").setEmptyValue("");
    for (int index = keyColumnCount + random.nextInt(12); index >= 0; index--) {
      RandomColumn column = createColumn(index < keyColumnCount);
      columns.add(random.nextInt(columns.size() + 1), column);
      if (column.isKey) {
        primaryKey.add(column.name + (random.nextChance(5) ? " DESC" : ""));
      }
    }
    // The bucket column lets statements select rows whatever the other columns' types are.
    StringJoiner definitions = new StringJoiner(", ").add("bucket INT NOT NULL");
    columns.forEach(column -> definitions.add(column.toSql()));
    createSql = "CREATE TABLE " + name.toSql() + " (" + definitions + primaryKey + ")";
  }

  public TableName getName() {
    return name;
  }

  public String getCreateSql() {
    return createSql;
  }

  /** Returns an INSERT of {@code rowCount} rows that skips duplicate keys. */
  public String nextInsert(int rowCount) {
    return "INSERT IGNORE" + nextRows(rowCount);
  }

  /** Returns an INSERT, REPLACE, UPDATE or DELETE. */
  public String nextWrite() {
    String condition = " WHERE bucket = " + random.nextInt(8) + " LIMIT 3";
    return switch (random.nextInt(8)) {
      case 0, 1 -> nextInsert(1 + random.nextInt(3));
      case 2 -> "REPLACE" + nextRows(1 + random.nextInt(3));
      case 3 -> "DELETE FROM " + name.toSql() + condition;
      default -> "UPDATE IGNORE " + name.toSql() + " SET " + nextAssignments() + condition;
    };
  }

  /** Returns an ALTER TABLE that adds, drops or renames a column that is not in the key. */
  public String nextAlter() {
    RandomColumn column = random.chooseFrom(columns);
    String operation;
    if (column.isKey || columns.size() < 3 || (random.nextChance(3) && columns.size() < 16)) {
      RandomColumn added = createColumn(false);
      added = new RandomColumn(added.name, added.type, false, random.chooseFrom("", " INVISIBLE"));
      columns.add(added);
      operation = "ADD COLUMN " + added.toSql() + " AFTER " + column.name;
    } else if (random.nextChance(2)) {
      columns.remove(column);
      operation = "DROP COLUMN " + column.name;
    } else {
      String newName = nextColumnName();
      columns.set(
          columns.indexOf(column),
          new RandomColumn(newName, column.type, false, column.attributes));
      operation = "RENAME COLUMN " + column.name + " TO " + newName;
    }
    return "ALTER TABLE "
        + name.toSql()
        + " "
        + operation
        + random.chooseFrom("", ", ALGORITHM = COPY");
  }

  private RandomColumn createColumn(boolean isKey) {
    String attributes =
        (isKey || random.nextChance(3) ? " NOT NULL" : "")
            + (random.nextChance(8) ? " INVISIBLE" : "");
    return new RandomColumn(
        nextColumnName(), RandomColumnType.chooseType(random, isKey), isKey, attributes);
  }

  private String nextColumnName() {
    return TableName.quoteIdentifier(random.chooseFrom("c", "C", "列 `?%s{") + nextColumnNumber++);
  }

  private String nextRows(int rowCount) {
    StringJoiner names = new StringJoiner(", ", " (", ")").add("bucket");
    columns.forEach(column -> names.add(column.name));
    StringJoiner rows = new StringJoiner(", ");
    for (int index = 0; index < rowCount; index++) {
      StringJoiner row = new StringJoiner(", ", "(", ")").add(Integer.toString(random.nextInt(8)));
      columns.forEach(column -> row.add(nextValue(column)));
      rows.add(row.toString());
    }
    return " INTO " + name.toSql() + names + " VALUES " + rows;
  }

  private String nextAssignments() {
    StringJoiner assignments = new StringJoiner(", ").add("bucket = " + random.nextInt(8));
    for (RandomColumn column : columns) {
      if (column.type.sql().equals("JSON") && !random.nextChance(3)) {
        assignments.add(column.name + " = " + nextJsonUpdate(column.name));
      } else if (random.nextChance(4)) {
        assignments.add(column.name + " = " + nextValue(column));
      }
    }
    return assignments.toString();
  }

  /** Returns an expression of the form that MySQL applies in place and can log as a diff. */
  private String nextJsonUpdate(String document) {
    String arguments = "(" + document + ", " + random.nextJsonPath();
    String update =
        random.nextChance(3)
            ? "JSON_REMOVE" + arguments + ")"
            : random.chooseFrom("JSON_SET", "JSON_REPLACE")
                + arguments
                + ", "
                + random.nextJson(random.nextInt(2))
                + ")";
    return random.nextChance(2) ? nextJsonUpdate(update) : update;
  }

  private String nextValue(RandomColumn column) {
    return !column.attributes.contains("NOT NULL") && random.nextChance(8)
        ? "NULL"
        : column.type.valueGenerator().get();
  }
}
