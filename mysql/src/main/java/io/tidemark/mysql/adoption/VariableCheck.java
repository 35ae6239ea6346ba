package io.tidemark.mysql.adoption;

import io.tidemark.mysql.control.AdminSession;
import io.tidemark.mysql.control.MysqlOptions;
import io.tidemark.mysql.control.MysqlServerConfig;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Compares all global variables of the source with those of a server that has the nodes' options. A
 * difference is a blocker unless it is known not to affect applications. Not thread-safe.
 *
 * @param builtInNames the variables that a node has without the source's plugins and components
 */
record VariableCheck(
    SqlRunner source,
    SqlRunner target,
    MysqlServerConfig nodeConfig,
    Set<String> builtInNames,
    Findings findings) {
  /** The identity or state of a server, and values that only repeat another variable. */
  private static final Pattern NOT_SETTINGS =
      Pattern.compile(
          "hostname|server_uuid|build_id|(innodb_)?version|version_(comment|compile_.*)|have_.*"
              + "|gtid_(executed|purged|owned)|system_time_zone|(character_set|collation)_database"
              + "|slave_.*|(log|skip|init|rpl_stop|sql)_(slow_)?slave.*|sync_master_info"
              + "|.*_basename|report_port");

  /** Paths, listeners, logs, and the sizes and schedules of MySQL's own work. */
  private static final Pattern OPERATIONAL =
      Pattern.compile(
          ".*(dir|directory|directories|_file|socket|_basename)|(mysqlx|admin|report|clone|myisam)_.*"
              + "|(performance_schema|general_log|slow_query_log|thread_|relay_log|replica_|sync_).*"
              + "|.*_(cache|buffer)_size|table_(open|definition)_cache.*|open_files_limit|back_log"
              + "|log_(error|slow|queries|throttle|output|timestamps|bin_trust).*|long_query_time"
              + "|binlog_.*|max_(binlog|relay_log)_size|temptable_.*|tmp_table_size|large_page.*"
              + "|innodb_(adaptive|buffer_pool|change_buffer|dedicated|doublewrite|flush|io_capacity|log_"
              + "|lru|max_dirty|monitor|numa|open_files|page_cleaners|print|purge|read_io|redo_log_capacity"
              + "|use_|write_io).*|old_alter_table");

  /** {@link AccountCheck} names the accounts that these affect. */
  private static final Set<String> ACCOUNT_VARIABLES =
      Set.of("skip_name_resolve", "partial_revokes", "secure_file_priv");

  /** Limits for which a higher value on the nodes refuses nothing that the source accepts. */
  private static final Set<String> LIMITS = Set.of("max_connections", "max_allowed_packet");

  /** Their global values follow the server's character set at startup. Clients set their own. */
  private static final Set<String> HANDSHAKE_VARIABLES =
      Set.of(
          "character_set_client",
          "character_set_connection",
          "character_set_results",
          "collation_connection");

  /** A clone fails, or its result does not start, unless these are equal. */
  private static final Set<String> CLONE_VARIABLES =
      Set.of(
          "lower_case_table_names",
          "innodb_page_size",
          "innodb_data_file_path",
          "character_set_server",
          "collation_server",
          "character_set_filesystem");

  private static final int MAX_SHOWN_VALUE_LENGTH = 1024;

  void run() throws IOException, SQLException {
    Map<String, String> targetValues = readVariables(target);
    targetValues.put("event_scheduler", nodeConfig.runsScheduledEvents() ? "ON" : "OFF");
    Set<String> optionNames = listOptionNames();
    Map<String, String> sourceValues = readVariables(source);
    sourceValues.keySet().removeIf(name -> name.startsWith("performance_schema_"));
    sourceValues.forEach(
        (name, value) -> {
          if (!value.equals(targetValues.get(name)) && !NOT_SETTINGS.matcher(name).matches()) {
            reportDifference(name, value, targetValues.get(name), optionNames);
          }
        });
  }

  private void reportDifference(
      String name, String sourceValue, @Nullable String targetValue, Set<String> optionNames) {
    String setting = "%s is '%s', but ".formatted(name, sourceValue);
    if (MysqlOptions.isReserved(name)) {
      findings.addChange(setting + "Tidemark controls it on the nodes");
      return;
    }
    if (targetValue == null) {
      findings.addChange(setting + "the nodes have no such variable");
      return;
    }
    String problem = setting + "the nodes would use '" + targetValue + "'";
    if (CLONE_VARIABLES.contains(name)) {
      findings.addBlocker(
          problem + ", and a clone needs equal values",
          describeFix(name, sourceValue, optionNames));
    } else if (isHarmless(name, sourceValue, targetValue)) {
      findings.addChange(problem);
    } else {
      findings.addBlockerUnlessAccepted(name, problem, describeFix(name, sourceValue, optionNames));
    }
  }

  private static boolean isHarmless(String name, String sourceValue, String targetValue) {
    return OPERATIONAL.matcher(name).matches()
        || ACCOUNT_VARIABLES.contains(name)
        || HANDSHAKE_VARIABLES.contains(name)
        || (name.equals("max_user_connections") && sourceValue.equals("0"))
        || (name.equals("sql_mode") && sourceValue.equals(targetValue + ",NO_ENGINE_SUBSTITUTION"))
        || (LIMITS.contains(name) && Long.parseLong(targetValue) >= Long.parseLong(sourceValue));
  }

  private String describeFix(String name, String value, Set<String> optionNames) {
    String option = name.equals("time_zone") ? "default_time_zone" : name;
    if (!builtInNames.contains(name)) {
      // The empty server that receives a clone has no plugin or component, and must still start.
      option = "loose_" + name;
    } else if (!optionNames.contains(option)) {
      return "MySQL has no option for it, so set it in each session or in init_connect, and reset it on the source";
    }
    return "add %s: '%s' to mysql_options in cluster.yaml"
        .formatted(option, value.replace("'", "''"));
  }

  static Map<String, String> readVariables(SqlRunner server) throws SQLException {
    Map<String, String> values = new TreeMap<>();
    for (AdminSession.ResultRow row : server.execute("SHOW GLOBAL VARIABLES")) {
      String name = row.get("Variable_name");
      String value = row.get("Value");
      values.put(name, value.length() < MAX_SHOWN_VALUE_LENGTH ? value : server.readVariable(name));
    }
    if ("UTC".equals(values.get("system_time_zone"))) {
      values.replace("time_zone", "SYSTEM", "+00:00");
    }
    values.replace("event_scheduler", "DISABLED", "OFF");
    return values;
  }

  private Set<String> listOptionNames() throws IOException {
    Process help =
        new ProcessBuilder(
                nodeConfig.installation().serverProgram().toString(),
                "--no-defaults",
                "--verbose",
                "--help")
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try (BufferedReader output = help.inputReader(StandardCharsets.UTF_8)) {
      // The table at the end of the help text has one line per option, which starts with its name.
      return output
          .lines()
          .map(line -> line.split(" ", 2)[0].replace('-', '_'))
          .collect(Collectors.toSet());
    }
  }
}
