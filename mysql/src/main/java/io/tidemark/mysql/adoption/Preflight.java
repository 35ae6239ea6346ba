package io.tidemark.mysql.adoption;

import io.tidemark.mysql.control.AdminSession.ResultRow;
import io.tidemark.mysql.control.MysqlServerConfig;
import io.tidemark.mysql.control.MysqlVersion;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Examines a server for all blockers to its adoption, without changing it. Not thread-safe. */
final class Preflight {
  /** What the checks, the clone, replication and the cutover use. */
  private static final List<String> REQUIRED_PRIVILEGES =
      List.of(
          "SELECT",
          "PROCESS",
          "EVENT",
          "TRIGGER",
          "REPLICATION CLIENT",
          "REPLICATION SLAVE",
          "BACKUP_ADMIN",
          "CONNECTION_ADMIN",
          "SYSTEM_USER",
          "SYSTEM_VARIABLES_ADMIN",
          "XA_RECOVER_ADMIN");

  private static final Pattern GLOBAL_GRANT = Pattern.compile("GRANT ([A-Z_, ]+) ON \\*\\.\\* TO ");
  private static final long MIN_CLONE_PACKET_BYTES = 2 << 20;

  private final SqlRunner source;
  private final SqlRunner target;
  private final Findings findings;
  private final boolean revokesPrivileges;

  /** Compares {@code source} with {@code target}, a server that runs with the node's options. */
  Preflight(SqlRunner source, SqlRunner target, AdoptionOptions options) {
    this.source = source;
    this.target = target;
    findings = new Findings(options.acceptedNames());
    revokesPrivileges = options.revokesPrivileges();
  }

  /** Runs all checks once. See {@link VariableCheck} for {@code builtInVariableNames}. */
  Findings run(MysqlServerConfig nodeConfig, Set<String> builtInVariableNames)
      throws IOException, SQLException {
    String version = source.readVariable("version");
    if (!MysqlVersion.parse(version).isSupported()) {
      findings.addBlocker(
          "The server's version is " + version,
          "upgrade to MySQL " + MysqlVersion.SUPPORTED_SERIES);
    } else if (checkOwnPrivileges()) {
      checkReplication();
      checkClone();
      checkTables();
      new PluginCheck(source, target, findings).run();
      new VariableCheck(source, target, nodeConfig, builtInVariableNames, findings).run();
      new AccountCheck(source, target, findings)
          .run(nodeConfig.accounts().applicationUser(), revokesPrivileges);
    }
    return findings;
  }

  /** Returns whether the session has the required privileges, directly or through active roles. */
  private boolean checkOwnPrivileges() throws SQLException {
    List<String> missing = new ArrayList<>(REQUIRED_PRIVILEGES);
    List<String> grants = source.queryColumn("SHOW GRANTS");
    for (String grant : grants) {
      Matcher matcher = GLOBAL_GRANT.matcher(grant);
      if (matcher.lookingAt()) {
        missing.removeAll(List.of(matcher.group(1).split(", ?", -1)));
      }
    }
    // A partial revoke can hide a schema from the checks.
    if (grants.stream().anyMatch(grant -> grant.startsWith("REVOKE SELECT"))) {
      missing.add("SELECT on every schema");
    }
    if (!missing.isEmpty()) {
      findings.addBlocker(
          "The account of --user lacks " + String.join(", ", missing),
          "GRANT ALL ON *.* to it, and repeat the check");
    }
    return missing.isEmpty();
  }

  private void checkClone() throws SQLException {
    for (SqlRunner server : List.of(source, target)) {
      if (Long.parseLong(server.readVariable("max_allowed_packet")) < MIN_CLONE_PACKET_BYTES) {
        findings.addBlocker(
            "A clone needs a max_allowed_packet of at least 2 MiB",
            "raise it on the source and in mysql_options");
      }
    }
    for (String name : List.of("version_compile_os", "version_compile_machine")) {
      if (!source.readVariable(name).equals(target.readVariable(name))) {
        findings.addBlocker(
            "%s is '%s', and a clone needs '%s'"
                .formatted(name, source.readVariable(name), target.readVariable(name)),
            "move the primary to the nodes' platform first");
      }
    }
    for (String name : List.of("innodb_redo_log_encrypt", "innodb_undo_log_encrypt")) {
      if (source.readVariable(name).equals("1")) {
        findings.addBlocker(
            name + " is ON, and nodes have no keyring", "SET PERSIST " + name + " = OFF");
      }
    }
    String dataDirectory = source.readVariable("datadir");
    for (String file :
        source.queryColumn(
            "SELECT FILE_NAME FROM information_schema.FILES WHERE FILE_TYPE = 'TABLESPACE' AND TABLESPACE_NAME <> 'innodb_system'")) {
      if (file.startsWith("/") && !file.startsWith(dataDirectory)) {
        findings.addBlocker(
            "The file " + file + " is outside the data directory",
            "move its tables with ALTER TABLE ... TABLESPACE = innodb_file_per_table, and drop any general tablespace");
      }
    }
  }

  private void checkReplication() throws SQLException {
    if (!source.readVariable("gtid_mode").equals("ON")) {
      findings.addBlocker(
          "gtid_mode is not ON", "set gtid_mode=ON and enforce_gtid_consistency=ON");
    }
    if (!source.readVariable("binlog_format").equals("ROW")) {
      findings.addBlocker(
          "binlog_format is not ROW", "SET PERSIST binlog_format = ROW, and reconnect all writers");
    }
    if (!source.readVariable("log_bin").equals("1")) {
      findings.addBlocker("The binlog is disabled", "restart the server with log_bin");
    } else {
      ResultRow status = source.execute("SHOW BINARY LOG STATUS").get(0);
      if (!status.get("Binlog_Do_DB").isEmpty() || !status.get("Binlog_Ignore_DB").isEmpty()) {
        findings.addBlocker(
            "The binlog is filtered", "restart without binlog_do_db and binlog_ignore_db");
      }
    }
    if (Long.parseLong(source.readVariable("server_id")) == StagingServer.SERVER_ID) {
      findings.addBlocker(
          "server_id is " + StagingServer.SERVER_ID + ", which the copy uses", "change it");
    }
    if (!source.execute("SHOW REPLICA STATUS").isEmpty()) {
      findings.addBlocker(
          "The server is a replica",
          "adopt its primary, or run STOP REPLICA and RESET REPLICA ALL");
    }
    if (!source.listActivePlugins().contains("clone")) {
      findings.addBlocker(
          "The clone plugin is not active", "INSTALL PLUGIN clone SONAME 'mysql_clone.so'");
    }
  }

  private void checkTables() throws SQLException {
    for (ResultRow row :
        source.execute(
            """
            SELECT TABLE_SCHEMA, TABLE_NAME, ENGINE FROM information_schema.TABLES
            WHERE ENGINE <> 'InnoDB' AND TABLE_SCHEMA NOT IN ('mysql', 'performance_schema')
            ORDER BY 1, 2
            """)) {
      String table = SqlRunner.quoteTable(row);
      findings.addBlocker(
          "Table " + table + " uses the engine " + row.get("ENGINE"),
          "ALTER TABLE " + table + " ENGINE = InnoDB");
    }
    for (String name :
        source.queryColumn(
            "SELECT NAME FROM information_schema.INNODB_TABLESPACES WHERE ENCRYPTION = 'Y'")) {
      findings.addBlocker(
          "Tablespace " + name + " is encrypted, and nodes have no keyring",
          "alter it with ENCRYPTION = 'N', and encrypt the nodes' file systems instead");
    }
  }
}
