package io.tidemark.cli.operator;

import io.tidemark.cli.support.BaseCommand;
import io.tidemark.cli.support.ClientConfigOption;
import io.tidemark.cli.support.CommandException;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.JdbcClient;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The parent of {@code schema diff}. Stateless. */
@Command(
    name = "schema",
    description = "Compare the shards' definitions.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = SchemaCommand.DiffCommand.class)
public final class SchemaCommand {
  @Command(
      name = "diff",
      description =
          "Fail if the shards' databases, tables, views, triggers, routines or events differ.")
  static final class DiffCommand extends BaseCommand {
    @Mixin private ClientConfigOption clientConfig;

    @Override
    protected void run() throws IOException, InterruptedException {
      ClientConfig config = clientConfig.load();
      List<ShardSchema> schemas = new ArrayList<>();
      try (JdbcClient client = JdbcClient.connect(config)) {
        while (schemas.size() < config.shards().size()) {
          try (Connection connection =
              client.getPrimaryDataSource(schemas.size()).getConnection()) {
            schemas.add(ShardSchema.read(connection));
          } catch (SQLException e) {
            throw new CommandException(
                "cannot read shard %d: %s".formatted(schemas.size(), e.getMessage()));
          }
        }
      }
      List<String> differences = ShardSchema.formatDifferences(schemas);
      if (!differences.isEmpty()) {
        printResult(String.join("\n", differences));
        throw new CommandException("the shards' definitions differ");
      }
      printResult(
          "All shards have the same %d definitions."
              .formatted(schemas.get(0).definitionsByName().size()));
    }
  }
}
