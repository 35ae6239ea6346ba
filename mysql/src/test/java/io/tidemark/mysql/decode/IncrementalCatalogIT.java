package io.tidemark.mysql.decode;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.mysql.catalog.Catalog;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** {@link RecordingSession#refreshCatalog} compares each incremental read with a full one. */
class IncrementalCatalogIT extends RecordingTest {
  private static final int CHILD_COUNT = 10;
  private static final String CHILD_SQL =
      "CREATE TABLE %s (id INT PRIMARY KEY, p INT, v INT AS (id + 1), CHECK (id > 0),"
          + " FOREIGN KEY (p) REFERENCES %s ON DELETE CASCADE)";

  @Test
  void followsStatementsThatChangeTablesWhichTheyDoNotName() throws Exception {
    session.recordChanges(
        "CREATE DATABASE incremental", "CREATE TABLE incremental.parent (id INT PRIMARY KEY)");
    for (int index = 0; index < CHILD_COUNT; index++) {
      session.recordChanges(CHILD_SQL.formatted("child" + index, "incremental.parent (id)"));
    }
    Catalog previous = session.refreshCatalog();
    for (String sql :
        List.of(
            CHILD_SQL.formatted("incremental.`größe`", "incremental.parent (id)"),
            "ALTER TABLE incremental.parent CHANGE id number INT, ALGORITHM = INPLACE",
            "ALTER TABLE incremental.parent RENAME COLUMN number TO id, ALGORITHM = INPLACE",
            "RENAME TABLE incremental.parent TO `親`",
            "ALTER TABLE `親` RENAME TO parent",
            IntStream.range(0, CHILD_COUNT)
                .mapToObj(index -> "child%d TO incremental.moved%d".formatted(index, index))
                .collect(Collectors.joining(", ", "RENAME TABLE ", "")),
            "DROP TABLE incremental.`größe`",
            "/*!40000 DROP DATABASE incremental */")) {
      session.recordChanges(sql);
      Catalog current = session.refreshCatalog();
      assertThat(current).as(sql).isNotEqualTo(previous);
      previous = current;
    }
  }
}
