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

  private void createTable(String definition) throws Exception {
    session.recordChanges("CREATE TABLE " + definition);
    session.refreshCatalog();
  }
}
