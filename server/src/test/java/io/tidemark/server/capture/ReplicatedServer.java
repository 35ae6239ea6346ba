package io.tidemark.server.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.linesOf;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.mysql.control.AdminSession.ResultRow;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.testing.TestMysqlServer;
import io.tidemark.mysql.testing.TestPorts;
import io.tidemark.server.apply.ReplicaFeed;
import io.tidemark.server.apply.ReplicationTask;
import io.tidemark.server.apply.VisibilityTracker;
import io.tidemark.server.apply.XaTranslator;
import io.tidemark.server.flow.CommitThrottle;
import io.tidemark.server.role.RoleSettings;
import io.tidemark.server.watermark.Watermarks;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A real MySQL server with the replication tasks of one node. Not thread-safe. */
final class ReplicatedServer implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  final TestMysqlServer mysql;
  final Watermarks watermarks;
  final MysqlEndpoint feedEndpoint =
      new MysqlEndpoint("127.0.0.1", TestPorts.reservePort(), "feed", "feed-password");
  final TestFeedPolicy policy = new TestFeedPolicy();
  private final SingleNodeLog log;
  private @Nullable VisibilityTracker tracker;
  private @Nullable BinlogCapture capture;
  private @Nullable ReplicaFeed feed;

  ReplicatedServer(SingleNodeLog log) throws Exception {
    this.log = log;
    mysql = TestMysqlServer.start();
    watermarks = log.createWatermarks();
    mysql.getAdmin().refuseWrites(TIMEOUT);
    startTracker();
  }

  static void waitUntil(Callable<Boolean> condition) {
    await().pollInSameThread().pollInterval(Duration.ofMillis(5)).atMost(TIMEOUT).until(condition);
  }

  void startReplica() throws Exception {
    feed =
        ReplicaFeed.start(
            mysql.getEndpoint(),
            mysql.getConfig().installation().version(),
            feedEndpoint,
            log.getCommitted(),
            watermarks,
            policy,
            () -> {});
    mysql.getAdmin().startReplica(feedEndpoint);
  }

  void promote() throws Exception {
    awaitCaughtUp();
    if (feed != null) {
      mysql.getAdmin().stopReplica();
      feed.close();
    }
    mysql.getAdmin().enableSemiSync();
    capture =
        BinlogCapture.start(
            mysql.getEndpoint(),
            new RecoveryPoint(mysql.getDataDirectory()),
            log,
            log.getCommitted(),
            watermarks,
            new CommitThrottle(System::nanoTime),
            new SimpleMeterRegistry(),
            () -> {});
    XaTranslator.restorePreparedTransactions(
        mysql.getEndpoint(), log.getCommitted(), transaction -> Set.of());
    mysql.getAdmin().allowWrites();
  }

  void demote() throws Exception {
    mysql.getAdmin().refuseWrites(TIMEOUT);
    getCapture().close();
    mysql.getAdmin().disableSemiSync();
    mysql.getAdmin().flushLogs();
    startReplica();
  }

  void kill() {
    getTasks().forEach(ReplicationTask::close);
    capture = null;
    feed = null;
    mysql.kill();
  }

  /** Kills the server, rewinds its binlog and starts it fenced. */
  void rewindAndRestart() throws Exception {
    kill();
    RecoveryPoint recoveryPoint = new RecoveryPoint(mysql.getDataDirectory());
    recoveryPoint.rewindBinlog(log.getCommitted());
    mysql.restartFenced();
    recoveryPoint.deleteRecoveryPoint(mysql.getSession());
    BinlogRewinder.restoreLostGtids(mysql.getAdmin(), log.getCommitted());
    startTracker();
  }

  void awaitCaughtUp() {
    long position = log.getCommitted().getLastPosition();
    waitUntil(
        () -> {
          getTasks().forEach(task -> assertThat(task.getFailure()).doesNotThrowAnyException());
          for (ResultRow status : query("SHOW REPLICA STATUS")) {
            assertThat(status.get("Last_SQL_Error")).as(this::readLoggedErrors).isEmpty();
          }
          return watermarks.visible().get() >= position;
        });
  }

  List<ResultRow> query(String sql) throws SQLException {
    return mysql.getSession().execute(TIMEOUT, sql);
  }

  String queryValue(String expression) throws SQLException {
    return query("SELECT (" + expression + ") AS result").get(0).get("result");
  }

  BinlogCapture getCapture() {
    return Objects.requireNonNull(capture);
  }

  VisibilityTracker getTracker() {
    return Objects.requireNonNull(tracker);
  }

  @Override
  public void close() throws IOException {
    kill();
    mysql.close();
  }

  private String readLoggedErrors() {
    return linesOf(Path.of(mysql.getDataDirectory() + ".log")).stream()
        .filter(line -> line.contains("[ERROR]"))
        .collect(Collectors.joining("\n"));
  }

  private void startTracker() throws SQLException {
    tracker =
        VisibilityTracker.start(
            mysql.getEndpoint(),
            log.getCommitted(),
            watermarks,
            RoleSettings.DEFAULTS.visibilityInterval(),
            errantGtids -> false,
            () -> {});
  }

  private Stream<ReplicationTask> getTasks() {
    return Stream.of(capture, feed, tracker).filter(Objects::nonNull);
  }
}
