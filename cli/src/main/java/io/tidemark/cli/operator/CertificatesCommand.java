package io.tidemark.cli.operator;

import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.cli.support.BaseCommand;
import io.tidemark.cli.support.ClientConfigOption;
import io.tidemark.cli.support.CommandException;
import io.tidemark.cli.support.TextTable;
import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.config.PrivateFiles;
import io.tidemark.server.security.CertificateAuthority;
import io.tidemark.server.security.CertificateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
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
  abstract static class DirectoryCommand extends BaseCommand {
    @Mixin private ClientConfigOption clientConfig;

    final ClusterConfig loadConfig() {
      return ClusterDirectory.fromClientConfigFile(clientConfig.getFile()).loadConfig();
    }

    final void publishChanges() throws IOException {
      ClusterDirectory directory = ClusterDirectory.fromClientConfigFile(clientConfig.getFile());
      directory.writeDerivedFiles();
      if (directory.hasBundles()) {
        printProgress("Copy each bundle in " + directory.getBundlesDirectory() + " to its host.");
      }
    }
  }

  @Command(name = "list", description = "Show the issuer and expiry of each stored certificate.")
  static final class ListCommand extends DirectoryCommand {
    @Override
    protected void run() throws IOException {
      ClusterConfig config = loadConfig();
      TextTable table = new TextTable("NODE", "EXPIRES", "ISSUER");
      for (NodeSpec node : config.getNodes()) {
        X509Certificate certificate =
            CertificateFiles.of(config.credentialsDirectory(), node.id()).readCertificate();
        table.addRow(
            node.id(), certificate.getNotAfter().toInstant(), certificate.getIssuerX500Principal());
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
      ClusterConfig config = loadConfig();
      CertificateAuthority authority = CertificateAuthority.load(config.credentialsDirectory());
      for (NodeSpec node : config.getNodes()) {
        authority.issueCertificate(node, validity);
      }
      printResult("Renewed " + config.getNodes().size() + " certificates");
      publishChanges();
    }
  }

  @Command(name = "issue-gateway", description = "Issue a key and certificate for a gateway.")
  static final class IssueGatewayCommand extends DirectoryCommand {
    /** It is not a valid node id, so no node accepts the certificate as a peer's. */
    private static final String CERTIFICATE_NAME = "tidemark.gateway";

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
      CertificateFiles issued =
          CertificateAuthority.load(loadConfig().credentialsDirectory())
              .issueCertificate(CERTIFICATE_NAME, host);
      CertificateFiles output = GatewayCommand.getFiles(outputDirectory);
      try {
        PrivateFiles.write(output.authorityFile(), Files.readString(issued.authorityFile()));
        PrivateFiles.write(output.identityFile(), Files.readString(issued.identityFile()));
      } finally {
        Files.delete(issued.identityFile());
      }
      printResult("Wrote " + output.identityFile() + " and " + output.authorityFile());
    }
  }

  @Command(
      name = "add-authority",
      description = "Create a new issuing authority, and trust it beside the old one.")
  static final class AddAuthorityCommand extends DirectoryCommand {
    @Override
    protected void run() throws IOException {
      CertificateAuthority.create(loadConfig().credentialsDirectory());
      printResult("Added an authority");
      publishChanges();
      printProgress(
          "Give every client the new ca_certificate of client.json, then run 'certificates renew'.");
    }
  }

  @Command(name = "remove-old-authorities", description = "Trust only the issuing authority.")
  static final class RemoveOldAuthoritiesCommand extends DirectoryCommand {
    @Override
    protected void run() throws IOException {
      ClusterConfig config = loadConfig();
      CertificateAuthority authority = CertificateAuthority.load(config.credentialsDirectory());
      for (NodeSpec node : config.getNodes()) {
        if (!authority.isIssuerOf(node.id())) {
          throw new CommandException(
              "node "
                  + node.id()
                  + " has a certificate of an old authority; run 'certificates renew' first");
        }
      }
      authority.removeOtherAuthorities();
      printResult("Removed the old authorities");
      publishChanges();
    }
  }
}
