package io.tidemark.cli;

import io.tidemark.cli.adoption.AdoptCommand;
import io.tidemark.cli.adoption.ArchiveCommand;
import io.tidemark.cli.adoption.BackupCommand;
import io.tidemark.cli.adoption.RestoreCommand;
import io.tidemark.cli.bench.BenchCommand;
import io.tidemark.cli.bench.BenchWorkerCommand;
import io.tidemark.cli.bench.DemoCommand;
import io.tidemark.cli.bench.VerifyCommand;
import io.tidemark.cli.cluster.ClusterCommand;
import io.tidemark.cli.config.ConfigCommand;
import io.tidemark.cli.consumer.ClasspathCommand;
import io.tidemark.cli.consumer.GroupsCommand;
import io.tidemark.cli.consumer.ReadCommand;
import io.tidemark.cli.consumer.SqlCommand;
import io.tidemark.cli.consumer.TailCommand;
import io.tidemark.cli.consumer.ThrottleCommand;
import io.tidemark.cli.nodes.NodesCommand;
import io.tidemark.cli.operator.AccountsCommand;
import io.tidemark.cli.operator.CertificatesCommand;
import io.tidemark.cli.operator.CheckCommand;
import io.tidemark.cli.operator.CheckConfigCommand;
import io.tidemark.cli.operator.ForcePromoteCommand;
import io.tidemark.cli.operator.ForceRecoverCommand;
import io.tidemark.cli.operator.GatewayCommand;
import io.tidemark.cli.operator.HaproxyConfigCommand;
import io.tidemark.cli.operator.InstallMysqlCommand;
import io.tidemark.cli.operator.KeysCommand;
import io.tidemark.cli.operator.NodeCommand;
import io.tidemark.cli.operator.PasswordsCommand;
import io.tidemark.cli.operator.PrometheusConfigCommand;
import io.tidemark.cli.operator.RepairCommand;
import io.tidemark.cli.operator.ReplaceNodeCommand;
import io.tidemark.cli.operator.RollingRestartCommand;
import io.tidemark.cli.operator.SchemaCommand;
import io.tidemark.cli.operator.StatusCommand;
import io.tidemark.cli.operator.SwitchoverCommand;
import io.tidemark.cli.operator.TopCommand;
import io.tidemark.cli.operator.TopologyCommand;
import io.tidemark.cli.operator.UpdateTimeZonesCommand;
import io.tidemark.client.internal.transport.NettyTransport;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.config.BuildVersion;
import io.tidemark.server.config.Quantities;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;

/** The entry point of {@code bin/tidemark}. Each command runs on the main thread. */
@Command(
    name = "tidemark",
    description = "Change capture for sharded MySQL in which a read-back is never stale.",
    synopsisSubcommandLabel = "COMMAND",
    footer = "%nExit status: 0 success, 1 failure, 2 usage error.")
public final class Main {
  private static final int HELP_WIDTH = 100;
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          DemoCommand.class,
          ClusterCommand.class,
          NodeCommand.class,
          GatewayCommand.class,
          StatusCommand.class,
          TopCommand.class,
          TopologyCommand.class,
          TailCommand.class,
          ReadCommand.class,
          SqlCommand.class,
          GroupsCommand.class,
          ThrottleCommand.class,
          ClasspathCommand.class,
          CheckCommand.class,
          RepairCommand.class,
          SwitchoverCommand.class,
          RollingRestartCommand.class,
          InstallMysqlCommand.class,
          NodesCommand.class,
          ReplaceNodeCommand.class,
          ForceRecoverCommand.class,
          ForcePromoteCommand.class,
          AdoptCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          ArchiveCommand.class,
          KeysCommand.class,
          AccountsCommand.class,
          CertificatesCommand.class,
          PasswordsCommand.class,
          UpdateTimeZonesCommand.class,
          SchemaCommand.class,
          ConfigCommand.class,
          CheckConfigCommand.class,
          HaproxyConfigCommand.class,
          PrometheusConfigCommand.class,
          BenchCommand.class,
          BenchWorkerCommand.class,
          VerifyCommand.class);

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean isHelpRequested;

  @Option(
      names = {"-V", "--version"},
      versionHelp = true,
      description = "Show the version.")
  boolean isVersionRequested;

  private Main() {}

  public static void main(String[] arguments) throws InterruptedException {
    // Initializing Netty concurrently with picocli saves 0.1 s. See journal/decisions/catch-up.md.
    Thread transportLoader = new Thread(NettyTransport::getChannelClass, "tidemark-preload");
    if (arguments.length > 0 && arguments[0].equals("tail")) {
      transportLoader.start();
    }
    CommandLine commandLine = createCommandLine(arguments);
    // Two threads that initialize Netty's classes could deadlock.
    transportLoader.join();
    System.exit(commandLine.execute(arguments));
  }

  /**
   * Returns a parser for {@code arguments}, which writes UTF-8 regardless of the locale. If they
   * name a command, the other commands are not loaded, which shortens the start.
   */
  public static CommandLine createCommandLine(String... arguments) {
    CommandLine commandLine = new CommandLine(new Main());
    String commandName = arguments.length == 0 ? "" : arguments[0];
    // Only the public constructor applies the modelTransformer of a command.
    Consumer<Class<?>> addSubcommand = type -> commandLine.addSubcommand(new CommandLine(type));
    SUBCOMMANDS.stream()
        .filter(type -> type.getAnnotation(Command.class).name().equals(commandName))
        .findFirst()
        .ifPresentOrElse(addSubcommand, () -> SUBCOMMANDS.forEach(addSubcommand));
    commandLine.getCommandSpec().version("Tidemark " + BuildVersion.getVersion());
    registerParser(commandLine, Duration.class, Quantities::parseDuration);
    registerParser(commandLine, TableName.class, TableName::parse);
    registerParser(commandLine, Token.class, Token::parse);
    registerParser(commandLine, StartPosition.class, StartPosition::parse);
    return commandLine
        .setOut(new PrintWriter(System.out, true, StandardCharsets.UTF_8))
        .setErr(new PrintWriter(System.err, true, StandardCharsets.UTF_8))
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setUsageHelpWidth(HELP_WIDTH)
        .setParameterExceptionHandler(ErrorReporter::reportUsageError)
        .setExecutionExceptionHandler(ErrorReporter::reportFailure);
  }

  private static <T> void registerParser(
      CommandLine commandLine, Class<T> type, Function<String, T> parser) {
    commandLine.registerConverter(
        type,
        text -> {
          try {
            return parser.apply(text);
          } catch (IllegalArgumentException | TidemarkException e) {
            throw new TypeConversionException(e.getMessage());
          }
        });
  }
}
