package io.tidemark.mysql.decode;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.mysql.catalog.CachePolicy;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.charset.Collation;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the changes that stand for rows which foreign key actions modify without logging them. */
class CascadeIT extends RecordingTest {
  @BeforeEach
  void createParent() throws Exception {
    session.recordChanges(
        "CREATE TABLE orders (id INT PRIMARY KEY, code CHAR(9), UNIQUE (code, id))",
        "INSERT INTO orders VALUES (1, 'a')");
  }

  @Test
  void namesChildColumnsAndValues() throws Exception {
    createTable(
        "item (o INT, c VARCHAR(20), FOREIGN KEY (c, o) REFERENCES orders (CODE, id) ON DELETE CASCADE ON UPDATE CASCADE)");
    assertThat(summarizeChanges("UPDATE orders SET id = 2"))
        .containsExactly(
            "d shop.orders [1, a]", "c shop.orders [2, a]", "cascade shop.item [a, 1] [a, 2]");
    Change cascade = session.recordChanges("DELETE FROM orders").get(1);
    assertThat(cascade.before()).hasToString("shop.item{c=a, o=2}");
    assertThat(cascade.after()).isNull();
  }

  @ParameterizedTest
  @CsvSource({"b7c1, true", "José, true", "a?, false"})
  void givesExactValuesForATextKey(String code, boolean isExact) throws Exception {
    createTable("cart (id CHAR(36) PRIMARY KEY)");
    createTable("entry (c CHAR(36), FOREIGN KEY (c) REFERENCES cart (id) ON DELETE CASCADE)");
    session.recordChanges("INSERT INTO cart VALUES ('" + code + "')");

    Change cascade = session.recordChanges("DELETE FROM cart").get(1);

    assertThat(cascade.before()).hasToString("shop.entry{c=" + code + "}");
    assertThat(cascade.exactParent() != null).isEqualTo(isExact);
  }

  @Test
  void cachesNoRowOfCreateTableSelect() throws Exception {
    assertThat(
            session.recordChanges(
                "SET time_zone = '+09:00'",
                "CREATE TABLE t (id INT PRIMARY KEY, at TIMESTAMP NULL, day DATE AS (DATE(at)))"
                    + " SELECT 1 id, '2027-01-02 01:00:00' at"))
        .extracting(Change::cachePolicy)
        .containsExactly(CachePolicy.NONE, CachePolicy.NONE);
  }

  @Test
  void refusesOnlyTheChangesOfARowThatIsTooLarge() throws Exception {
    createTable("item (o INT, FOREIGN KEY (o) REFERENCES orders (id) ON UPDATE CASCADE)");
    session.recordChanges("ALTER TABLE orders ADD scan BLOB DEFAULT (REPEAT('x', 30000))");
    byte[] events =
        session.recordEvents(
            "BEGIN",
            "UPDATE orders SET id = 2",
            "INSERT INTO orders VALUES (3, 'c', NULL)",
            "COMMIT");
    try (ChangeReader reader = session.openStreamedChanges(events)) {
      reader.setMaxRowBytes(20_000);
      assertThatThrownBy(reader::next).as("delete").isInstanceOf(RowTooLargeException.class);
      assertThatThrownBy(reader::next).as("create").isInstanceOf(RowTooLargeException.class);
      assertThat(reader.readAll())
          .map(change -> String.valueOf(change.after()))
          .containsExactly("shop.item{o=2}", "shop.orders{id=3, code=c, scan=null}");
    }
  }

  @Test
  void reportsSetNullAsNullValues() throws Exception {
    createTable("item (o INT, FOREIGN KEY (o) REFERENCES orders (id) ON DELETE SET NULL)");
    assertThat(summarizeChanges("REPLACE INTO orders VALUES (1, 'b')"))
        .containsExactly(
            "d shop.orders [1, a]", "cascade shop.item [1] [null]", "c shop.orders [1, b]");
  }

  @Test
  void omitsCascadesThatCannotHappen() throws Exception {
    createTable("item (o INT, FOREIGN KEY (o) REFERENCES orders (id) ON UPDATE CASCADE)");
    createTable(
        "note (o INT, c CHAR(9), FOREIGN KEY (c, o) REFERENCES orders (code, id) ON DELETE CASCADE)");
    assertThat(
            summarizeChanges(
                "UPDATE orders SET code = NULL",
                "SET foreign_key_checks = OFF",
                "UPDATE orders SET id = 2",
                "SET foreign_key_checks = ON",
                "DELETE FROM orders"))
        .hasSize(4)
        .noneMatch(change -> change.startsWith("cascade"));
  }

  @Test
  void followsForeignKeysTransitively() throws Exception {
    createTable(
        "item (id INT PRIMARY KEY, o INT UNIQUE, FOREIGN KEY (o) REFERENCES orders (id) ON DELETE CASCADE ON UPDATE CASCADE)");
    createTable(
        "known (o INT, FOREIGN KEY (o) REFERENCES item (o) ON DELETE CASCADE ON UPDATE CASCADE)");
    createTable(
        "unknown (i INT, FOREIGN KEY (i) REFERENCES item (id) ON DELETE CASCADE ON UPDATE CASCADE)");
    assertThat(summarizeChanges("UPDATE orders SET id = 2"))
        .containsExactly(
            "d shop.orders [1, a]",
            "c shop.orders [2, a]",
            "cascade shop.item [1] [2]",
            "cascade shop.known [1] [2]");
    assertThat(summarizeChanges("DELETE FROM orders"))
        .containsExactly(
            "d shop.orders [2, a]",
            "cascade shop.item [2]",
            "cascade shop.known [2]",
            "cascade shop.unknown");
  }

  @Test
  void terminatesOnSelfReference() throws Exception {
    createTable(
        "tree (id INT PRIMARY KEY, parent INT, FOREIGN KEY (parent) REFERENCES tree (id) ON DELETE CASCADE)");
    session.recordChanges("INSERT INTO tree VALUES (1, NULL), (2, 1), (3, 2)");
    assertThat(summarizeChanges("DELETE FROM tree WHERE id = 1"))
        .containsExactly("d shop.tree [1, null]", "cascade shop.tree [1]", "cascade shop.tree");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          KEY | DELETE FROM orders                     | UPDATE item SET n = 1 | u shop.item [7, null, 0] [7, null, 1]
          KEY | UPDATE orders SET id = 3 WHERE id = 1  | UPDATE item SET n = 1 | u shop.item [7, 3, 0] [7, 3, 1]
          KEY | DELETE FROM orders WHERE id = 1        | UPDATE item SET o = 2 | u shop.item [7, null, 0] [7, 2, 0]
          KEY | DELETE FROM orders WHERE id = 2        | UPDATE item SET n = 1 | u shop.item [7, 1, 0] [7, 1, 1]
          NULL | DELETE FROM orders                    | UPDATE item SET n = 1 | u shop.item [7, null, 0] [7, null, 1]
          NULL | DELETE FROM orders                    | DELETE FROM item      | d shop.item [7, null, 0]
          KEY | UPDATE orders SET id = id - 1          | DELETE FROM item      | d shop.item [7, 1, 0]
          """)
  void appliesATriggersCascadeToTheRowThatItsStatementHasRead(
      String idOption, String triggerSql, String sql, String expectedChange) throws Exception {
    createItem(idOption);
    session.recordChanges(
        "CREATE TRIGGER on_update BEFORE UPDATE ON item FOR EACH ROW " + triggerSql,
        "CREATE TRIGGER on_delete BEFORE DELETE ON item FOR EACH ROW " + triggerSql);

    assertThat(summarizeChanges(sql)).endsWith(expectedChange, "cascade shop.item");
    if (expectedChange.startsWith("u")) {
      assertThat(expectedChange).endsWith(session.selectRows("item").get(0).getValues().toString());
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a | u shop.item [7, null, 0] [7, null, 1]
          A | u shop.item [7, null, 0] [7, null, 1]
          b | u shop.item [7, b, 0] [7, b, 1]
          """)
  void comparesTheTextOfARowThatItsStatementHasReadByCollation(String code, String expectedChange)
      throws Exception {
    createTable("codes (code VARCHAR(9) KEY)");
    createTable(
        "item (id INT KEY, c VARCHAR(20), n INT, FOREIGN KEY (c) REFERENCES codes (code) ON DELETE SET NULL)");
    session.recordChanges(
        "INSERT INTO codes VALUES ('a'), ('b')",
        "INSERT INTO item VALUES (7, '" + code + "', 0)",
        "CREATE TRIGGER on_update BEFORE UPDATE ON item FOR EACH ROW DELETE FROM codes WHERE code = 'a'");

    assertThat(summarizeChanges("UPDATE item SET n = 1"))
        .endsWith(expectedChange, "cascade shop.item");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          DELETE FROM slot WHERE x = 1             | y = 2         | [7, null, 2]
          DELETE FROM slot WHERE x = 1             | x = 1, y = 2  | [7, null, 2]
          DELETE FROM slot WHERE x = 1             | id = 8, y = 2 | [8, null, 2]
          UPDATE slot SET x = 3 WHERE x = 1        | y = 2         | [7, 3, 2]
          UPDATE slot SET x = 4, y = 2 WHERE x = 1 | x = 3         | [7, 3, 2]
          DELETE FROM slot WHERE x = 1             | x = 3, y = 2  | [7, 3, 2]
          """)
  void appliesATriggersCascadeToTheUnchangedColumnsOfACompositeKey(
      String triggerSql, String assignments, String expectedRow) throws Exception {
    createTable("slot (x INT, y INT, PRIMARY KEY (x, y))");
    createTable(
        "item (id INT KEY, x INT, y INT, FOREIGN KEY (x, y) REFERENCES slot (x, y) ON DELETE SET NULL ON UPDATE CASCADE)");
    session.recordChanges(
        "INSERT INTO slot VALUES (1, 1), (3, 2)",
        "INSERT INTO item VALUES (7, 1, 1)",
        "CREATE TRIGGER on_update BEFORE UPDATE ON item FOR EACH ROW " + triggerSql);

    List<String> changes = summarizeChanges("UPDATE item SET " + assignments);

    assertThat(session.selectRows("item").get(0).getValues()).hasToString(expectedRow);
    assertThat(changes.get(changes.size() - 2)).endsWith(expectedRow);
  }

  @Test
  void keepsTheValuesOfARowThatWasReadAfterTheCascade() throws Exception {
    createItem("KEY");
    assertThat(
            summarizeChanges(
                "UPDATE orders JOIN item SET orders.id = 3, n = 1 WHERE orders.id = 2"))
        .contains("u shop.item [7, 1, 0] [7, 1, 1]");
    session.recordChanges(
        "CREATE TRIGGER on_delete AFTER DELETE ON orders FOR EACH ROW UPDATE item SET n = 2");

    assertThat(
            summarizeChanges(
                "BEGIN",
                "UPDATE orders SET id = 4 WHERE id = 1",
                "UPDATE orders SET id = 1 WHERE id = 4",
                "DELETE FROM orders WHERE id = 3",
                "COMMIT"))
        .contains("u shop.item [7, 1, 1] [7, 1, 2]");
  }

  @Test
  void trustsLoggedRowsUnlessAVirtualColumnDependsOnTheSession() throws Exception {
    createTable("restricted (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES orders (id))");
    createTable(
        "cascading (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES orders (id) ON DELETE CASCADE)");
    createTable("computed (id INT PRIMARY KEY, v INT AS (id + 1) VIRTUAL INVISIBLE)");
    createTable("zoned (id INT PRIMARY KEY, t TIMESTAMP, v INT AS (HOUR(t)) VIRTUAL)");
    assertCachePolicy("restricted", new CachePolicy(List.of(Collation.BYTES), true, Set.of()));
    assertCachePolicy(
        "cascading", new CachePolicy(List.of(Collation.BYTES), true, Set.of(List.of("id"))));
    assertCachePolicy(
        "computed", new CachePolicy(List.of(Collation.BYTES, Collation.BYTES), true, Set.of()));
    assertCachePolicy(
        "zoned",
        new CachePolicy(
            List.of(Collation.BYTES, Collation.BYTES, Collation.UNKNOWN), false, Set.of()));
  }

  @Test
  void tracksEachKindOfCatalogChangeIncrementally() throws Exception {
    Catalog previous = session.refreshCatalog();
    for (String ddl :
        List.of(
            "CREATE TABLE a (o INT, CONSTRAINT fk FOREIGN KEY (o) REFERENCES orders (id) ON DELETE CASCADE)",
            "ALTER TABLE a MODIFY o INT NOT NULL, ALGORITHM = INPLACE",
            "ALTER TABLE a RENAME COLUMN o TO p, ALGORITHM = INPLACE",
            "ALTER TABLE orders RENAME COLUMN id TO number, ALGORITHM = INPLACE",
            "RENAME TABLE orders TO purchases",
            "ALTER TABLE a ADD v INT AS (1)",
            "CREATE TABLE b LIKE a",
            "ALTER TABLE a RENAME c",
            "ALTER TABLE c DROP FOREIGN KEY fk",
            "DROP TABLE b",
            "DROP DATABASE shop")) {
      session.recordChanges(ddl);
      Catalog current = session.refreshCatalog();
      assertThat(current).as(ddl).isNotEqualTo(previous);
      previous = current;
    }
  }

  private void assertCachePolicy(String table, CachePolicy expectedPolicy) throws Exception {
    assertThat(session.recordChanges("INSERT INTO " + table + " (id) VALUES (1)"))
        .map(Change::cachePolicy)
        .containsExactly(expectedPolicy);
    assertThat(session.describeTable(table).getCachePolicy()).isEqualTo(expectedPolicy);
  }

  @Test
  void keepsAnUpdateAfterACascadeWithUnknownValues() throws Exception {
    createTable("area (id INT KEY, p INT, FOREIGN KEY (p) REFERENCES area (id) ON DELETE CASCADE)");
    createTable(
        "item (id INT, a INT, n INT, FOREIGN KEY (a) REFERENCES area (id) ON DELETE SET NULL)");
    session.recordChanges(
        "INSERT INTO area VALUES (1, NULL), (2, NULL)",
        "INSERT INTO item VALUES (7, 1, 0)",
        "CREATE TRIGGER on_delete AFTER DELETE ON area FOR EACH ROW UPDATE item SET n = 1");

    assertThat(summarizeChanges("DELETE FROM area WHERE id = 2"))
        .contains("u shop.item [7, 1, 0] [7, 1, 1]");
  }

  private void createItem(String idOption) throws Exception {
    createTable(
        "item (id INT "
            + idOption
            + ", o INT, n INT, FOREIGN KEY (o) REFERENCES orders (id) ON DELETE SET NULL ON UPDATE CASCADE)");
    session.recordChanges(
        "INSERT INTO orders VALUES (2, 'b')", "INSERT INTO item VALUES (7, 1, 0)");
  }

  private void createTable(String definition) throws Exception {
    session.recordChanges("CREATE TABLE " + definition);
    session.refreshCatalog();
  }
}
