package io.tidemark.server.supervisor;

import io.micrometer.core.instrument.MeterRegistry;
import io.tidemark.mysql.control.AdminSession;
import io.tidemark.mysql.control.ApplierMonitor;
import io.tidemark.mysql.control.InPlaceRetry;
import io.tidemark.mysql.control.MysqlAccounts;
import io.tidemark.mysql.control.MysqlAdmin;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.apply.QuarantinePolicy;
import io.tidemark.server.apply.ReplicaFeed;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.LoggedTransaction;
import io.tidemark.server.quarantine.DifferenceRecords;
import io.tidemark.server.role.DatabaseException;
import io.tidemark.server.watermark.Watermarks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The feed and MySQL's replication channel from it, and their recovery. For one thread. */
public final class ReplicaChannel {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaChannel.class);

  private final MysqlEndpoint endpoint;
  private final MysqlEndpoint source;
  private final MysqlAdmin admin;
  private final InPlaceRetry inPlaceRetry;
  private final CommittedLog log;
  private final Watermarks watermarks;
  private final QuarantinePolicy policy;
  private @Nullable ReplicaFeed feed;

  ReplicaChannel(
      NodeConfig node,
      AdminSession session,
      CommittedLog log,
      Watermarks watermarks,
      MeterRegistry registry) {
    this(
        MysqlConfigs.createNodeEndpoint(node),
        createFeedEndpoint(node.self().ports().feed(), node.credentials().feedPassword()),
        new DifferenceRecords(
                new MysqlDataDirectory(node.self().dataDirectory()).getPath(), node.self().id())
            ::findTables,
        session,
        log,
        watermarks,
        registry);
  }

  /**
   * Creates the stopped channel of the server at {@code endpoint}.
   *
   * @param source a result of {@link #createFeedEndpoint}
   * @param differenceFinder see {@link DifferenceRecords#findTables}
   */
  public ReplicaChannel(
      MysqlEndpoint endpoint,
      MysqlEndpoint source,
      Function<LoggedTransaction, Set<TableName>> differenceFinder,
      AdminSession session,
      CommittedLog log,
      Watermarks watermarks,
      MeterRegistry registry) {
    admin = new MysqlAdmin(session);
    inPlaceRetry = new InPlaceRetry(session);
    this.log = log;
    this.watermarks = watermarks;
    this.endpoint = endpoint;
    this.source = source;
    policy = new QuarantinePolicy(log, watermarks, differenceFinder, registry);
  }

  /** Returns the address and login of a feed. */
  public static MysqlEndpoint createFeedEndpoint(int port, String password) {
    return new MysqlEndpoint(MysqlAccounts.LOOPBACK_HOST, port, "tidemark_feed", password);
  }

  /** Returns the feed, or null while the channel is stopped. */
  public @Nullable ReplicaFeed getFeed() {
    return feed;
  }

  public void start(Runnable failureListener) throws IOException, SQLException {
    feed =
        ReplicaFeed.start(
            endpoint, admin.readServerVersion(), source, log, watermarks, policy, failureListener);
    admin.startReplica(source);
  }

  /** Closes the feed, and escalates its last transaction if it could not process that. */
  public void closeFeed() {
    if (feed == null) {
      return;
    }
    feed.close();
    Throwable failure = feed.getFailure();
    feed = null;
    if (failure instanceof RuntimeException && !(failure instanceof UncheckedIOException)) {
      LOGGER.error("The feed cannot process a transaction", failure);
      policy.recordFeedError();
    }
  }

  /**
   * Restarts the channel with another form of the failed transaction, or throws if MySQL must
   * restart.
   */
  public void handleStop(ApplierMonitor.StopReason reason, Runnable failureListener)
      throws IOException, SQLException, DatabaseException {
    if (tryInPlaceRetry(reason)) {
      return;
    }
    boolean isEscalated =
        switch (reason.cause()) {
          case APPLIER_ERROR, RECEIVER_ERROR -> escalateFailure();
          case RESOURCE_ERROR, OTHER -> throw new DatabaseException(reason.message());
        };
    // After a receiver error, STOP REPLICA would wait a minute for the rest of the transaction.
    if (!isEscalated || reason.cause() == ApplierMonitor.Cause.RECEIVER_ERROR) {
      throw new DatabaseException(selectKind(isEscalated), reason.message(), null);
    }
    LOGGER.warn("Restarting replication, because {}", reason.message());
    admin.stopReplica();
    start(failureListener);
  }

  /** Records a crash of the server after {@link #closeFeed}, and returns how to treat it. */
  public DatabaseException.Kind recordCrash() {
    return selectKind(policy.recordCrash());
  }

  private boolean tryInPlaceRetry(ApplierMonitor.StopReason reason) throws SQLException {
    if (reason.cause() != ApplierMonitor.Cause.APPLIER_ERROR) {
      return inPlaceRetry.tryResume();
    }
    long position = log.findLongestPrefix(admin.readExecutedGtids());
    LoggedTransaction failed =
        position == CommittedLog.NO_POSITION ? null : log.openCursor(position).poll();
    return failed != null && inPlaceRetry.tryRetry(failed.getGtid());
  }

  private boolean escalateFailure() throws SQLException {
    closeFeed();
    return policy.recordApplierError(log.findLongestPrefix(admin.readExecutedGtids()));
  }

  /** A failure that the next attempt avoids is no evidence against the data. */
  private static DatabaseException.Kind selectKind(boolean isEscalated) {
    return isEscalated ? DatabaseException.Kind.FAILED : DatabaseException.Kind.APPLIER_ERROR;
  }
}
