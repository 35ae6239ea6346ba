package io.tidemark.mysql.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class MysqlOptionsTest {
  static Stream<String> listOwnedOptions() {
    return Stream.of(
            MysqlOptions.SAFETY_SETTINGS,
            MysqlOptions.PRIMARY_SETTINGS,
            MysqlOptions.REPLICA_SETTINGS,
            MysqlOptions.STARTUP_OPTIONS)
        .flatMap(options -> options.keySet().stream());
  }

  @ParameterizedTest
  @MethodSource("listOwnedOptions")
  @ValueSource(
      strings = {
        "replicate_ignore_db",
        "binlog_do_db",
        "slave_skip_errors",
        "skip_grant_tables",
        "datadir",
        "tc_heuristic_recover",
        "log_slave_updates"
      })
  void refusesEverySpellingOfReservedOption(String name) {
    for (String spelling :
        new String[] {
          name,
          name.replace('_', '-'),
          name.toUpperCase(Locale.ROOT),
          "loose-skip-" + name,
          "disable_" + name
        }) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> MysqlOptions.mergeTuningOptions(Map.of(spelling, "1")))
          .withMessageContaining(spelling + " is controlled by Tidemark");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "!include other.cnf", "[client]", "max_connections\nport", "port=1"})
  void refusesMalformedName(String name) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> MysqlOptions.checkUserOption(name))
        .withMessageContaining("not a MySQL option name");
  }

  @Test
  void overridesTuningDefaultInAnySpelling() {
    assertThat(MysqlOptions.mergeTuningOptions(Map.of("Max-Connections", "7")))
        .containsEntry("max_connections", "7")
        .hasSameSizeAs(MysqlOptions.mergeTuningOptions(Map.of()));
  }

  @Test
  void setsDefaultCollationOnlyForDefaultCharacterSet() {
    assertThat(MysqlOptions.mergeTuningOptions(Map.of()))
        .containsEntry("collation_server", "utf8mb4_0900_ai_ci");
    assertThat(MysqlOptions.mergeTuningOptions(Map.of("character_set_server", "latin1")))
        .doesNotContainKey("collation_server");
  }

  @Test
  void keepsEachValueOnOneLine() {
    assertThat(MysqlOptions.formatOptionFile("mysqld", Map.of("init_connect", "a\\\"\nport=1")))
        .endsWith("[mysqld]\ninit_connect=\"a\\\\\\\"\\nport=1\"\n");
  }

  @ParameterizedTest
  @CsvSource({
    "wait_timeout, 60, 968",
    "max-connections, 5000, 4968",
    "max_connections, 20, 32",
    "max_connections, 2K, 0",
    "max_user_connections, 100, 100"
  })
  void reservesConnectionsForTheNode(String name, String value, String expectedLimit) {
    assertThat(MysqlOptions.mergeTuningOptions(Map.of(name, value)))
        .containsEntry("max_user_connections", expectedLimit);
  }

  @Test
  void startsServerFenced() {
    MysqlServerConfig config =
        new MysqlServerConfig(
            new MysqlInstallation(Path.of("mysql/bin/mysqld"), MysqlPackageCache.DEFAULT_VERSION),
            "127.0.0.1",
            3306,
            7104,
            1,
            new MysqlAccounts("node-password", "application", "application-password"),
            null,
            Map.of());
    assertThat(config.createServerOptions(Path.of("data")))
        .containsAllEntriesOf(MysqlOptions.SAFETY_SETTINGS)
        .containsEntry("offline_mode", "1")
        .containsEntry("super_read_only", "1")
        .containsEntry("skip_replica_start", "1");
  }
}
