package io.tidemark.cli.config;

import io.tidemark.cli.support.BaseCommand;
import io.tidemark.cli.support.ClientConfigOption;
import io.tidemark.cli.support.TextTable;
import io.tidemark.server.config.ConfigOverride;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that change settings and MySQL options without a copied file. Stateless. */
@Command(
    name = "config",
    description = "Change settings and MySQL options in the running cluster.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      ConfigCommand.SetCommand.class,
      ConfigCommand.UnsetCommand.class,
      ConfigCommand.ListCommand.class,
      ConfigCommand.DiffCommand.class
    })
public final class ConfigCommand {
  abstract static class ChangeCommand extends BaseCommand {
    @Mixin private ClientConfigOption clientConfig;

    @Option(
        names = "--shard",
        paramLabel = "S",
        description = "Only this shard. Default: all that have no value of their own.")
    @Nullable Integer shard;

    /** Throws {@link IllegalArgumentException} for a wrong argument. */
    abstract List<ConfigOverride> applyChange(List<ConfigOverride> overrides);

    @Override
    protected void run() throws IOException, InterruptedException {
      var cluster = new ClusterOverrides(clientConfig.loadSeeds());
      cluster.replaceOverrides(
          parseArgument(() -> applyChange(new ArrayList<>(cluster.getOverrides()))), shard);
      printResult(cluster.formatDifferences());
    }
  }

  @Command(
      name = "set",
      description =
          "Set settings or MySQL options, all or none, and list the nodes that need a restart.",
      footer =
          "%nExample: tidemark config set consensus.retention_age=3d innodb_io_capacity=2000 --shard 7")
  static final class SetCommand extends ChangeCommand {
    @Parameters(
        arity = "1..*",
        paramLabel = "KEY=VALUE",
        description = "A setting, or a MySQL option.")
    private List<String> assignments = List.of();

    @Override
    List<ConfigOverride> applyChange(List<ConfigOverride> overrides) {
      for (String assignment : assignments) {
        String[] parts = assignment.split("=", 2);
        checkUsage(parts.length == 2, "expected KEY=VALUE, found '" + assignment + "'");
        var added = new ConfigOverride(shard, parts[0].strip(), parts[1].strip());
        if (!overrides.contains(added)) {
          overrides.removeIf(override -> override.matches(shard, added.key()));
          overrides.add(added);
        }
      }
      return overrides;
    }
  }

  @Command(
      name = "unset",
      description = "Remove values of 'config set', and list the nodes that need a restart.")
  static final class UnsetCommand extends ChangeCommand {
    @Parameters(arity = "1..*", paramLabel = "KEY", description = "A setting, or a MySQL option.")
    private List<String> keys = List.of();

    @Override
    List<ConfigOverride> applyChange(List<ConfigOverride> overrides) {
      for (String key : keys) {
        checkUsage(
            overrides.removeIf(
                override -> override.matches(shard, ConfigOverride.normalizeKey(key))),
            "%s is not set for %s; see 'config list'"
                .formatted(key, shard == null ? "all shards" : "shard " + shard));
      }
      return overrides;
    }
  }

  @Command(name = "list", description = "Print the values of 'config set'.")
  static final class ListCommand extends BaseCommand {
    @Mixin private ClientConfigOption clientConfig;

    @Override
    protected void run() throws IOException, InterruptedException {
      TextTable table = new TextTable("SHARD", "KEY", "VALUE");
      for (ConfigOverride override :
          new ClusterOverrides(clientConfig.loadSeeds()).getOverrides()) {
        table.addRow(
            override.shard() == null ? "all" : override.shard(), override.key(), override.value());
      }
      printResult(table.toString());
    }
  }

  @Command(
      name = "diff",
      description = "List the nodes that need a restart, with the values that it would change.")
  static final class DiffCommand extends BaseCommand {
    @Mixin private ClientConfigOption clientConfig;

    @Override
    protected void run() throws IOException, InterruptedException {
      printResult(new ClusterOverrides(clientConfig.loadSeeds()).formatDifferences());
    }
  }
}
