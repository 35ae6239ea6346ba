package io.tidemark.cli.adoption;

import com.mysql.cj.exceptions.MysqlErrorNumbers;
import io.tidemark.cli.support.BaseCommand;
import io.tidemark.cli.support.CommandException;
import io.tidemark.mysql.adoption.Adoption;
import io.tidemark.mysql.adoption.AdoptionOptions;
import io.tidemark.mysql.adoption.Findings;
import io.tidemark.mysql.compare.UnsafePrivileges;
import io.tidemark.mysql.compare.UnsafePrograms;
import io.tidemark.mysql.control.MysqlAccounts;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.control.MysqlInstallation;
import io.tidemark.mysql.control.MysqlLocator;
import io.tidemark.mysql.control.MysqlVersion;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.config.PrivateFiles;
import io.tidemark.server.config.TextFiles;
import io.tidemark.server.supervisor.MysqlConfigs;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code adopt} command. Not thread-safe. */
@Command(
    name = "adopt",
    description = {
      "Take over a running MySQL primary with its data, accounts and GTID history.",
      "Run it on the seed node's machine before the shard's first start. The source ends read-only."
    })
public final class AdoptCommand extends BaseCommand {
  /** The limit of MySQL's replication client. */
  private static final int MAX_PASSWORD_BYTES = 32;

  @Mixin private SeedOptions seedOptions;

  @Option(
      names = "--source-port",
      paramLabel = "PORT",
      defaultValue = "3306",
      description = "The port of the source, or of a tunnel to it, on 127.0.0.1. Default: 3306.")
  private int sourcePort;

  @Option(
      names = "--user",
      required = true,
      paramLabel = "USER",
      description = "An account with all privileges on the source.")
  private String user;

  @Option(
      names = "--password-file",
      required = true,
      paramLabel = "FILE",
      description = "A file whose first line is that account's password.")
  private Path passwordFile;

  @Option(names = "--check", description = "Only list the blockers, their fixes, and the changes.")
  private boolean isCheckOnly;

  @Option(
      names = "--revoke-privileges",
      description = "In the copy, revoke the privileges that only a node may hold.")
  private boolean revokesPrivileges;

  @Option(
      names = "--accept",
      paramLabel = "NAME",
      description =
          "A variable, plugin or USER@HOST account that may differ on the nodes; repeatable.")
  private final List<String> acceptedNames = new ArrayList<>();

  @Override
  protected void run() throws IOException, InterruptedException, SQLException {
    NodeConfig seed = seedOptions.loadSeed();
    Path mysqlDirectory = isCheckOnly ? null : SeedOptions.prepareMysqlDirectory(seed);
    MysqlEndpoint source = readSourceEndpoint();
    Path workDirectory =
        isCheckOnly ? Path.of(System.getProperty("java.io.tmpdir")) : seed.self().dataDirectory();
    try (Adoption adoption =
        Adoption.open(
            source,
            MysqlConfigs.createServerConfig(seed, locateInstallation(source)),
            workDirectory,
            new AdoptionOptions(revokesPrivileges, Set.copyOf(acceptedNames)))) {
      Path existingDirectory = findExistingAncestor(seed.self().dataDirectory());
      Findings findings =
          adoption.examineSource(Files.getFileStore(existingDirectory).getUsableSpace());
      if (isCheckOnly) {
        checkDataDirectory(seed, existingDirectory, findings);
      }
      findings.getChanges().forEach(change -> printResult("Change: " + change));
      try (Connection connection = source.openConnection()) {
        Stream.concat(
                UnsafePrograms.listWarnings(connection).stream(),
                UnsafePrivileges.listWarnings(connection).stream())
            .forEach(warning -> printResult("Warning: " + warning));
      }
      List<String> blockers = findings.getBlockers();
      blockers.forEach(this::printResult);
      if (!blockers.isEmpty()) {
        throw new CommandException("blockers found: " + blockers.size() + "; nothing was changed");
      }
      if (mysqlDirectory == null) {
        printResult("No blockers.");
        return;
      }
      GtidSet executed = adoption.takeOver(mysqlDirectory, this::printProgress);
      printResult("Node " + seed.self().id() + " has the data of GTID set '" + executed + "'.");
      printProgress("Writes are stopped. Stop the source and start the shard's three nodes.");
    }
  }

  private static Path findExistingAncestor(Path path) {
    return Files.exists(path) ? path : findExistingAncestor(PrivateFiles.getDirectory(path));
  }

  private static void checkDataDirectory(NodeConfig seed, Path existingDirectory, Findings findings)
      throws IOException {
    if (!Files.isDirectory(existingDirectory) || !Files.isWritable(existingDirectory)) {
      findings.addBlocker(
          existingDirectory + " is not a writable directory",
          "create the seed's data directory, and run the command as its owner");
    } else if (SeedOptions.hasData(seed)) {
      findings.addBlocker(
          seed.self().dataDirectory() + " is not empty", SeedOptions.EXISTING_DATA_FIX);
    }
  }

  private static MysqlInstallation locateInstallation(MysqlEndpoint source)
      throws IOException, SQLException {
    MysqlVersion version;
    try (Connection connection = source.openConnection()) {
      version = MysqlVersion.readServerVersion(connection);
    }
    // Any installation can report an unsupported version as a blocker.
    return version.isSupported()
        ? MysqlLocator.SYSTEM.locateForSource(version)
        : MysqlLocator.SYSTEM.locateDefault();
  }

  private MysqlEndpoint readSourceEndpoint() throws IOException, SQLException {
    String password = TextFiles.readText(passwordFile).lines().findFirst().orElse("");
    checkUsage(sourcePort >= 1 && sourcePort <= 65_535, "--source-port must be from 1 to 65535");
    checkUsage(
        password.getBytes(StandardCharsets.UTF_8).length <= MAX_PASSWORD_BYTES,
        "MySQL cannot replicate with a password of more than " + MAX_PASSWORD_BYTES + " bytes");
    var source = new MysqlEndpoint(MysqlAccounts.LOOPBACK_HOST, sourcePort, user, password, true);
    checkPassword(source, password);
    return source;
  }

  /** Asks MySQL, because an empty password and one with surrounding whitespace can be valid. */
  private void checkPassword(MysqlEndpoint source, String password) throws SQLException {
    try {
      source.openConnection().close();
    } catch (SQLException e) {
      if (e.getErrorCode() != MysqlErrorNumbers.ER_ACCESS_DENIED_ERROR) {
        throw e;
      }
      String problem = "check --user and the password on the first line";
      if (password.isEmpty()) {
        problem = "the first line is empty";
      } else if (!password.equals(password.strip())) {
        problem = "the first line starts or ends with whitespace";
      }
      throw new CommandException(passwordFile + ": " + problem + ": " + e.getMessage(), e);
    }
  }
}
