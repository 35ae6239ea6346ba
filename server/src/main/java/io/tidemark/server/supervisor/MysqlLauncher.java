package io.tidemark.server.supervisor;

import io.tidemark.mysql.control.MysqlProcess;
import io.tidemark.mysql.control.MysqlServerConfig;
import io.tidemark.mysql.control.MysqlStartup;
import io.tidemark.mysql.control.MysqlVersion;
import io.tidemark.server.role.DatabaseException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Starts a node's MySQL processes, and finds out whether its data is the cause of a failed start.
 * For one operation at a time.
 */
final class MysqlLauncher {
  private final MysqlDataDirectory directory;
  private final Consumer<MysqlProcess> processListener;
  private @Nullable MysqlProcess lastProcess;
  private boolean lackedTablespace;

  /** {@code processListener} receives each process as it starts, and owns it from then on. */
  MysqlLauncher(MysqlDataDirectory directory, Consumer<MysqlProcess> processListener) {
    this.directory = directory;
    this.processListener = processListener;
  }

  /** Starts a server on the node's data. An {@link IOException} is no evidence against the data. */
  void startOnData(MysqlServerConfig config)
      throws IOException, InterruptedException, DatabaseException {
    directory.assignServerUuid(config.serverId());
    MysqlProcess server;
    try {
      server = startServer(config, directory.getPath());
    } catch (IOException e) {
      throw new DatabaseException(
          classifyFailure(config), "MySQL start failed: " + e.getMessage(), e);
    }
    boolean isRepeated = lackedTablespace;
    lackedTablespace = server.hasLoggedMissingTablespace();
    if (lackedTablespace) {
      // MySQL also reports a file that its recovery of DDL then moves back, but only once.
      throw new DatabaseException(
          isRepeated ? DatabaseException.Kind.DIVERGED : DatabaseException.Kind.FAILED,
          "a tablespace file is missing or damaged in " + directory.getPath(),
          null);
    }
  }

  /** Starts a server on new data within {@code stagingDirectory}. */
  MysqlProcess startEmptyServer(MysqlServerConfig config, Path stagingDirectory)
      throws IOException, InterruptedException {
    Path dataDirectory = stagingDirectory.resolve("empty");
    MysqlProcess.initialize(config, dataDirectory);
    return startServer(config, dataDirectory);
  }

  /** The data is suspect only if a server with the same options starts without it. */
  private DatabaseException.Kind classifyFailure(MysqlServerConfig config)
      throws IOException, InterruptedException {
    MysqlProcess failed = lastProcess;
    if (failed == null || !failed.hasFailed() || failed.hasLoggedResourceError()) {
      return DatabaseException.Kind.FAILED;
    }
    if (failed.hasLoggedUnknownTimeZone()) {
      return DatabaseException.Kind.FAILED; // Only empty data would have the zone.
    }
    if (failed.hasLoggedPageCorruption()) {
      return DatabaseException.Kind.DIVERGED;
    }
    // A peer's data would fail the same upgrade.
    if (!failed.hasFailedToOpenDataFiles()
        && MysqlVersion.readDataVersion(directory.getPath())
            .filter(version -> version.hasOlderSeriesThan(config.installation().version()))
            .isPresent()) {
      return DatabaseException.Kind.FAILED;
    }
    try {
      startEmptyServer(config, directory.createStagingDirectory()).kill();
      return DatabaseException.Kind.APPLIER_ERROR;
    } catch (IOException e) {
      return DatabaseException.Kind.FAILED;
    }
  }

  private MysqlProcess startServer(MysqlServerConfig config, Path dataDirectory)
      throws IOException, InterruptedException {
    lastProcess = null;
    return MysqlStartup.startServer(
        config, dataDirectory, processListener.andThen(started -> lastProcess = started));
  }
}
