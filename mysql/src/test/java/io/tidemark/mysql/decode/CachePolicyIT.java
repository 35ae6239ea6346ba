package io.tidemark.mysql.decode;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.mysql.catalog.CachePolicy;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.TableSchema;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks what a {@link CachePolicy} concludes without MySQL against MySQL. */
class CachePolicyIT extends RecordingTest {

  @ParameterizedTest
  @ValueSource(
      strings = {
        "latin1_swedish_ci",
        "ascii_general_ci",
        "utf8mb3_general_ci",
        "utf8mb4_general_ci",
        "utf8mb4_bin",
        "latin1_bin",
        "ascii_bin",
        "utf8mb3_bin",
        "utf8mb3_unicode_ci",
        "utf8mb4_unicode_ci",
        "utf8mb4_unicode_520_ci",
        "utf8mb4_0900_ai_ci",
        "utf8mb4_0900_as_cs",
        "utf8mb4_0900_as_ci",
        "utf8mb4_0900_bin"
      })
  void comparesTextAsMysqlDoes(String collation) throws Exception {
    List<String> texts = new ArrayList<>(List.of("", "a ", "a\t", "é", "ß", "ss", "ch", "aa"));
    IntStream.rangeClosed(0, 127).forEach(code -> texts.add(Character.toString(code)));
    Random random = new Random(20270108);
    String alphabet = "aAbBzZ09 _-[~";
    while (texts.size() < 400) {
      texts.add(
          random
              .ints(2 + random.nextInt(2), 0, alphabet.length())
              .mapToObj(index -> alphabet.substring(index, index + 1))
              .collect(Collectors.joining()));
    }
    assertComparisonsAgree(
        "VARCHAR(9) COLLATE " + collation,
        texts.stream()
            .map(text -> "_utf8mb4 x'" + HexFormat.of().formatHex(text.getBytes(UTF_8)) + "'")
            .toList());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          BIGINT | -300;-1;0;9;10;300
          BIGINT UNSIGNED | 1;9223372036854775807;18446744073709551615
          DECIMAL(6,2) | -10;-9.5;-0.0;0;9.5;10
          VARBINARY(3) | x'';x'00';x'20';x'7f';x'80';x'8000'
          TIME(1) | '-100:00:00';'-99:00:00';'-00:00:00.5';0;'99:00:00';'100:00:00'
          DATETIME(2) | 0;'0999-01-01';'2026-01-02 03:04:05.5';'2026-01-02 03:04:05.05'
          """)
  void comparesOtherTypesAsMysqlDoes(String type, String literals) throws Exception {
    assertComparisonsAgree(type, List.of(literals.split(";", -1)));
  }

  @Test
  void logsTheSelectedValuesOfVirtualColumnsThatNoSessionAffects() throws Exception {
    session.recordChanges(
        """
        CREATE TABLE t (id INT PRIMARY KEY, n INT, document JSON, note TEXT,
          product BIGINT AS (n * 2), name TEXT AS (document->>'$.name'), part JSON AS (document->'$.a'),
          label VARCHAR(20) AS (UPPER(LEFT(note, 3))), derived INT AS (product + 1), KEY (label))
        """,
        "CREATE TRIGGER add_one BEFORE UPDATE ON t FOR EACH ROW SET NEW.n = NEW.n + 1");
    session.refreshCatalog();
    for (String sql :
        List.of(
            "INSERT INTO t (id, n, document, note) VALUES (2, 3, JSON_OBJECT('name', 'long name', 'a', 1), 'abcd')",
            "UPDATE t SET note = REPEAT('x', 20000)",
            "UPDATE t SET document = JSON_SET(document, '$.name', 'new')",
            "INSERT INTO t (id) VALUES (2) ON DUPLICATE KEY UPDATE n = 7",
            "UPDATE t JOIN (SELECT 2 AS id) AS other USING (id) SET n = 9",
            "REPLACE INTO t (id, n, note) VALUES (2, 1, 'r')")) {
      Change change = session.recordChanges(sql).get(0);
      assertThat(change.cachePolicy().hasExactImages()).isTrue();
      assertThat(session.selectRows("t")).as(sql).containsExactly(change.after());
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DO 0",
        "CREATE TRIGGER x AFTER INSERT ON t FOR EACH ROW DO 0",
        "CREATE TRIGGER x BEFORE INSERT ON t FOR EACH ROW DO 0",
        "CREATE TRIGGER x BEFORE UPDATE ON t FOR EACH ROW DO 0"
      })
  void trustsNoVirtualValueThatMysqlComputedBeforeItAdjustedAnOperand(String triggerSql)
      throws Exception {

    session.recordChanges(
        "SET sql_mode = ''",
        """
      CREATE TABLE t (id INT PRIMARY KEY, n TINYINT NOT NULL, s VARCHAR(3) NOT NULL,
        e ENUM('a', 'b') NOT NULL, j JSON NOT NULL, d DECIMAL(3,1) NOT NULL DEFAULT (1 + 1),
        vn INT AS (IFNULL(n, 7)), vs VARCHAR(9) AS (CONCAT(s, 'x')), ve VARCHAR(9) AS (CONCAT(e, 'x')),
        vj VARCHAR(20) AS (JSON_TYPE(j)), vd DECIMAL(9,3) AS (d * 2))
      """,
        triggerSql);
    session.refreshCatalog();
    List<String> wrongImages = new ArrayList<>();
    for (String sql :
        List.of(
            "INSERT INTO t (id) VALUES (1)",
            "INSERT IGNORE INTO t (id, n, s, e, j, d) VALUES (2, NULL, 's', 'b', '1', 1), (3, 1, NULL, 'b', '1', 1), (4, 1, 's', NULL, '1', 1), (5, 1, 's', 'b', NULL, 1), (6, 1, 's', 'b', '1', NULL)",
            "INSERT INTO t (id, n, s, e, j, d) VALUES (7, 999, 'long text', 'b', '1', 1.55)",
            "INSERT INTO t (id, n) SELECT 8, NULL",
            "UPDATE t SET n = NULL WHERE id = 3",
            "UPDATE t JOIN (SELECT 4 AS id) AS other USING (id) SET n = NULL",
            "INSERT IGNORE INTO t (id) VALUES (7) ON DUPLICATE KEY UPDATE s = NULL")) {
      for (Change change : session.recordChanges(sql)) {
        if (change.cachePolicy().hasExactImages()
            && !session.selectRows("t").contains(change.after())) {
          wrongImages.add(change.after().toString());
        }
      }
    }
    assertThat(wrongImages).isEmpty();
  }

  private void assertComparisonsAgree(String type, List<String> literals) throws Exception {
    session.recordChanges(
        "SET sql_mode = ''",
        "CREATE TABLE source (v " + type + ")",
        "CREATE TABLE t (id SERIAL PRIMARY KEY, v " + type + ", sort_rank INT)",
        "INSERT INTO source VALUES (" + String.join("),(", literals) + ")");
    List<Change> changes =
        session.recordChanges(
            "INSERT INTO t (v, sort_rank) SELECT v, DENSE_RANK() OVER (ORDER BY v) FROM source");
    CachePolicy policy = changes.get(0).cachePolicy();
    TableSchema schema = changes.get(0).schema();
    assertThat(session.describeTable("t").getCachePolicy()).isEqualTo(policy);
    int decidedCount = 0;
    for (Change first : changes) {
      for (Change second : changes) {
        Key firstKey = first.after().selectColumns(List.of("v"));
        Key secondKey = second.after().selectColumns(List.of("v"));
        int expectedOrder = Integer.compare(first.after().getInt(2), second.after().getInt(2));
        Integer order = policy.compareKeys(schema, firstKey, secondKey);
        Key firstForm = policy.toCollationKey(schema, firstKey);
        Key secondForm = policy.toCollationKey(schema, secondKey);
        if (order != null) {
          assertThat(Integer.signum(order))
              .as("%s and %s", firstKey, secondKey)
              .isEqualTo(expectedOrder);
        }
        if (firstForm != null && secondForm != null) {
          assertThat(firstForm.equals(secondForm))
              .as("%s = %s", firstKey, secondKey)
              .isEqualTo(expectedOrder == 0);
          decidedCount++;
        }
      }
    }
    assertThat(decidedCount).isGreaterThan(changes.size() * changes.size() / 2);
  }
}
