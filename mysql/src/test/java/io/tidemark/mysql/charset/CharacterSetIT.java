package io.tidemark.mysql.charset;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.mysql.testing.SharedMysqlServer;
import io.tidemark.mysql.testing.TestMysqlServer;
import java.io.ByteArrayOutputStream;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@ExtendWith(SharedMysqlServer.class)
class CharacterSetIT {
  @Test
  void mapsEveryCollationToItsCharacterSet(TestMysqlServer server) throws SQLException {
    Set<CharacterSet> foundSets = EnumSet.noneOf(CharacterSet.class);
    try (Connection connection = server.openConnection();
        ResultSet result = connection.createStatement().executeQuery("SHOW COLLATION")) {
      while (result.next()) {
        CharacterSet characterSet = CharacterSet.fromCollationId(result.getInt("Id"));
        assertThat(characterSet.getSqlName()).isEqualTo(result.getString("Charset"));
        foundSets.add(characterSet);
      }
    }
    assertThat(foundSets).containsExactly(CharacterSet.values());
  }

  @ParameterizedTest
  @EnumSource(CharacterSet.class)
  void convertsEveryCharacterAsMysqlDoes(CharacterSet characterSet, TestMysqlServer server)
      throws SQLException {
    ByteArrayOutputStream allStored = new ByteArrayOutputStream();
    ByteArrayOutputStream allExpected = new ByteArrayOutputStream();
    try (Connection connection = server.openConnection()) {
      CharacterTableGenerator.forEachCharacter(
          connection,
          characterSet,
          (stored, expected) -> {
            assertThat(characterSet.convertToUtf8(stored, 0, stored.length))
                .as(() -> HexFormat.of().formatHex(stored))
                .isEqualTo(expected);
            String keyText = KeyText.decodeBytes(characterSet, stored);
            assertThat(KeyText.encodeText(characterSet, new String(keyText.getBytes(UTF_8), UTF_8)))
                .isEqualTo(stored);
            allStored.writeBytes(stored);
            allExpected.writeBytes(expected);
          });
    }
    byte[] converted = characterSet.convertToUtf8(allStored.toByteArray(), 0, allStored.size());
    assertThat(converted.length).isGreaterThanOrEqualTo(128);
    assertThat(Arrays.mismatch(converted, allExpected.toByteArray()))
        .as("mismatch index")
        .isEqualTo(-1);
  }
}
