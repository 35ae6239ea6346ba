package io.tidemark.client.internal.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.mysql.testing.TestMysqlServer;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CollationGroupIT {
  private static final String EQUAL_TEXTS_SQL =
      """
      SELECT GROUP_CONCAT(id) FROM texts
      WHERE CONVERT(CONVERT(text USING %1$s) USING utf8mb4) COLLATE utf8mb4_0900_bin = text
      GROUP BY CONVERT(text USING %1$s) COLLATE %2$s HAVING COUNT(*) > 1
      """;

  @Test
  void noCollationEquatesTextsThatAreFoldedDifferently() throws Exception {
    List<String> texts = createTexts();
    try (TestMysqlServer server = TestMysqlServer.start();
        Connection connection = server.openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE DATABASE folding");
      statement.execute("USE folding");
      insertTexts(connection, texts);
      List<String> queries =
          selectValues(
                  connection,
                  "SELECT CONCAT(character_set_name, ' ', collation_name)"
                      + " FROM information_schema.collations WHERE collation_name <> 'binary'")
              .stream()
              .map(names -> EQUAL_TEXTS_SQL.formatted((Object[]) names.split(" ", -1)))
              .toList();
      assertThat(queries).hasSizeGreaterThan(250);
      statement.execute("SET group_concat_max_len = 1000000");
      for (String query : queries) {
        for (String ids : selectValues(connection, query)) {
          List<String> equalTexts =
              Arrays.stream(ids.split(",")).map(id -> texts.get(Integer.parseInt(id))).toList();
          assertThat(equalTexts.stream().map(CollationGroup::foldText).distinct().count())
              .as("folded forms of %s in %s", equalTexts, query)
              .isOne();
        }
      }
    }
  }

  /** Returns each verified character, and the ASCII strings that may be expansions of one. */
  private static List<String> createTexts() {
    List<String> ascii = listCharacters(' ', '~');
    List<String> letters = listCharacters('a', 'z');
    // Hungarian doubles a digraph by repeating its first letter.
    Stream<String> digraphs =
        Stream.of("cs", "dz", "dzs", "gy", "ly", "ny", "sz", "ty", "zs")
            .flatMap(digraph -> Stream.of(digraph + digraph, digraph.charAt(0) + digraph));
    return Stream.of(
            Stream.of(""),
            listCharacters(0, Character.MAX_VALUE).stream(),
            concatenatePairs(ascii, ascii).stream(),
            concatenatePairs(concatenatePairs(letters, letters), letters).stream(),
            digraphs)
        .flatMap(stream -> stream)
        .filter(text -> CollationGroup.foldText(text) != null)
        .toList();
  }

  private static List<String> listCharacters(int first, int last) {
    return IntStream.rangeClosed(first, last).mapToObj(Character::toString).toList();
  }

  private static List<String> concatenatePairs(List<String> prefixes, List<String> suffixes) {
    return prefixes.stream().flatMap(prefix -> suffixes.stream().map(prefix::concat)).toList();
  }

  private static void insertTexts(Connection connection, List<String> texts) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(
          "CREATE TABLE texts (id INT PRIMARY KEY, text VARCHAR(8) COLLATE utf8mb4_0900_bin)");
    }
    List<String> rows = IntStream.range(0, texts.size()).mapToObj(id -> "(" + id + ", ?)").toList();
    try (PreparedStatement insert =
        connection.prepareStatement("INSERT texts VALUES " + String.join(",", rows))) {
      for (int id = 0; id < texts.size(); id++) {
        insert.setString(id + 1, texts.get(id));
      }
      insert.execute();
    }
  }

  private static List<String> selectValues(Connection connection, String sql) throws SQLException {
    List<String> values = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      while (result.next()) {
        values.add(result.getString(1));
      }
    }
    return values;
  }
}
