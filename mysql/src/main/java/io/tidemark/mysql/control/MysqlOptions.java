package io.tidemark.mysql.control;

import static java.util.Map.entry;

import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** The MySQL options that a node owns, and defaults for those that users may tune. Stateless. */
public final class MysqlOptions {
  /** Settings on which the promises depend in every role, as {@code SELECT @@name} prints them. */
  static final Map<String, String> SAFETY_SETTINGS =
      Map.ofEntries(
          entry("gtid_mode", "ON"),
          entry("enforce_gtid_consistency", "ON"),
          entry("binlog_format", "ROW"),
          entry("binlog_row_image", "FULL"),
          entry("binlog_row_metadata", "FULL"),
          entry("binlog_row_value_options", ""),
          entry("binlog_checksum", "CRC32"),
          entry("binlog_order_commits", "1"),
          entry("binlog_encryption", "0"),
          entry("binlog_error_action", "ABORT_SERVER"),
          entry("replica_preserve_commit_order", "1"),
          entry("show_gipk_in_create_table_and_information_schema", "1"),
          // ALTER TABLE numbers rows in the order of its scan threads, and skips a number whenever
          // its buffer is full. See journal/decisions/state-outside-row-events.md.
          entry("innodb_parallel_read_threads", "1"),
          entry("innodb_ddl_buffer_size", "1048576"),
          entry("rpl_semi_sync_source_wait_point", "AFTER_SYNC"),
          entry("rpl_semi_sync_source_wait_no_replica", "1"),
          entry("rpl_semi_sync_source_wait_for_replica_count", "1"),
          entry("rpl_semi_sync_source_timeout", "4294967295"));

  /** Settings that must hold while the server accepts writes. */
  static final Map<String, String> PRIMARY_SETTINGS =
      Map.of(
          "rpl_semi_sync_source_enabled", "1",
          "read_only", "0",
          "offline_mode", "0");

  /** Settings that must hold at all other times. */
  static final Map<String, String> REPLICA_SETTINGS =
      Map.of("rpl_semi_sync_source_enabled", "0", "super_read_only", "1");

  /** Further owned options. They start the server fenced. */
  static final Map<String, String> STARTUP_OPTIONS =
      Map.ofEntries(
          entry("offline_mode", "1"),
          // The node's connections then do not queue behind those of applications.
          entry("create_admin_listener_thread", "1"),
          entry("skip_replica_start", "1"),
          // The feed changes the mode for single transactions and during a quarantine.
          entry("replica_exec_mode", "STRICT"),
          entry("persisted_globals_load", "0"),
          entry("log_bin", "binlog"),
          entry("relay_log", "relay"),
          entry("log_replica_updates", "0"),
          entry("plugin_load", "semisync_source.so;mysql_clone.so"),
          entry("disabled_storage_engines", "MyISAM,MRG_MYISAM,MEMORY,CSV,ARCHIVE,BLACKHOLE"),
          entry("loose_mysqlx", "OFF"),
          // From 9.6 the default implementation leaves orphans and deletes a kept parent's
          // children.
          entry("loose_innodb_native_foreign_keys", "ON"),
          entry("socket", ""),
          entry("pid_file", "mysqld.pid"));

  private static final Map<String, String> TUNING_DEFAULTS =
      Map.ofEntries(
          entry("character_set_server", "utf8mb4"),
          // With SYSTEM, the values that DDL fills in would depend on each machine's zone.
          entry("default_time_zone", "+00:00"),
          entry("skip_name_resolve", "1"),
          entry("partial_revokes", "1"),
          entry("log_bin_trust_function_creators", "1"),
          entry("secure_file_priv", "NULL"),
          // MySQL's default without NO_ENGINE_SUBSTITUTION, so that InnoDB replaces a disabled
          // engine.
          entry(
              "sql_mode",
              "ONLY_FULL_GROUP_BY,STRICT_TRANS_TABLES,NO_ZERO_IN_DATE,NO_ZERO_DATE,ERROR_FOR_DIVISION_BY_ZERO"),
          entry("max_connections", "1000"),
          entry("max_allowed_packet", "256M"),
          entry("max_binlog_size", "128M"),
          entry("binlog_expire_logs_seconds", "3600"),
          // The Raft log is the durable record, and recovery relies on no fsync in MySQL. Set the
          // next two to 1 only if another tool needs a crashed server's files to be complete: they
          // make commits slower. See journal/decisions/primary-without-fsync.md.
          entry("innodb_flush_log_at_trx_commit", "0"),
          entry("sync_binlog", "0"),
          // A rotation blocks the applier while it fsyncs the old file, so little may be left
          // unsynced. This counts events. See journal/decisions/commit-stalls.md.
          entry("sync_relay_log", "2500"),
          // InnoDB writes pages in one burst per second, which delays the Raft log's fsyncs.
          entry("innodb_redo_log_capacity", "512M"),
          entry("innodb_max_dirty_pages_pct_lwm", "50"),
          entry("innodb_log_writer_threads", "0"),
          entry("sync_source_info", "0"),
          // The node starts workers while disk reads limit the applier. From 9.3, 0 means 1.
          entry("replica_parallel_workers", "0"));

  /** Options that bypass a safety setting, or that move files or listeners that the node owns. */
  private static final Pattern UNSAFE_OPTIONS =
      Pattern.compile(
          "replicate_.*|binlog_(do|ignore)_db|rpl_semi_sync_.*|group_replication_.*|clone"
              + "|(replica|slave)_(skip_errors|type_conversions|start)|sql_(replica|slave)_skip_.*"
              + "|slave_(exec_mode|preserve_commit_order)|log_slave_updates|grant_tables|networking"
              + "|init_(file|replica|slave)|initialize.*|innodb_(force_recovery|read_only)"
              + "|innodb_(data_home_dir|log_group_home_dir|undo_directory)|(log_bin|relay_log)_index"
              + "|datadir|basedir|port|bind_address|server_id|user|daemonize|log_error|chroot"
              + "|admin_.*|ssl_(ca|cert|key)|defaults_.*|mysqlx"
              + "|tc_heuristic_recover|innodb_native_foreign_keys");

  private static final int RESERVED_CONNECTION_COUNT = 32;
  private static final Pattern OPTION_NAME = Pattern.compile("[a-z][a-z0-9_.]*");
  private static final Pattern MODIFIERS =
      Pattern.compile("^((loose|skip|enable|disable|maximum)_)+");

  private MysqlOptions() {}

  /** Returns whether users may not set {@code name}, in any spelling that MySQL accepts. */
  public static boolean isReserved(String name) {
    String baseName = MODIFIERS.matcher(normalizeName(name)).replaceFirst("");
    return SAFETY_SETTINGS.containsKey(baseName)
        || PRIMARY_SETTINGS.containsKey(baseName)
        || REPLICA_SETTINGS.containsKey(baseName)
        || STARTUP_OPTIONS.containsKey(baseName)
        || UNSAFE_OPTIONS.matcher(baseName).matches();
  }

  /** Throws {@link IllegalArgumentException} unless users may set the option {@code name}. */
  public static void checkUserOption(String name) {
    if (!OPTION_NAME.matcher(normalizeName(name)).matches()) {
      throw new IllegalArgumentException("'" + name + "' is not a MySQL option name");
    }
    if (isReserved(name)) {
      throw new IllegalArgumentException(
          "MySQL option " + name + " is controlled by Tidemark or unsafe with it; remove it");
    }
  }

  /** Returns whether {@code userOptions} may make the server refuse connections without TLS. */
  static boolean requiresSecureTransport(Map<String, String> userOptions) {
    return userOptions.entrySet().stream()
        .anyMatch(
            option ->
                normalizeName(option.getKey()).endsWith("require_secure_transport")
                    && !option.getValue().matches("(?i)OFF|FALSE|0"));
  }

  /** Returns the tuning defaults overridden by the checked {@code userOptions}. */
  static Map<String, String> mergeTuningOptions(Map<String, String> userOptions) {
    Map<String, String> options = new TreeMap<>(TUNING_DEFAULTS);
    userOptions.forEach(
        (name, value) -> {
          checkUserOption(name);
          options.put(normalizeName(name), value);
        });
    if ("utf8mb4".equals(options.get("character_set_server"))) {
      // Some builds have a compiled-in utf8mb3 default collation.
      options.putIfAbsent("collation_server", "utf8mb4_0900_ai_ci");
    }
    options.putIfAbsent("max_user_connections", chooseMaxUserConnections(options));
    return options;
  }

  /** Keeps one account from taking the connections that other accounts and a peer's clone need. */
  private static String chooseMaxUserConnections(Map<String, String> options) {
    String maxConnections = options.getOrDefault("max_connections", "");
    if (!maxConnections.matches("[0-9]{1,9}")) {
      return "0"; // No limit; mysqld interprets or rejects the value.
    }
    int connectionCount = Integer.parseInt(maxConnections);
    return Integer.toString(
        Math.max(RESERVED_CONNECTION_COUNT, connectionCount - RESERVED_CONNECTION_COUNT));
  }

  static String formatOptionFile(String group, Map<String, String> options) {
    StringBuilder text = new StringBuilder("# Generated by Tidemark.\n[" + group + "]\n");
    options.forEach(
        (name, value) -> {
          String escaped = value.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n");
          text.append(name).append("=\"").append(escaped).append("\"\n");
        });
    return text.toString();
  }

  /** Returns the spelling of {@code name} with lower-case letters and underscores. */
  public static String normalizeName(String name) {
    return name.toLowerCase(Locale.ROOT).replace('-', '_');
  }
}
