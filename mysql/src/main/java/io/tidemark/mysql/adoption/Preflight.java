package io.tidemark.mysql.adoption;

import static io.tidemark.mysql.adoption.SqlRunner.quoteAccount;
import static io.tidemark.protocol.row.TableName.quoteIdentifier;

import io.tidemark.mysql.control.AdminSession.ResultRow;
import io.tidemark.mysql.control.MysqlAccounts;
import io.tidemark.mysql.control.MysqlVersion;
import io.tidemark.mysql.expression.DependentExpression;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** One read-only examination of a server for all obstacles to its adoption. Not thread-safe. */
final class Preflight {
  /** Settings that the data files depend on, or that change what applications' statements do. */
  private static final List<String> MATCHING_VARIABLES =
      List.of(
          "lower_case_table_names",
          "innodb_page_size",
          "innodb_data_file_path",
          "character_set_server",
          "collation_server",
          "sql_mode",
          "time_zone",
          "lc_time_names",
          "div_precision_increment",
          "default_week_format",
          "transaction_isolation",
          "auto_increment_increment",
          "auto_increment_offset",
          "explicit_defaults_for_timestamp",
          "sql_generate_invisible_primary_key");

  private final SqlRunner source;
  private final SqlRunner target;
  private final List<Obstacle> obstacles = new ArrayList<>();

  /** Compares {@code source} with {@code target}, a server that runs with the node's options. */
  Preflight(SqlRunner source, SqlRunner target) {
    this.source = source;
    this.target = target;
  }

  List<Obstacle> findObstacles(String applicationUser, boolean revokesPrivileges)
      throws SQLException {
    String version = source.readVariable("version");
    if (!MysqlVersion.parse(version).isSupported()) {
      return List.of(
          new Obstacle(
              "The server's version is " + version,
              "upgrade to MySQL " + MysqlVersion.SUPPORTED_SERIES));
    }
    checkReplication();
    checkSettings();
    checkTables();
    checkExpressions();
    checkAccounts(applicationUser);
    for (ReservedPrivileges.Grant grant : ReservedPrivileges.findGrants(source)) {
      if (!revokesPrivileges && !grant.isCurrentUser()) {
        addObstacle(
            "Account " + grant.account() + " has privileges that only a node may hold",
            grant.toRevokeStatement()
                + ", or pass --revoke-privileges to do that in the copy only");
      }
    }
    return List.copyOf(obstacles);
  }

  private void checkReplication() throws SQLException {
    if (!source.readVariable("gtid_mode").equals("ON")) {
      addObstacle("gtid_mode is not ON", "set gtid_mode=ON and enforce_gtid_consistency=ON");
    }
    if (!source.readVariable("binlog_format").equals("ROW")) {
      addObstacle(
          "binlog_format is not ROW", "SET PERSIST binlog_format = ROW, and reconnect all writers");
    }
    if (!source.readVariable("log_bin").equals("1")) {
      addObstacle("The binlog is disabled", "restart the server with log_bin");
    } else {
      ResultRow status = source.execute("SHOW BINARY LOG STATUS").get(0);
      if (!status.get("Binlog_Do_DB").isEmpty() || !status.get("Binlog_Ignore_DB").isEmpty()) {
        addObstacle("The binlog is filtered", "restart without binlog_do_db and binlog_ignore_db");
      }
    }
    if (!source.execute("SHOW REPLICA STATUS").isEmpty()) {
      addObstacle(
          "The server is a replica",
          "adopt its primary, or run STOP REPLICA and RESET REPLICA ALL");
    }
    if (!listActivePlugins(source).contains("clone")) {
      addObstacle("The clone plugin is not active", "INSTALL PLUGIN clone SONAME 'mysql_clone.so'");
    }
  }

  private void checkSettings() throws SQLException {
    for (String name : MATCHING_VARIABLES) {
      String sourceValue = readSetting(source, name);
      String targetValue = readSetting(target, name);
      if (!sourceValue.equals(targetValue)) {
        addObstacle(
            "%s is '%s', but the nodes would use '%s'".formatted(name, sourceValue, targetValue),
            "add %s: '%s' to mysql_options in cluster.yaml"
                .formatted(name.equals("time_zone") ? "default_time_zone" : name, sourceValue));
      }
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
      String table =
          quoteIdentifier(row.get("TABLE_SCHEMA")) + "." + quoteIdentifier(row.get("TABLE_NAME"));
      addObstacle(
          "Table " + table + " uses the engine " + row.get("ENGINE"),
          "ALTER TABLE " + table + " ENGINE = InnoDB");
    }
    for (String name :
        source.queryColumn(
            "SELECT NAME FROM information_schema.INNODB_TABLESPACES WHERE ENCRYPTION = 'Y'")) {
      addObstacle(
          "Tablespace " + name + " is encrypted, and nodes have no keyring",
          "alter it with ENCRYPTION = 'N', and encrypt the nodes' file systems instead");
    }
  }

  private void checkExpressions() throws SQLException {
    for (DependentExpression expression :
        DependentExpression.findInAllTables(source.getConnection())) {
      addObstacle("The " + expression.describeProblem(), expression.dependency().getFix());
    }
  }

  private void checkAccounts(String applicationUser) throws SQLException {
    List<String> targetPlugins = listActivePlugins(target);
    List<ResultRow> accounts =
        source.execute("SELECT User AS user, Host AS host, plugin FROM mysql.user ORDER BY 1, 2");
    boolean wasNode =
        accounts.stream().anyMatch(row -> row.get("user").equals(MysqlAccounts.NODE_USER));
    for (ResultRow row : accounts) {
      String plugin = row.get("plugin");
      if (!targetPlugins.contains(plugin)) {
        addObstacle(
            "Account " + quoteAccount(row) + " uses " + plugin + ", which nodes would not load",
            "ALTER USER %s IDENTIFIED WITH caching_sha2_password BY '...', or enable %s in mysql_options"
                .formatted(quoteAccount(row), plugin));
      }
      if (!wasNode && row.get("user").equals(applicationUser)) {
        addObstacle(
            "Account " + quoteAccount(row) + " has the name of the cluster's generated account",
            "change application_user in secrets.yaml and the user in client.json");
      }
    }
    if (!source.readVariable("partial_revokes").equals("1")) {
      checkSchemaPatterns();
    }
  }

  private void checkSchemaPatterns() throws SQLException {
    for (ResultRow row : source.execute("SELECT User AS user, Host AS host, Db FROM mysql.db")) {
      if (row.get("Db").contains("%") || row.get("Db").contains("\\")) {
        addObstacle(
            "Account %s has a grant on the pattern %s, which nodes take literally (partial_revokes)"
                .formatted(quoteAccount(row), quoteIdentifier(row.get("Db"))),
            "grant the privileges on each schema by its unescaped name, and revoke this grant");
      }
    }
  }

  private static String readSetting(SqlRunner server, String name) throws SQLException {
    String value = server.readVariable(name);
    boolean isSystemUtc =
        name.equals("time_zone")
            && value.equals("SYSTEM")
            && server.readVariable("system_time_zone").equals("UTC");
    return isSystemUtc ? "+00:00" : value;
  }

  private static List<String> listActivePlugins(SqlRunner server) throws SQLException {
    return server.queryColumn(
        "SELECT PLUGIN_NAME FROM information_schema.PLUGINS WHERE PLUGIN_STATUS = 'ACTIVE'");
  }

  private void addObstacle(String problem, String fix) {
    obstacles.add(new Obstacle(problem, fix));
  }
}
