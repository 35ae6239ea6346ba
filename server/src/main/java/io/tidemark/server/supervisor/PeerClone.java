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
import io.tidemark.server.quarantine.QuarantineState;
import io.tidemark.server.role.DatabaseState;
import io.tidemark.server.security.CertificateFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Replaces a stopped server's data with a copy of a peer's. For one operation at a time. */
record PeerClone(
    Supplier<NodeConfig> currentConfig,
    StorageSettings settings,
    InstallationSelector installation,
    MysqlLauncher launcher,
    MysqlDataDirectory directory,
    QuarantineFile quarantineFile,
    HistoryFile historyFile) {
  private static final long RETRY_INTERVAL_MS = 250;
  private static final long SPACE_CHECK_INTERVAL_MS = 1000;

  private interface DonorRequest<T> {
    T fetchResponse() throws ExecutionException, InterruptedException;
  }

  /** A new, empty server receives the clone, because the old data may be unable to start. */
  void replaceData(
      String donorId,
      MysqlVersion donorVersion,
      DatabaseState newState,
      Consumer<String> waitReasonListener)
      throws IOException, SQLException, InterruptedException, ExecutionException {
    HistoryFile.Verification verification = historyFile.getCurrentVerification();
    boolean mayHaveDiscardedWrites = historyFile.mayHaveDiscardedTransactions();
    MysqlServerConfig config = installation.createRecipientConfig(donorVersion);
    Path staging = directory.createStagingDirectory();
    Path copy = staging.resolve("clone");
    MysqlProcess recipient = launcher.startEmptyServer(config, staging);
    long startPosition = quarantineFile.getAppliedPosition(donorId);
    QuarantineState earlierMarks = fetchMarks(donorId, Long.MAX_VALUE, recipient);
    while (!directory.hasSpaceForCopy()) {
      if (!mustPreserveData(
          mayHaveDiscardedWrites, earlierMarks, fetchLossPosition(donorId, recipient))) {
        directory.delete();
        break;
      }
      waitReasonListener.accept(
          "waiting for disk space for a clone beside "
              + directory.getPath()
              + ", which may have saved writes that the donor lacks");
      Thread.sleep(SPACE_CHECK_INTERVAL_MS);
      if (!recipient.isAlive()) {
        throw new IOException("the disk cannot hold a clone beside " + directory.getPath());
      }
      earlierMarks = fetchMarks(donorId, Long.MAX_VALUE, recipient);
    }
    waitReasonListener.accept("");
    copyData(config, currentConfig.get().cluster().getNode(donorId).getMysqlAddress(), copy);
    QuarantineState marks = earlierMarks.merge(fetchMarks(donorId, Long.MAX_VALUE, recipient));
    // The copy's position can also lie within a quarantine that began and ended meanwhile.
    QuarantineState copyMarks = marks.merge(fetchMarks(donorId, startPosition, recipient));
    long lossPosition = fetchLossPosition(donorId, recipient);
    recipient.kill();
    AcceptedLossFile.writePosition(copy, lossPosition);
    QuarantineFile.writeState(copy, copyMarks);
    HistoryFile.writeVerification(copy, verification);
    if (mustPreserveData(mayHaveDiscardedWrites, marks, lossPosition)) {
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
          CertificateFiles.forMysql(currentConfig.get()).authorityFile(),
          targetDirectory);
    }
  }

  private QuarantineState fetchMarks(String donorId, long sincePosition, MysqlProcess recipient)
      throws ExecutionException, InterruptedException {
    return retryRequest(() -> quarantineFile.fetchStateSince(donorId, sincePosition), recipient);
  }

  /** Must follow {@link #fetchMarks}, because the donor stores this before it drops its marks. */
  private long fetchLossPosition(String donorId, MysqlProcess recipient)
      throws ExecutionException, InterruptedException {
    return retryRequest(() -> quarantineFile.getLossFile().fetchPeerPosition(donorId), recipient);
  }

  /** Retries during a stall of the donor, until the role machine kills {@code recipient}. */
  private static <T> T retryRequest(DonorRequest<T> request, MysqlProcess recipient)
      throws ExecutionException, InterruptedException {
    while (true) {
      try {
        return request.fetchResponse();
      } catch (ExecutionException e) {
        if (!recipient.isAlive()) {
          throw e;
        }
      }
      Thread.sleep(RETRY_INTERVAL_MS);
    }
  }

  /** Returns whether the data may hold the only version of a saved write. */
  private boolean mustPreserveData(
      boolean mayHaveDiscardedWrites, QuarantineState donorState, long peerLossPosition)
      throws IOException {
    DatabaseState state = directory.readState();
    return state != null
        && state.origin() == DatabaseState.Origin.JOINED
        && (mayHaveDiscardedWrites
            || peerLossPosition > quarantineFile.getLossFile().getPosition()
            || quarantineFile.mayHaveBetterRowsThan(donorState));
  }
}
