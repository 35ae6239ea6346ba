package io.tidemark.mysql.adoption;

import static io.tidemark.mysql.adoption.SqlRunner.quoteAccount;
import static io.tidemark.protocol.row.TableName.quoteIdentifier;

import io.tidemark.mysql.control.AdminSession.ResultRow;
import io.tidemark.mysql.control.MysqlAccounts;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Pattern;

/** Finds the source's accounts whose access would differ on the nodes. Not thread-safe. */
record AccountCheck(SqlRunner source, SqlRunner target, Findings findings) {
  /** An IPv4 or IPv6 address, with any wildcards, netmask or prefix length. */
  private static final Pattern ADDRESS_PATTERN = Pattern.compile("[0-9.%_/]*|[0-9a-fA-F%_]*:.*");

  private static final Pattern LOOPBACK_HOST = Pattern.compile("localhost|::1|127\\..*");

  void run(String applicationUser, boolean revokesPrivileges) throws SQLException {
    List<ResultRow> accounts =
        source.execute(
            """
        SELECT User AS user, Host AS host, plugin, account_locked, ssl_type, File_priv
        FROM mysql.user ORDER BY 1, 2
        """);
    checkGeneratedNames(accounts, applicationUser);
    List<String> targetPlugins = target.listActivePlugins();
    boolean resolvesNames = target.readVariable("skip_name_resolve").equals("0");
    boolean hasSameFileAccess =
        source.readVariable("secure_file_priv").equals(target.readVariable("secure_file_priv"));
    for (ResultRow account : accounts) {
      String plugin = account.get("plugin");
      if (!targetPlugins.contains(plugin)) {
        addAccessChange(
            account,
            "uses " + plugin + ", which nodes would not load",
            "ALTER USER %s IDENTIFIED WITH caching_sha2_password BY '...', or enable %s in mysql_options"
                .formatted(quoteAccount(account), plugin));
      }
      if (account.get("account_locked").equals("N")) {
        checkLogin(account, resolvesNames);
      }
      if (!hasSameFileAccess && account.get("File_priv").equals("Y")) {
        addNotice(account, "has the FILE privilege, which the nodes' secure_file_priv limits");
      }
    }
    if (source.readVariable("partial_revokes").equals("0")
        && target.readVariable("partial_revokes").equals("1")) {
      checkSchemaPatterns();
    }
    checkReservedPrivileges(revokesPrivileges);
  }

  private void checkGeneratedNames(List<ResultRow> accounts, String applicationUser) {
    boolean wasNode =
        accounts.stream().anyMatch(row -> row.get("user").equals(MysqlAccounts.NODE_USER));
    for (ResultRow account : accounts) {
      String user = account.get("user");
      if (!wasNode && user.equals(applicationUser)) {
        findings.addBlocker(
            "Account " + quoteAccount(account) + " has the name of the cluster's generated account",
            "change application_user in secrets.yaml and the user in client.json");
      } else if (List.of(applicationUser, MysqlAccounts.NODE_USER, MysqlAccounts.CLONE_USER)
          .contains(user)) {
        addNotice(account, "is replaced by the cluster's generated account of that name");
      }
    }
  }

  private void checkLogin(ResultRow account, boolean resolvesNames) {
    String host = account.get("host");
    boolean needsSocket = account.get("plugin").equals("auth_socket");
    boolean needsName = !resolvesNames && !ADDRESS_PATTERN.matcher(host).matches();
    if ((needsSocket || needsName)
        && host.equals("localhost")
        && account.get("user").equals("root")) {
      // Every installation has this account.
      addNotice(account, "could not log in, because nodes have no Unix socket");
    } else if (needsSocket) {
      addAccessChange(
          account,
          "could not log in, because nodes have no Unix socket",
          "give it a password and an IP address");
    } else if (needsName) {
      addAccessChange(
          account,
          "could not log in, because nodes resolve no host names and have no Unix socket",
          "RENAME USER it to an IP address, or add skip_name_resolve: 'OFF' to mysql_options");
    } else if (LOOPBACK_HOST.matcher(host).matches()) {
      addNotice(account, "could write only from the current primary's machine");
    }
    if (List.of("X509", "SPECIFIED").contains(account.get("ssl_type"))) {
      addAccessChange(
          account,
          "requires a certificate or cipher, and nodes trust only their own ca.pem",
          "change it to REQUIRE SSL");
    }
  }

  /**
   * An underscore is a wildcard too, but counts only if it makes the grant match another schema.
   */
  private void checkSchemaPatterns() throws SQLException {
    for (ResultRow grant :
        source.execute(
            """
        SELECT User AS user, Host AS host, Db, EXISTS (
          SELECT 1 FROM information_schema.SCHEMATA
          WHERE CONVERT(SCHEMA_NAME USING utf8mb4) COLLATE utf8mb4_bin LIKE Db
            AND CONVERT(SCHEMA_NAME USING utf8mb4) COLLATE utf8mb4_bin <> Db) AS matches_others
        FROM mysql.db
        """)) {
      String schema = grant.get("Db");
      if (schema.contains("%")
          || schema.contains("\\")
          || grant.get("matches_others").equals("1")) {
        addAccessChange(
            grant,
            "has a grant on the pattern "
                + quoteIdentifier(schema)
                + ", which nodes take literally (partial_revokes)",
            "grant the privileges on each schema by its unescaped name, and revoke this grant");
      }
    }
  }

  private void checkReservedPrivileges(boolean revokesPrivileges) throws SQLException {
    for (ReservedPrivileges.Grant grant : ReservedPrivileges.findGrants(source)) {
      if (revokesPrivileges || grant.isCurrentUser()) {
        findings.addChange("Account " + grant.account() + " loses " + grant.privileges());
      } else {
        findings.addBlocker(
            "Account " + grant.account() + " has privileges that only a node may hold",
            String.join("; ", grant.toRevokeStatements())
                + ", or pass --revoke-privileges to do that in the copy only");
      }
    }
  }

  private void addAccessChange(ResultRow account, String problem, String fix) {
    findings.addBlockerUnlessAccepted(
        account.get("user") + "@" + account.get("host"),
        "Account " + quoteAccount(account) + " " + problem,
        fix);
  }

  private void addNotice(ResultRow account, String description) {
    findings.addChange("Account " + quoteAccount(account) + " " + description);
  }
}
