package io.tidemark.mysql.adoption;

import static io.tidemark.protocol.row.TableName.quoteIdentifier;

import io.tidemark.mysql.control.AdminSession;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Installs the source's plugins and components on the empty staging server, as the copy of the
 * {@code mysql} schema will. That shows whether they load, and adds their variables. Not
 * thread-safe.
 */
record PluginCheck(SqlRunner source, SqlRunner target, Findings findings) {
  private static final String SEMI_SYNC_PREFIX = "rpl_semi_sync_";

  /** An installed {@code rpl_semi_sync_master} would keep the nodes' own plugin from loading. */
  static void removeSemiSyncPlugins(SqlRunner copy) throws SQLException {
    copy.execute("DELETE FROM mysql.plugin WHERE name LIKE ?", SEMI_SYNC_PREFIX + "%");
  }

  void run() throws SQLException {
    List<String> targetPlugins = target.listActivePlugins();
    Set<String> missingPlugins = new TreeSet<>(source.listActivePlugins());
    targetPlugins.forEach(missingPlugins::remove);
    for (AdminSession.ResultRow plugin : source.execute("SELECT name, dl FROM mysql.plugin")) {
      String name = plugin.get("name");
      if (!name.startsWith(SEMI_SYNC_PREFIX) && missingPlugins.removeIf(name::equalsIgnoreCase)) {
        installOnTarget(
            "PLUGIN " + quoteIdentifier(name),
            "INSTALL PLUGIN " + quoteIdentifier(name) + " SONAME ?",
            plugin.get("dl"));
      }
    }
    for (String name : missingPlugins) {
      String problem = "Plugin " + name + " is active, but the nodes would not load it";
      // AccountCheck names the accounts that need an authentication plugin.
      if (name.startsWith(SEMI_SYNC_PREFIX) || name.matches("mysqlx.*|mysql_native_password")) {
        findings.addChange(problem);
      } else {
        findings.addBlockerUnlessAccepted(
            name, problem, "load it with plugin_load_add in mysql_options");
      }
    }
    String componentsSql = "SELECT component_urn FROM mysql.component ORDER BY component_id";
    for (String urn : source.queryColumn(componentsSql)) {
      if (!target.queryColumn(componentsSql).contains(urn)) {
        installOnTarget("COMPONENT '" + urn + "'", "INSTALL COMPONENT ?", urn);
      }
    }
  }

  private void installOnTarget(String description, String sql, String parameter)
      throws SQLException {
    target.execute("SET GLOBAL super_read_only = OFF");
    try {
      target.execute(sql, parameter);
    } catch (SQLException e) {
      findings.addBlocker(
          "The nodes cannot load " + description + ": " + e.getMessage(),
          "add it to the nodes' MySQL installation, or UNINSTALL " + description);
    }
  }
}
