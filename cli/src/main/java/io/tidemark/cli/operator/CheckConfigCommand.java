package io.tidemark.cli.operator;

import io.tidemark.cli.support.BaseCommand;
import io.tidemark.cli.support.TextTable;
import io.tidemark.mysql.control.MysqlInstallation;
import io.tidemark.mysql.control.MysqlLocator;
import io.tidemark.mysql.control.MysqlOptionCheck;
import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.config.SettingsBinder;
import io.tidemark.server.node.NodeSettings;
import io.tidemark.server.supervisor.MysqlDataDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code check-config} command. Not thread-safe. */
@Command(
    name = "check-config",
    description =
        "Validate cluster.yaml, and print every setting as a node on this machine would use it.")
public final class CheckConfigCommand extends BaseCommand {
  @Option(names = "--config", required = true, paramLabel = "FILE", description = "cluster.yaml.")
  private Path configFile;

  @Override
  protected void run() throws IOException, InterruptedException {
    ClusterConfig config = ClusterConfig.load(configFile);
    NodeSettings settings = SettingsBinder.bind(config.settings(), NodeSettings.class);
    checkMysqlOptions(config);
    Map<String, Object> defaults =
        SettingsBinder.flatten(SettingsBinder.createDefaults(NodeSettings.class));
    TextTable table = new TextTable("SETTING", "VALUE", "DEFAULT");
    SettingsBinder.flatten(settings)
        .forEach((key, value) -> table.addRow(key, value, defaults.get(key)));
    printResult(table.toString());
  }

  /** Uses the MySQL of a node's data on this machine, or else the one that a new node would use. */
  private void checkMysqlOptions(ClusterConfig config) throws IOException, InterruptedException {
    Map<String, String> options = new LinkedHashMap<>();
    config.mysqlOptions().asMap().forEach((name, value) -> options.put(name, value.asString()));
    if (options.isEmpty()) {
      return;
    }
    Optional<Path> dataDirectory =
        config.getNodes().stream()
            .map(node -> new MysqlDataDirectory(node.dataDirectory()).getPath())
            .filter(Files::isReadable)
            .findFirst();
    MysqlInstallation installation;
    try {
      installation =
          dataDirectory.isPresent()
              ? MysqlLocator.SYSTEM.locateForData(dataDirectory.get())
              : MysqlInstallation.locate();
    } catch (IOException e) {
      printProgress(
          "mysql_options are unchecked, because this machine has no MySQL: " + e.getMessage());
      return;
    }
    try {
      MysqlOptionCheck.checkOptions(installation, options);
    } catch (IllegalArgumentException e) {
      throw config.mysqlOptions().createError(String.valueOf(e.getMessage()));
    }
  }
}
