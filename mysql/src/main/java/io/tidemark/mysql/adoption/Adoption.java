package io.tidemark.mysql.adoption;

import io.tidemark.mysql.control.AdminSession;
import io.tidemark.mysql.control.AdminSession.ResultRow;
import io.tidemark.mysql.control.CloneStatements;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.control.MysqlServerConfig;
import io.tidemark.mysql.control.PreparedXids;
import io.tidemark.mysql.control.ScheduledEvents;
import io.tidemark.mysql.gtid.GtidSet;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Turns a running MySQL primary into the data of a shard's seed node, with its accounts and GTID
 * history. The source accepts writes until the copy has caught up with it. Its only change is that
 * it ends read-only, and a failed adoption reverts that. Not thread-safe.
 */
public final class Adoption implements AutoCloseable {
  /** Writes stop once the copy needs less than this to reach the source's current position. */
  private static final Duration MAX_CUTOVER_LAG = Duration.ofSeconds(2);

  private final MysqlEndpoint sourceEndpoint;
  private final SqlRunner source;
  private final StagingServer staging;
  private final SqlRunner copy;
  private final MysqlServerConfig nodeConfig;
  private final AdoptionOptions options;
  private Set<String> builtInVariableNames = Set.of();
  private Set<String> initialXids = Set.of();

  private Adoption(
      MysqlEndpoint sourceEndpoint,
      MysqlServerConfig nodeConfig,
      Path workDirectory,
      AdoptionOptions options)
      throws IOException {
    this.sourceEndpoint = sourceEndpoint;
    this.options = options;
    this.nodeConfig = nodeConfig;
    source = new SqlRunner(new AdminSession(sourceEndpoint));
    staging = new StagingServer(nodeConfig, workDirectory);
    copy = staging.getSql();
  }

  /**
   * Connects to the source and starts an empty temporary server.
   *
   * @param sourceEndpoint an account with all privileges on the server to adopt
   * @param workDirectory a directory on the file system of the node's data
   */
  public static Adoption open(
      MysqlEndpoint sourceEndpoint,
      MysqlServerConfig nodeConfig,
      Path workDirectory,
      AdoptionOptions options)
      throws IOException, InterruptedException, SQLException {
    Adoption adoption = new Adoption(sourceEndpoint, nodeConfig, workDirectory, options);
    try {
      // The connection is idle during the clone, and a pending read-only change blocks writers.
      adoption.source.execute("SET lock_wait_timeout = 10");
      adoption.initialXids = adoption.readPreparedXids();
      adoption.staging.startEmpty();
      adoption.builtInVariableNames = VariableCheck.readVariables(adoption.copy).keySet();
      return adoption;
    } catch (IOException | InterruptedException | SQLException | RuntimeException e) {
      adoption.close();
      throw e;
    }
  }

  /**
   * Returns what prevents {@link #takeOver}, and what it would change. Changes nothing on the
   * source.
   *
   * @param freeBytes the free space on the file system of the node's data
   */
  public Findings examineSource(long freeBytes) throws IOException, SQLException {
    Findings findings = runPreflight(options);
    // A transaction that stayed prepared while the staging server started is unlikely to end soon.
    for (String xid : readPreparedXids()) {
      if (initialXids.contains(xid)) {
        findings.addBlocker(
            "The XA transaction " + xid + " is prepared",
            "commit it or roll it back, and pause XA writers");
      }
    }
    if (findings.getBlockers().isEmpty()) {
      long dataBytes =
          Long.parseLong(
              source
                  .queryColumn(
                      "SELECT SUM(ALLOCATED_SIZE) FROM information_schema.INNODB_TABLESPACES")
                  .get(0));
      if (dataBytes > freeBytes) {
        findings.addBlocker(
            "The copy needs %d MiB, and the seed's disk has %d MiB free"
                .formatted(dataBytes >> 20, freeBytes >> 20),
            "add disk space");
      }
    }
    return findings;
  }

  private Findings runPreflight(AdoptionOptions allowedChanges) throws IOException, SQLException {
    return new Preflight(source, copy, allowedChanges).run(nodeConfig, builtInVariableNames);
  }

  private Set<String> readPreparedXids() throws SQLException {
    // Preflight reports the missing privilege.
    return source.queryColumn("SHOW GRANTS").stream()
            .anyMatch(grant -> grant.contains("XA_RECOVER_ADMIN"))
        ? PreparedXids.readXids(source.getConnection())
        : Set.of();
  }

  /** Copies the source to {@code dataDirectory}, makes it read-only, and returns its GTID set. */
  public GtidSet takeOver(Path dataDirectory, Consumer<String> progress)
      throws IOException, InterruptedException, SQLException {
    progress.accept("Cloning " + sourceEndpoint + ", which still accepts writes ...");
    cloneSource();
    progress.accept("Applying the writes made since the clone ...");
    startReplication();
    while (catchUp().compareTo(MAX_CUTOVER_LAG) > 0) {
      progress.accept("The copy is more than " + MAX_CUTOVER_LAG.toSeconds() + " s behind ...");
    }
    try (SourceFence fence = new SourceFence(sourceEndpoint, source, dataDirectory, progress)) {
      fence.stopWrites();
      catchUp();
      copy.execute("STOP REPLICA");
      copy.execute("RESET REPLICA ALL");
      progress.accept("Comparing the copy with the source ...");
      Optional<String> difference =
          CopyComparison.findDifference(sourceEndpoint, staging.getEndpoint());
      if (difference.isPresent()) {
        progress.accept(difference.get() + ". Cloning the read-only source again ...");
        staging.startEmpty();
        // The recipient needs the source's plugins, which this installs.
        runPreflight(options);
        cloneSource();
      }
      GtidSet executed = finishCopy(progress);
      staging.shutDown();
      fence.installCopy(staging);
      return executed;
    }
  }

  @Override
  public void close() throws IOException {
    source.session().close();
    staging.close();
  }

  private void cloneSource() throws IOException, InterruptedException, SQLException {
    new CloneStatements(copy.session())
        .cloneInstance(sourceEndpoint, null, staging.getCopyDirectory());
    staging.startOnCopy();
  }

  private void startReplication() throws SQLException {
    boolean usesTls =
        !source.execute("SHOW STATUS LIKE 'Ssl_cipher'").get(0).get("Value").isEmpty();
    copy.execute(
        "CHANGE REPLICATION SOURCE TO SOURCE_HOST = ?, SOURCE_PORT = ?, SOURCE_AUTO_POSITION = 1,"
            + " GET_SOURCE_PUBLIC_KEY = 1, SOURCE_SSL = ?",
        sourceEndpoint.host(),
        sourceEndpoint.port(),
        usesTls ? 1 : 0);
    copy.execute(
        "START REPLICA USER = ? PASSWORD = ?", sourceEndpoint.user(), sourceEndpoint.password());
  }

  /** Waits until the copy has all that the source has now, and returns how long that took. */
  private Duration catchUp() throws SQLException {
    long startNs = System.nanoTime();
    String expected = readExecuted(source).toString();
    while (copy.queryColumn("SELECT WAIT_FOR_EXECUTED_GTID_SET(?, 1)", expected).contains("1")) {
      ResultRow status = copy.execute("SHOW REPLICA STATUS").get(0);
      String error = status.get("Last_IO_Error") + status.get("Last_SQL_Error");
      if (!error.isEmpty()) {
        throw new SQLException("replication from the source failed: " + error);
      }
    }
    return Duration.ofNanos(System.nanoTime() - startNs);
  }

  /** Completes and verifies the copy of the read-only source. */
  private GtidSet finishCopy(Consumer<String> progress) throws IOException, SQLException {
    Set<String> acceptedNames = new HashSet<>(options.acceptedNames());
    acceptedNames.addAll(StagingServer.RELAXED_VARIABLES.keySet());
    List<String> blockers =
        runPreflight(new AdoptionOptions(options.revokesPrivileges(), acceptedNames)).getBlockers();
    if (!blockers.isEmpty()) {
      throw new SQLException("the source changed during the copy: " + blockers.get(0));
    }
    copy.execute("SET sql_log_bin = OFF");
    PluginCheck.removeSemiSyncPlugins(copy);
    for (ReservedPrivileges.Grant grant : ReservedPrivileges.findGrants(copy)) {
      for (String sql : grant.toRevokeStatements()) {
        progress.accept("In the copy: " + sql);
        copy.execute(sql);
      }
      ReservedPrivileges.recordRevocation(copy, grant);
    }
    // Replication has disabled the events that were created or altered since the clone.
    new ScheduledEvents(source.session()).enableEventsOn(staging.getEndpoint());
    GtidSet executed = readExecuted(copy);
    if (!executed.equals(readExecuted(source))) {
      throw new SQLException("the source's gtid_executed differs from the copy's " + executed);
    }
    return executed;
  }

  private static GtidSet readExecuted(SqlRunner server) throws SQLException {
    return GtidSet.parse(server.readVariable("gtid_executed"));
  }
}
