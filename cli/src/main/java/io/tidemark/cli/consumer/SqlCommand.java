package io.tidemark.cli.consumer;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.cli.support.BaseCommand;
import io.tidemark.cli.support.ClientConfigOption;
import io.tidemark.cli.support.CommandException;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.mysql.control.MysqlLocator;
import io.tidemark.protocol.HostPort;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.json.Json;
import io.tidemark.server.admin.AdminClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.IModelTransformer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * The {@code sql} command, which runs the stock {@code mysql} client against one node. Not
 * thread-safe.
 */
@Command(
    name = "sql",
    modelTransformer = SqlCommand.LeadingCommentSupport.class,
    description = "Run SQL on a shard's primary or on another copy, with the mysql client.")
public final class SqlCommand extends BaseCommand {
  @Mixin private ClientConfigOption clientConfig;

  @Option(
      names = "--shard",
      paramLabel = "S",
      description = "Use this shard's primary. The default in a cluster of one shard.")
  private @Nullable Integer shard;

  @Option(names = "--node-id", paramLabel = "NODE", description = "Use this node's MySQL server.")
  private @Nullable String nodeId;

  @Option(
      names = "--token",
      paramLabel = "TOKEN",
      description = "Use a replica on which this token is visible.")
  private @Nullable Token token;

  @Option(
      names = "--account",
      paramLabel = "FILE",
      description =
          "Log in with this --output file of 'accounts create', instead of client.json's account.")
  private @Nullable Path accountFile;

  @Option(
      names = {"-D", "--database"},
      paramLabel = "DB",
      description = "The default database.")
  private @Nullable String database;

  @Option(
      names = {"-e", "--execute"},
      paramLabel = "SQL",
      description = "The same as the SQL parameter.")
  private @Nullable String optionStatements;

  @Parameters(
      arity = "0..1",
      paramLabel = "SQL",
      description = "The statements. Default: read them from stdin, interactively on a terminal.")
  private @Nullable String statements;

  /** Lets the SQL parameter start with a comment, whose dashes look like an unknown option. */
  static final class LeadingCommentSupport implements IModelTransformer {
    @Override
    public CommandSpec transform(CommandSpec command) {
      command.parser().unmatchedOptionsArePositionalParams(true);
      return command;
    }
  }

  @Override
  protected void run() throws IOException, InterruptedException {
    checkUsage(
        statements == null || !statements.matches("(?s)--?\\w.*"),
        "Unknown option: '" + statements + "'");
    checkUsage(statements == null || optionStatements == null, "pass the SQL only once");
    ClientConfig config = clientConfig.load();
    HostPort address = HostPort.parse(findMysqlAddress(config));
    Path executable = MysqlLocator.SYSTEM.locateClient();
    // The password goes through a file of mode 0600, because command lines are public.
    List<String> command = new ArrayList<>();
    command.add(executable.toString());
    command.add("--defaults-file=" + writeTemporaryFile(formatAccount(config)));
    command.addAll(
        List.of(
            "--no-login-paths",
            "--protocol=TCP",
            "--host=" + address.host(),
            "--port=" + address.port(),
            "--default-character-set=utf8mb4",
            "--connect-timeout=10",
            "--skip-reconnect"));
    if (config.caCertificate() != null) {
      command.add("--ssl-ca=" + writeTemporaryFile(config.caCertificate()));
    }
    command.add(
        config.caCertificate() == null ? "--ssl-mode=REQUIRED" : "--ssl-mode=VERIFY_IDENTITY");
    if (database != null) {
      command.add("--database=" + database);
    }
    String sql = statements == null ? optionStatements : statements;
    if (sql != null) {
      command.add("--execute=" + sql);
    }
    Process mysql = new ProcessBuilder(command).inheritIO().start();
    Runtime.getRuntime().addShutdownHook(new Thread(mysql::destroy));
    int exitStatus = mysql.waitFor();
    if (exitStatus != 0) {
      throw new CommandException("mysql exited with status " + exitStatus + " on " + address);
    }
  }

  private String findMysqlAddress(ClientConfig config) throws IOException, InterruptedException {
    long targetCount = Stream.of(shard, nodeId, token).filter(Objects::nonNull).count();
    checkUsage(
        targetCount == 1 || (targetCount == 0 && config.shards().size() == 1),
        "pass exactly one of --shard, --node-id and --token");
    if (token != null) {
      try (TidemarkClient client = TidemarkClient.connect(config)) {
        return client.waitForToken(token).mysqlAddress();
      }
    }
    AdminClient client = new AdminClient(config);
    return nodeId != null
        ? client.getNode(nodeId).mysqlAddress()
        : client.getPrimary(Objects.requireNonNullElse(shard, 0)).mysqlAddress();
  }

  private ClientConfig.MysqlAccount readAccount(Path file) throws IOException {
    byte[] content = Files.readAllBytes(file);
    JsonNode login = parseArgument(() -> Json.fromBytes(content, JsonNode.class));
    checkUsage(
        login.path("user").isTextual() && login.path("password").isTextual(),
        file + " needs the string fields 'user' and 'password'");
    return new ClientConfig.MysqlAccount(
        login.path("user").asText(), login.path("password").asText());
  }

  private String formatAccount(ClientConfig config) throws IOException {
    ClientConfig.MysqlAccount account =
        accountFile == null ? config.mysql() : readAccount(accountFile);
    if (account == null) {
      throw new CommandException(clientConfig.getFile() + " has no mysql account");
    }
    return "[client]\nuser="
        + quoteOption(account.user())
        + "\npassword="
        + quoteOption(account.password())
        + "\n";
  }

  private static String quoteOption(String value) {
    return '"' + value.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n") + '"';
  }

  private static Path writeTemporaryFile(String content) throws IOException {
    Path file = Files.createTempFile("tidemark-sql-", null);
    file.toFile().deleteOnExit();
    return Files.writeString(file, content);
  }
}
