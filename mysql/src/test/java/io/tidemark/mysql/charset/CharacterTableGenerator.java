package io.tidemark.mysql.charset;

import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.function.BiConsumer;
import java.util.zip.GZIPOutputStream;

/**
 * Records the resources of {@link CharacterTable} from a MySQL server. The arguments are a JDBC URL
 * and the output directory.
 */
final class CharacterTableGenerator {
  private static final String ONE_BYTE = "SELECT CHAR(n) AS code FROM bytes";
  private static final String TWO_BYTES = "SELECT CHAR(a.n, b.n) AS code FROM bytes a, bytes b";
  private static final String ONE_OR_TWO_BYTES =
      ONE_BYTE + " UNION ALL " + TWO_BYTES + " WHERE a.n > 127";

  private CharacterTableGenerator() {}

  public static void main(String[] arguments) throws IOException, SQLException {
    try (Connection connection = DriverManager.getConnection(arguments[0])) {
      for (CharacterSet characterSet : CharacterSet.values()) {
        if (characterSet.getEncoding().needsTable()) {
          Path file = Path.of(arguments[1], characterSet.getSqlName() + ".gz");
          try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
            output.write(buildTable(connection, characterSet).getBytes(UTF_16BE));
          }
        }
      }
    }
  }

  private static String buildTable(Connection connection, CharacterSet characterSet)
      throws SQLException {
    StringBuilder table = new StringBuilder();
    forEachCharacter(
        connection,
        characterSet,
        (stored, utf8) -> {
          int code = characterSet.getEncoding().readCode(stored, 0, stored.length);
          if (code < Encoding.FIRST_SUPPLEMENTARY_CODE) {
            while (table.length() <= code) {
              table.append(CharacterTable.UNMAPPED);
            }
            table.setCharAt(code, new String(utf8, UTF_8).charAt(0));
          }
        });
    return table.toString();
  }

  /**
   * Passes the stored bytes of each well-formed character, and MySQL's conversion of it to UTF-8,
   * to {@code action}. Of the characters above U+FFFF it passes a sample.
   */
  static void forEachCharacter(
      Connection connection, CharacterSet characterSet, BiConsumer<byte[], byte[]> action)
      throws SQLException {
    String sql =
        """
        WITH RECURSIVE bytes (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM bytes WHERE n < 255)
        SELECT code, CAST(CONVERT(CONVERT(code USING `%1$s`) USING utf8mb4) AS BINARY)
        FROM (%2$s) AS codes
        WHERE CHAR_LENGTH(CONVERT(code USING `%1$s`)) = 1
          AND CAST(CONVERT(code USING `%1$s`) AS BINARY) = code
        """
            .formatted(characterSet.getSqlName(), getCandidatesSql(characterSet.getEncoding()));
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      while (result.next()) {
        if (result.getBytes(2) != null) {
          action.accept(result.getBytes(1), result.getBytes(2));
        }
      }
    }
  }

  private static String getCandidatesSql(Encoding encoding) {
    return switch (encoding) {
      case UTF8 -> ONE_BYTE + " WHERE n < 128";
      case SINGLE_BYTE -> ONE_BYTE;
      case DOUBLE_BYTE, SHIFT_JIS -> ONE_OR_TWO_BYTES;
      case UCS2 -> TWO_BYTES;
      case UTF16 -> TWO_BYTES + " UNION ALL SELECT CHAR(216 + n % 4, n, 223, n) FROM bytes";
      case UTF16LE -> TWO_BYTES + " UNION ALL SELECT CHAR(n, 216 + n % 4, n, 223) FROM bytes";
      case UTF32 -> "SELECT CHAR(0, b.n % 17, a.n, b.n) AS code FROM bytes a, bytes b";
      case EUC_JP ->
          ONE_BYTE
              + " WHERE n < 128 UNION ALL "
              + TWO_BYTES
              + " UNION ALL SELECT CHAR(143, a.n, b.n) FROM bytes a, bytes b";
      case GB18030 ->
          ONE_OR_TWO_BYTES
              + " UNION ALL SELECT CHAR(a.n, 48 + digits.n DIV 10, b.n, 48 + digits.n % 10)"
              + " FROM bytes a, bytes b, bytes digits"
              + " WHERE a.n IN (129, 130, 131, 132, 144, 227, 254) AND b.n > 128 AND digits.n < 100";
    };
  }
}
