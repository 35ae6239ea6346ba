package io.tidemark.server.supervisor;

import io.tidemark.mysql.control.AdminSession;
import io.tidemark.mysql.control.CloneStatements;
import io.tidemark.mysql.control.MysqlAccounts;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.control.MysqlProcess;
import io.tidemark.mysql.control.MysqlServerConfig;
import io.tidemark.mysql.control.MysqlVersion;
import io.tidemark.protocol.HostPort;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.role.DatabaseState;
import io.tidemark.server.security.CertificateFiles;
import io.tidemark.server.watermark.QuarantineState;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.ExecutionException;

/** Replaces a stopped server's data with a copy of a peer's. For one operation at a time. */
record PeerClone(
    NodeConfig node,
    StorageSettings settings,
    InstallationSelector installation,
    MysqlLauncher launcher,
    MysqlDataDirectory directory,
    QuarantineFile quarantineFile) {
  private static final long RETRY_INTERVAL_MS = 250;

  /** A new, empty server receives the clone, because the old data may be unable to start. */
  void replaceData(String donorId, MysqlVersion donorVersion, DatabaseState newState)
      throws IOException, SQLException, InterruptedException, ExecutionException {
    MysqlServerConfig config = installation.createRecipientConfig(donorVersion);
    Path staging = directory.createStagingDirectory();
    Path copy = staging.resolve("clone");
    MysqlProcess recipient = launcher.startEmptyServer(config, staging);
    QuarantineState earlierMarks = fetchMarks(donorId, recipient);
    if (!directory.hasSpaceForCopy()) {
      if (mustPreserveData(earlierMarks)) {
        throw new IOException(
            directory.getPath()
                + " may have rows that the donor lacks, and the disk cannot hold both copies");
      }
      directory.delete();
    }
    copyData(config, node.cluster().getNode(donorId).getMysqlAddress(), copy);
    // The copy's position lies between the two states, so it needs the marks of both.
    QuarantineState marks = earlierMarks.merge(fetchMarks(donorId, recipient));
    recipient.kill();
    QuarantineFile.writeState(copy, marks);
    if (mustPreserveData(marks)) {
      directory.preserveData();
    }
    directory.replaceWith(copy, newState);
    installation.selectForClone(donorVersion);
    quarantineFile.loadState(Long.MAX_VALUE);
  }

  private void copyData(MysqlServerConfig config, HostPort donor, Path targetDirectory)
      throws IOException, SQLException, InterruptedException {
    try (AdminSession session = new AdminSession(config.getNodeEndpoint())) {
      CloneStatements statements = new CloneStatements(session);
      statements.limitRate(settings.cloneBytesPerSecond());
      statements.cloneInstance(
          new MysqlEndpoint(
              donor.host(),
              donor.port(),
              MysqlAccounts.CLONE_USER,
              config.accounts().nodePassword()),
          CertificateFiles.of(node).authorityFile(),
          targetDirectory);
    }
  }

  /** Retries during a stall of the donor, until the role machine kills {@code recipient}. */
  private QuarantineState fetchMarks(String donorId, MysqlProcess recipient)
      throws ExecutionException, InterruptedException {
    while (true) {
      try {
        return quarantineFile.fetchState(donorId);
      } catch (ExecutionException e) {
        if (!recipient.isAlive()) {
          throw e;
        }
      }
      Thread.sleep(RETRY_INTERVAL_MS);
    }
  }

  private boolean mustPreserveData(QuarantineState donorState) throws IOException {
    DatabaseState state = directory.readState();
    return state != null
        && state.origin() == DatabaseState.Origin.JOINED
        && quarantineFile.mayHaveBetterRowsThan(donorState);
  }
}
