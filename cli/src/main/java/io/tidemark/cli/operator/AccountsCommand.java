package io.tidemark.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.cli.support.BaseCommand;
import io.tidemark.cli.support.ClientConfigOption;
import io.tidemark.cli.support.TextTable;
import io.tidemark.client.ClientConfig;
import io.tidemark.mysql.control.AccountRole;
import io.tidemark.mysql.control.ServiceAccount;
import io.tidemark.protocol.json.Json;
import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.admin.TopologyClient;
import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.config.Credentials;
import io.tidemark.server.config.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The parent of the commands that manage services' MySQL logins. Stateless. */
@Command(
    name = "accounts",
    description = "Create, list and drop the MySQL logins of services.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      AccountsCommand.CreateCommand.class,
      AccountsCommand.ListCommand.class,
      AccountsCommand.DropCommand.class
    })
public final class AccountsCommand {
  @Command(name = "create", description = "Create a login with a random password on all shards.")
  static final class CreateCommand extends DirectoryCommand {
    @Parameters(paramLabel = "NAME", description = "The MySQL user name.")
    private String name;

    @Option(
        names = "--role",
        required = true,
        paramLabel = "ROLE",
        description =
            "reader; writer, which can also change rows; admin, which can see and kill sessions;"
                + " or replication, for a binlog address.")
    private String role;

    @Option(
        names = "--output",
        required = true,
        paramLabel = "FILE",
        description = "A new JSON file for the user and password, which cannot be shown again.")
    private Path outputFile;

    @Option(
        names = "--password-from",
        paramLabel = "FILE",
        description =
            "Reuse the password of an earlier --output, such as after restoring all shards.")
    private @Nullable Path passwordFile;

    @Override
    protected void run() throws IOException, InterruptedException {
      String password =
          passwordFile == null ? Credentials.generatePassword() : readPassword(passwordFile);
      ServiceAccount account =
          parseArgument(() -> ServiceAccount.create(name, AccountRole.parse(role), password));
      checkUsage(!Files.exists(outputFile), outputFile + " already exists");
      ClusterConfig config = loadConfig();
      Credentials credentials = Credentials.load(config.credentialsDirectory());
      var accounts =
          new ClusterAccounts(
              new AdminClient(TopologyClient.discoverConfig(config.createClientConfig())),
              this::printProgress);
      PrivateFiles.createDirectories(PrivateFiles.getDirectory(outputFile));
      Files.createFile(outputFile, PrivateFiles.OWNER_ONLY);
      try {
        // The password is durable before any shard has the account.
        PrivateFiles.write(
            outputFile,
            Json.MAPPER.createObjectNode().put("user", name).put("password", password) + "\n");
        accounts.createAccount(account, credentials);
      } catch (IOException | InterruptedException | RuntimeException e) {
        if (accounts.mayHaveCreatedAccount()) {
          printProgress(
              "The account may exist, so " + outputFile + " is kept; see 'accounts list'.");
        } else {
          Files.deleteIfExists(outputFile);
        }
        throw e;
      }
      printResult("Created " + name + "; its password is in " + outputFile);
    }

    private String readPassword(Path file) throws IOException {
      byte[] content = Files.readAllBytes(file);
      JsonNode password =
          parseArgument(() -> Json.fromBytes(content, JsonNode.class)).path("password");
      checkUsage(password.isTextual(), file + " has no string field 'password'");
      return password.asText();
    }
  }

  @Command(name = "list", description = "List the accounts, and how many shards have each login.")
  static final class ListCommand extends BaseCommand {
    @Mixin private ClientConfigOption clientConfig;

    @Override
    protected void run() throws IOException, InterruptedException {
      ClientConfig config = clientConfig.load();
      TextTable table = new TextTable("NAME", "ROLE", "SHARDS");
      new ClusterAccounts(new AdminClient(config), this::printProgress)
          .countShardsByAccount()
          .forEach(
              (account, shardCount) ->
                  table.addRow(
                      account.name(),
                      account.role().toString(),
                      shardCount + "/" + config.shards().size()));
      printResult(table.toString());
    }
  }

  @Command(name = "drop", description = "Drop a login on all shards, and close its connections.")
  static final class DropCommand extends BaseCommand {
    @Mixin private ClientConfigOption clientConfig;

    @Parameters(paramLabel = "NAME", description = "The MySQL user name.")
    private String name;

    @Override
    protected void run() throws IOException, InterruptedException {
      parseArgument(() -> ServiceAccount.checkName(name));
      new ClusterAccounts(new AdminClient(clientConfig.load()), this::printProgress)
          .dropAccount(name);
      printResult("Dropped " + name);
    }
  }
}
