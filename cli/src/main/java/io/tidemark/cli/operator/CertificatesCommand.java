package io.tidemark.cli.operator;

import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.cli.cluster.GatewayFiles;
import io.tidemark.cli.support.CommandException;
import io.tidemark.cli.support.TextTable;
import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.security.CertificateAuthority;
import io.tidemark.server.security.CertificateFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * The parent of the commands that rotate certificates. Nodes load changed files by themselves.
 * Stateless.
 */
@Command(
    name = "certificates",
    description = "List and rotate the nodes' certificates and the certificate authority.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      CertificatesCommand.ListCommand.class,
      CertificatesCommand.RenewCommand.class,
      CertificatesCommand.IssueGatewayCommand.class,
      CertificatesCommand.AddAuthorityCommand.class,
      CertificatesCommand.RemoveOldAuthoritiesCommand.class,
    })
public final class CertificatesCommand {
  @Command(name = "list", description = "Show the issuer and expiry of each stored certificate.")
  static final class ListCommand extends DirectoryCommand {
    @Override
    protected void run() throws IOException {
      ClusterConfig config = loadConfig();
      TextTable table = new TextTable("NODE", "EXPIRES", "ISSUER");
      for (NodeSpec node : config.getMachines()) {
        CertificateFiles files =
            CertificateFiles.of(config.credentialsDirectory(), node.getMachineId());
        table.addRow(
            node.getMachineId(),
            files.readExpiryTime(),
            files.readCertificate().getIssuerX500Principal());
      }
      printResult(table.toString());
    }
  }

  @Command(name = "renew", description = "Issue a new key and certificate for every node.")
  static final class RenewCommand extends DirectoryCommand {
    @Option(names = "--validity", paramLabel = "DURATION", description = "Default: 825d.")
    private Duration validity = CertificateAuthority.DEFAULT_NODE_VALIDITY;

    @Override
    protected void run() throws IOException {
      checkUsage(validity.toHours() >= 1, "--validity must be at least 1h");
      changeFiles(this::renewCertificates);
    }

    private void renewCertificates() throws IOException {
      ClusterConfig config = loadConfig();
      if (!CertificateAuthority.isTrusted(config.credentialsDirectory())) {
        throw new CommandException(
            "ca-key.pem is missing or belongs to no authority in ca.pem; renew the certificates"
                + " with your own authority, or run 'certificates add-authority' first");
      }
      CertificateAuthority authority = CertificateAuthority.load(config.credentialsDirectory());
      if (!authority.hasKeyIdentifier()) {
        authority = authority.reissueAuthority();
        printProgress(
            "Added a key identifier to the authority. Give strict clients, such as Python 3.13, the"
                + " new ca.pem; all others can keep the previous one.");
      }
      for (NodeSpec node : config.getMachines()) {
        authority.issueCertificate(node, validity);
      }
      printResult("Renewed " + config.getMachines().size() + " certificates");
    }
  }

  @Command(name = "issue-gateway", description = "Issue a key and certificate for a gateway.")
  static final class IssueGatewayCommand extends DirectoryCommand {

    @Option(
        names = "--host",
        required = true,
        paramLabel = "HOST",
        description = "The name or IP address that consumers connect to.")
    private String host;

    @Option(
        names = "--output",
        required = true,
        paramLabel = "DIRECTORY",
        description = "Where to write the files for 'gateway --certificates'.")
    private Path outputDirectory;

    @Override
    protected void run() throws IOException {
      try {
        NodeSpec.checkHost(host);
      } catch (IllegalArgumentException e) {
        checkUsage(false, "--host: " + e.getMessage());
      }
      ClusterDirectory directory = openDirectory();
      directory.runLocked(() -> new GatewayFiles(outputDirectory).write(directory, host));
      printResult("Wrote the certificate, the key and gateway-client.json to " + outputDirectory);
    }
  }

  @Command(
      name = "add-authority",
      description = "Create a new issuing authority, and trust it beside the old one.")
  static final class AddAuthorityCommand extends DirectoryCommand {
    @Override
    protected void run() throws IOException {
      changeFiles(() -> CertificateAuthority.create(loadConfig().credentialsDirectory()));
      printResult("Added an authority");
      printProgress(
          "Give every client the new ca_certificate of client.json, then run 'certificates renew'.");
    }
  }

  @Command(name = "remove-old-authorities", description = "Trust only the issuing authority.")
  static final class RemoveOldAuthoritiesCommand extends DirectoryCommand {
    @Override
    protected void run() throws IOException {
      changeFiles(this::removeOldAuthorities);
      printResult("Removed the old authorities");
    }

    private void removeOldAuthorities() throws IOException {
      ClusterConfig config = loadConfig();
      CertificateAuthority authority = CertificateAuthority.load(config.credentialsDirectory());
      for (NodeSpec node : config.getMachines()) {
        if (!authority.isIssuerOf(node.getMachineId())) {
          throw new CommandException(
              "node "
                  + node.getMachineId()
                  + " has a certificate of an old authority; run 'certificates renew' first");
        }
      }
      authority.removeOtherAuthorities();
    }
  }
}
