package io.tidemark.it.differential;

import static io.tidemark.it.differential.RandomSchema.BASE_COLUMNS;
import static io.tidemark.it.differential.RandomSchema.MAX_ID;
import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Generates one session's statements for a {@link RandomSchema}. Many fail. Not thread-safe. */
final class RandomStatements {
  /** Stands for the insert of a unique row, which shows whether the transaction was saved. */
  static final String RECEIPT = "RECEIPT";

  private static final Pattern PLACEHOLDER = Pattern.compile("\\$([a-z]+)");
  private static final List<String> WRITES =
      List.of(
          "INSERT INTO $table ($columns) VALUES $rows",
          "INSERT IGNORE INTO $table ($columns) VALUES $rows, $rows",
          "INSERT IGNORE INTO $table ($columns) VALUES $rows, $rows",
          "INSERT IGNORE INTO $table ($columns) VALUES $rows, $rows, $rows",
          "INSERT IGNORE INTO $table (id, v, ts) VALUES ($id, NULL, '')",
          "INSERT IGNORE INTO $table ($columns) SELECT $columns FROM $table WHERE $where LIMIT 5",
          "INSERT INTO $table ($columns) VALUES $rows ON DUPLICATE KEY UPDATE $set",
          "REPLACE INTO $table ($columns) VALUES $rows",
          "REPLACE INTO $table ($columns) SELECT $columns FROM $table WHERE $where LIMIT 3",
          "UPDATE $ignore $table SET $set WHERE $where",
          "UPDATE $ignore $table SET $set, $set WHERE $where",
          "UPDATE $ignore $table SET id = id + 1 WHERE id >= $id AND id < 14 ORDER BY id DESC",
          "UPDATE $table SET v = update_row($id) WHERE $where LIMIT 2",
          "UPDATE $ignore $table x JOIN $table y ON y.a = x.id SET x.v = $value, y.s = $text",
          "UPDATE $ignore $table x JOIN $table y ON y.a = x.id SET x.id = $id, y.v = $value"
              + " WHERE x.id = $id",
          "DELETE $ignore FROM $table WHERE $where",
          "DELETE FROM $table WHERE $where ORDER BY v LIMIT 1",
          "DELETE $ignore x, y FROM $table x JOIN $table y ON y.a = x.id WHERE x.id % 4 = $value",
          "DELETE y, x FROM $table x LEFT JOIN $table y ON y.b = x.id WHERE x.id = $id",
          "SELECT update_row($id)",
          "CALL move_row($id, $id)");
  private static final List<String> SCHEMA_CHANGES =
      List.of(
          "ALTER TABLE $table ADD COLUMN extra INT DEFAULT 7",
          "ALTER TABLE $table DROP COLUMN extra",
          "ALTER TABLE $table ADD INDEX by_value (v, b)",
          "ALTER TABLE $table DROP INDEX by_value",
          "ALTER TABLE $table MODIFY ts TIMESTAMP NULL AFTER v",
          "ALTER TABLE $table FORCE",
          "ALTER TABLE $table ENGINE = InnoDB, ALGORITHM = COPY",
          "ALTER TABLE $table REBUILD PARTITION p1",
          "OPTIMIZE TABLE $table",
          "ANALYZE TABLE $table",
          "TRUNCATE TABLE $table",
          "CREATE OR REPLACE VIEW first_view AS SELECT id, v FROM $table",
          "DROP TRIGGER IF EXISTS trigger1",
          "DROP TABLE IF EXISTS copied",
          "CREATE TABLE copied SELECT $columns FROM $table");
  private static final List<String> SETTINGS =
      List.of(
          "time_zone = DEFAULT",
          "time_zone = '+09:30'",
          "time_zone = '-08:00'",
          "sql_mode = DEFAULT",
          "sql_mode = ''",
          "sql_mode = 'ANSI'",
          "sql_mode = 'TRADITIONAL'",
          "NAMES latin1",
          "NAMES utf8mb4",
          "div_precision_increment = $value",
          "default_week_format = $value",
          "lc_time_names = 'de_DE'",
          "sql_quote_show_create = 0",
          "sql_quote_show_create = 1");

  private final RandomSchema schema;
  private final Choices choices;
  private final String sessionName;
  private List<RandomSchema.Table> usableTables;
  private int xaCount;

  RandomStatements(RandomSchema schema, String sessionName, Choices choices) {
    this.schema = schema;
    this.sessionName = sessionName;
    this.choices = choices;
    usableTables = schema.getTables();
  }

  /** Returns statements after which the session has no transaction and no lock. */
  List<String> nextScript() {
    int percentile = choices.nextInt(0, 99);
    if (percentile < 62) {
      return List.of(nextWrite());
    } else if (percentile < 72) {
      return List.of(nextSetting());
    } else if (percentile < 86) {
      return wrapTransaction(List.of("BEGIN"), List.of(nextOutcome()));
    } else if (percentile < 91) {
      return nextXaTransaction();
    } else if (percentile < 93) {
      return nextLockedTransaction();
    } else if (percentile < 95) {
      return nextTemporaryTableUse();
    }
    return List.of(
        choices.nextBoolean(10)
            ? schema.defineTrigger("trigger1", choices)
            : expandTemplate(choices.selectOne(SCHEMA_CHANGES)));
  }

  private String nextWrite() {
    return expandTemplate(choices.selectOne(WRITES));
  }

  private String nextOutcome() {
    return choices.nextBoolean(85) ? "COMMIT" : "ROLLBACK";
  }

  private String nextSetting() {
    if (choices.nextBoolean(65)) {
      return "SET " + expandTemplate(choices.selectOne(SETTINGS));
    }
    return schema.allowsUncheckedWrites()
        ? "SET foreign_key_checks = " + choices.selectOne("0", "1", "1")
        : "SET SESSION transaction_isolation = "
            + choices.selectOne("'READ-COMMITTED'", "'REPEATABLE-READ'", "'SERIALIZABLE'");
  }

  private List<String> nextXaTransaction() {
    String xid = " '" + sessionName + "-" + xaCount++ + "'";
    return wrapTransaction(
        List.of("XA START" + xid),
        choices.nextBoolean(25)
            ? List.of("XA END" + xid, "XA COMMIT" + xid + " ONE PHASE")
            : List.of("XA END" + xid, "XA PREPARE" + xid, "XA " + nextOutcome() + xid));
  }

  /** Rows that MySQL omits under the lock of one table quarantine only a part of the schema. */
  private List<String> nextLockedTransaction() {
    if (choices.nextBoolean(75)) {
      usableTables = List.of(choices.selectOne(schema.getTables()));
    }
    String locks =
        usableTables.stream().map(table -> table.name() + " WRITE").collect(joining(", "));
    List<String> statements =
        wrapTransaction(
            List.of("SET autocommit = 0", "LOCK TABLES " + locks + ", " + sessionName + " WRITE"),
            List.of(nextOutcome(), "UNLOCK TABLES", "SET autocommit = 1"));
    usableTables = schema.getTables();
    return statements;
  }

  private List<String> nextTemporaryTableUse() {
    return Stream.of(
            "CREATE TEMPORARY TABLE staged (id INT, a INT, v INT) ENGINE = "
                + choices.selectOne("InnoDB", "MEMORY"),
            "BEGIN",
            "INSERT INTO staged SELECT id, a, v FROM $table WHERE $where LIMIT 3",
            "REPLACE INTO $table (id, a, v) SELECT * FROM staged",
            "UPDATE $table x JOIN staged y ON y.a = x.id SET x.v = $value, y.v = $value",
            "DROP TEMPORARY TABLE IF EXISTS staged",
            nextOutcome())
        .map(this::expandTemplate)
        .toList();
  }

  private List<String> wrapTransaction(List<String> start, List<String> end) {
    List<String> statements = new ArrayList<>(start);
    for (int count = choices.nextInt(1, 6); count > 0; count--) {
      statements.add(
          switch (choices.nextInt(0, 11)) {
            case 0, 1 -> "SAVEPOINT point" + choices.nextInt(1, 2);
            case 2 -> "ROLLBACK TO point" + choices.nextInt(1, 2);
            case 3 -> nextSetting();
            default -> nextWrite();
          });
    }
    if (choices.nextBoolean(80)) {
      statements.add(RECEIPT);
    }
    statements.addAll(end);
    return statements;
  }

  private String expandTemplate(String template) {
    return PLACEHOLDER
        .matcher(template)
        .replaceAll(match -> Matcher.quoteReplacement(expandTemplate(nextPart(match.group(1)))));
  }

  private String nextPart(String placeholder) {
    return switch (placeholder) {
      case "table" -> choices.selectOne(usableTables).name();
      case "columns" -> BASE_COLUMNS;
      case "ignore" -> choices.selectOne("", "", "IGNORE");
      case "id" -> String.valueOf(choices.nextInt(1, MAX_ID));
      case "reference" -> choices.nextBoolean(30) ? "NULL" : "$id";
      case "value" -> String.valueOf(choices.nextInt(0, 8));
      case "text" ->
          choices.selectOne("NULL", "''", "'USD'", "'CHF'", "'usd'", "_utf8mb4 X'6372C3A86D65'");
      case "time" ->
          "'2027-01-%02d %02d:30:00'".formatted(choices.nextInt(1, 4), choices.nextInt(0, 23));
      case "rows" ->
          (choices.nextBoolean(5) ? "(NULL" : "($id")
              + ", $reference, $reference, $value, $text, $time)"
              + (choices.nextBoolean(45) ? ", $rows" : "");
      case "set" ->
          choices.selectOne(
              "id = $id",
              "a = $reference",
              "b = $reference",
              "v = (v + 1) % 9",
              "s = $text",
              "ts = $time");
      case "where" ->
          choices.selectOne(
              "id = $id", "id IN ($id, $id, $id)", "a = $id", "v = $value", "b > $id");
      default -> throw new IllegalArgumentException("unknown placeholder $" + placeholder);
    };
  }
}
