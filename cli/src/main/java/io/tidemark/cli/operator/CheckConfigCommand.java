package io.tidemark.cli.operator;

import io.tidemark.cli.support.BaseCommand;
import io.tidemark.cli.support.TextTable;
import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.config.SettingsBinder;
import io.tidemark.server.node.NodeSettings;
import java.nio.file.Path;
import java.util.Map;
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
  protected void run() {
    NodeSettings settings =
        SettingsBinder.bind(ClusterConfig.load(configFile).settings(), NodeSettings.class);
    Map<String, Object> defaults =
        SettingsBinder.flatten(SettingsBinder.createDefaults(NodeSettings.class));
    TextTable table = new TextTable("SETTING", "VALUE", "DEFAULT");
    SettingsBinder.flatten(settings)
        .forEach((key, value) -> table.addRow(key, value, defaults.get(key)));
    printResult(table.toString());
  }
}
