package io.tidemark.cli.operator;

import io.tidemark.cli.support.BaseCommand;
import io.tidemark.cli.support.ClientConfigOption;
import io.tidemark.cli.support.CommandException;
import io.tidemark.cli.support.TextTable;
import io.tidemark.client.ClientConfig;
import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.config.Credentials;
import io.tidemark.server.config.PrivateFiles;
import io.tidemark.server.config.Quantities;
import io.tidemark.server.security.ApiKeyRecord;
import io.tidemark.server.security.ApiKeys;
import io.tidemark.server.security.KeyQuota;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The parent of the commands that manage services' API keys. Stateless. */
@Command(
    name = "keys",
    description = "Create, list, limit and revoke the API keys of services.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      KeysCommand.CreateCommand.class,
      KeysCommand.ListCommand.class,
      KeysCommand.LimitCommand.class,
      KeysCommand.RevokeCommand.class
    })
public final class KeysCommand {
  @Command(name = "create", description = "Create a key and print it. It cannot be shown again.")
  static final class CreateCommand extends BaseCommand {
    @Mixin private ClientConfigOption clientConfig;

    @Parameters(paramLabel = "NAME", description = "The service's name.")
    private String name;

    @Option(
        names = "--table",
        required = true,
        paramLabel = "PATTERN",
        description =
            "A table that the key may read: DB.TABLE, DB.TABLE(COLUMN,...), DB.* or *; repeatable.")
    private List<String> tables;

    @Option(
        names = "--output",
        paramLabel = "FILE",
        description = "Also write a client.json that holds this key and no other secret.")
    private @Nullable Path outputFile;

    @Override
    protected void run() throws IOException, InterruptedException {
      checkUsage(outputFile == null || Files.notExists(outputFile), outputFile + " already exists");
      String key = Credentials.generateApiKey();
      ApiKeyRecord record = parseArgument(() -> ApiKeyRecord.create(name, key, tables));
      ClientConfig config = clientConfig.load();
      if (!record.columnLists().isEmpty()) {
        record =
            record.withGrantTokens(
                ColumnGrants.fetchGrantTokens(config, record.parseColumnLists()));
      }
      if (outputFile != null) {
        // Fails before the key exists if the file is unwritable, or a concurrent command has it.
        PrivateFiles.createDirectories(PrivateFiles.getDirectory(outputFile));
        Files.createFile(outputFile, PrivateFiles.OWNER_ONLY);
      }
      try {
        new ClusterKeys(new AdminClient(config), this::printProgress).createKey(record);
      } catch (InterruptedException | RuntimeException e) {
        if (outputFile != null) {
          Files.deleteIfExists(outputFile);
        }
        throw e;
      }
      printResult(key);
      if (outputFile != null) {
        PrivateFiles.write(
            outputFile,
            new ClientConfig(
                    key,
                    null,
                    null,
                    config.caCertificate(),
                    config.shards(),
                    config.gateways(),
                    null,
                    config.fixedAddresses(),
                    config.direct())
                .toJson());
      }
    }
  }

  @Command(name = "list", description = "List the keys and their tables.")
  static final class ListCommand extends BaseCommand {
    @Mixin private ClientConfigOption clientConfig;

    @Override
    protected void run() throws IOException, InterruptedException {
      ClientConfig config = clientConfig.load();
      TextTable table = new TextTable("NAME", "SHARDS", "TABLES");
      new ClusterKeys(new AdminClient(config), this::printProgress)
          .countShardsByKey()
          .forEach(
              (key, shardCount) ->
                  table.addRow(
                      key.name(),
                      shardCount + "/" + config.shards().size(),
                      String.join(" ", key.formatPatterns())));
      printResult(table.toString());
    }
  }

  @Command(
      name = "limit",
      description =
          "Set the rates that a key may use on each node and gateway. Its events wait beyond them.")
  static final class LimitCommand extends BaseCommand {
    @Mixin private ClientConfigOption clientConfig;

    @Parameters(paramLabel = "NAME", description = "The key's name, or 'default'.")
    private String name;

    @Option(names = "--reads", paramLabel = "N", description = "Rows per second; 0 for no limit.")
    private @Nullable Long readsPerSecond;

    @Option(
        names = "--bytes",
        paramLabel = "SIZE",
        description = "Events and results per second, such as 10MiB; 0 for no limit.")
    private @Nullable String bytesText;

    @Override
    protected void run() throws IOException, InterruptedException {
      String text = bytesText;
      checkUsage(readsPerSecond != null || text != null, "give --reads, --bytes or both");
      Long bytesPerSecond = text == null ? null : parseArgument(() -> Quantities.parseBytes(text));
      parseArgument(
          () ->
              new KeyQuota(
                  ApiKeys.DEFAULT_KEY_NAME,
                  0,
                  Objects.requireNonNullElse(readsPerSecond, 0L),
                  Objects.requireNonNullElse(bytesPerSecond, 0L)));
      KeyQuota quota =
          new ClusterKeys(new AdminClient(clientConfig.load()), this::printProgress)
              .setQuota(name, readsPerSecond, bytesPerSecond);
      printResult(
          "The quota of "
              + name
              + " is "
              + formatQuota(quota.readsPerSecond(), quota.bytesPerSecond()));
    }
  }

  static String formatQuota(long readsPerSecond, long bytesPerSecond) {
    List<String> parts = new ArrayList<>();
    if (readsPerSecond > 0) {
      parts.add(readsPerSecond + " reads/s");
    }
    if (bytesPerSecond > 0) {
      parts.add(bytesPerSecond + " B/s");
    }
    return parts.isEmpty() ? "unlimited" : String.join(", ", parts);
  }

  @Command(name = "revoke", description = "Revoke a key, and close its connections and streams.")
  static final class RevokeCommand extends BaseCommand {
    @Mixin private ClientConfigOption clientConfig;

    @Parameters(paramLabel = "NAME", description = "The key's name.")
    private String name;

    @Override
    protected void run() throws IOException, InterruptedException {
      String checkedName = parseArgument(() -> ApiKeyRecord.checkName(name));
      if (!new ClusterKeys(new AdminClient(clientConfig.load()), this::printProgress)
          .revokeKey(checkedName)) {
        throw new CommandException("no shard has a key named '" + name + "'");
      }
      printResult("Revoked " + name);
    }
  }
}
