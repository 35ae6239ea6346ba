package io.tidemark.server.consensus.raft;

import static io.tidemark.server.log.TestTransactions.GENESIS;
import static io.tidemark.server.log.TestTransactions.createTransaction;
import static io.tidemark.server.log.TestTransactions.readNumbers;
import static io.tidemark.server.log.TestTransactions.verifyContent;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.mysql.binlog.BinlogTransaction;
import io.tidemark.mysql.binlog.TransactionKind;
import io.tidemark.mysql.testing.TestPorts;
import io.tidemark.protocol.HostPort;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.RetryableException;
import io.tidemark.server.consensus.ConsensusConfig;
import io.tidemark.server.consensus.raft.TestRaftGroup.Member;
import io.tidemark.server.consensus.transport.PeerTransport;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.LogWriter;
import io.tidemark.server.log.LoggedTransaction;
import io.tidemark.server.log.PositionExpiredException;
import io.tidemark.server.log.store.SegmentStore;
import io.tidemark.server.log.store.TestFiles;
import io.tidemark.server.security.CertificateAuthority;
import io.tidemark.server.security.NodeTls;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class RaftConsensusIT extends RaftGroupFixture {
  private enum DiskFault {
    EMPTY,
    OLD
  }

  @Test
  void replicatesWatermarksStatusAndCommands() throws Exception {
    leader.watermarks.primaryVisible().advance(7);
    leader.getConsensus().getLocalState().setRole(NodeRole.PRIMARY, true);
    group.waitUntil(() -> follower.watermarks.released().get() == 7);
    group.waitUntil(
        () ->
            follower.getConsensus().getMembers().peers().stream()
                .anyMatch(peer -> peer.role() == NodeRole.PRIMARY && peer.visiblePosition() == 50));

    assertThat(submitCommand(leader)).isEqualTo(1);
    assertThat(submitCommand(follower)).isEqualTo(2);
    group.waitUntil(() -> otherFollower.counter.getCount() == 2);
    assertThatThrownBy(() -> follower.getWriter().appendGenesis(GENESIS).get())
        .hasCauseInstanceOf(RetryableException.class);

    // More appends than JRaft's queues hold are delayed, not refused.
    appendTransactions(10_000, 50);
    verifyCopies(group.members);
  }

  @Test
  void doesNotApplyVisibilityOfLostPositionsToALaterTerm() throws Exception {
    List<Member> survivors = group.getOthers(leader);
    leader.watermarks.primaryVisible().advance(55);
    group.waitUntil(
        () -> survivors.stream().allMatch(member -> member.watermarks.released().get() == 50));
    long term = leader.getState().term();
    leader.stop();
    waitForTermAfter(term);
    appendTransactions(10, 500);
    verifyCopies(survivors);

    assertThat(survivors).map(member -> member.watermarks.released().get()).containsOnly(50L);
  }

  @Test
  void changesTermOnTransferFailedTransferAndStepDown() throws Exception {
    LogWriter oldWriter = leader.getWriter();
    assertThat(leader.getConsensus().transferLeadership(follower.config.nodeId())).isTrue();
    group.waitUntil(() -> follower.isLeader() && !leader.isLeader());
    assertThatThrownBy(() -> oldWriter.appendTransactions(List.of(createTransaction(999, 9))).get())
        .hasCauseInstanceOf(RetryableException.class);

    findLeader();
    long term = leader.getState().term();
    leader.getConsensus().stepDown();
    waitForTermAfter(term);

    term = leader.getState().term();
    Member stopped = follower;
    stopped.stop();
    assertThat(leader.getConsensus().transferLeadership(stopped.config.nodeId())).isTrue();
    waitForTermAfter(term);
    appendTransactions(10, 500);
    stopped.start();
    verifyCopies(group.members);
  }

  @Test
  void discardsUncommittedEntriesOfFormerLeader() throws Exception {
    Member formerLeader = leader;
    follower.stop();
    otherFollower.stop();
    CompletableFuture<Long> unconfirmed =
        leader.getWriter().appendTransactions(List.of(createTransaction(999, 300_000)));
    assertThatThrownBy(unconfirmed::get).hasCauseInstanceOf(RetryableException.class);
    assertThat(leader.watermarks.durable().get()).isEqualTo(50);

    leader.stop();
    follower.start();
    otherFollower.start();
    findLeader();
    appendTransactions(10, 500);
    formerLeader.start();
    assertThat(formerLeader.getState().isRecovering()).isFalse();
    verifyCopies(group.members);
  }

  @Test
  void keepsAllAfterAllMachinesReboot() throws Exception {
    submitCommand(leader);
    appendTransactions(1000, 1000);
    submitCommand(leader);
    group.waitUntil(
        () -> !TestFiles.listFiles(leader.config.logDirectory(), ".checkpoint").isEmpty());
    for (Member member : group.members) {
      member.stop();
      member.deleteMarker();
    }
    group.startAll();
    findLeader();
    appendTransactions(10, 500);
    verifyCopies(group.members);
    assertThat(group.members).allMatch(member -> member.counter.getCount() == 2);
  }

  @ParameterizedTest
  @EnumSource
  void electsNoLaggingNodeWithVoteOfDamagedNode(DiskFault fault) throws Exception {
    Member damaged = follower;
    Path oldDisk = copyDirectory(damaged.config.logDirectory());
    otherFollower.stop();
    appendTransactions(100, 500);
    damaged.stop();
    leader.stop();
    damaged.deleteLog();
    if (fault == DiskFault.OLD) {
      Files.move(oldDisk, damaged.config.logDirectory());
    }

    damaged.start();
    otherFollower.start();
    Thread.sleep(ELECTION_TIMEOUT.multipliedBy(4).toMillis());
    assertThat(group.members).noneMatch(Member::isLeader);
    assertThat(damaged.getState().isRecovering()).isTrue();

    leader.start();
    verifyCopies(group.members);
  }

  @Test
  void resumesWithoutDeadPeerWhenForced() throws Exception {
    otherFollower.stop();
    appendTransactions(10, 500);
    follower.stop();
    leader.stop();
    follower.deleteMarker();
    List<Member> survivors = List.of(follower, otherFollower);
    follower.start();
    otherFollower.start();
    assertThat(follower.getState().isRecovering()).isTrue();

    follower.getConsensus().forceRecover();
    findLeader();
    appendTransactions(10, 500);
    verifyCopies(survivors);
  }

  @Test
  void rebuildsFollowerBeyondRetentionFromSnapshot() throws Exception {
    follower.stop();
    submitCommand(leader);
    BinlogTransaction prepare =
        createTransaction(nextNumber++, 600_000, TransactionKind.XA_PREPARE, "X'01',X'',1");
    leader.getWriter().appendChunk(true, Arrays.copyOf(prepare.bytes(), 250_000));
    leader
        .getWriter()
        .appendLastChunk(prepare.info(), Arrays.copyOfRange(prepare.bytes(), 250_000, 600_000))
        .get();
    acknowledged.add(prepare.info().gtid().number());
    appendTransactions(300, 20_000);
    Path leaderDirectory = leader.config.logDirectory();
    group.waitUntil(() -> TestFiles.listSegments(leaderDirectory).size() <= 20);

    follower.start();
    BinlogTransaction commit =
        createTransaction(nextNumber++, 100, TransactionKind.XA_COMMIT, prepare.info().xid());
    long commitPosition = leader.getWriter().appendTransactions(List.of(commit)).get();
    acknowledged.add(commit.info().gtid().number());
    verifyCopies(group.members);
    assertThat(follower.getLog().getFirstPosition()).isBetween(52L, 200L);

    // The rebuilt node passes the snapshot on after a restart.
    follower.stop();
    follower.start();
    verifyCopies(group.members);
    leader.getConsensus().transferLeadership(follower.config.nodeId());
    group.waitUntil(follower::isLeader);
    otherFollower.stop();
    otherFollower.deleteLog();
    otherFollower.start();
    verifyCopies(group.members);
    for (Member member : group.members) {
      LoggedTransaction logged =
          requireNonNull(member.getLog().openCursor(commitPosition - 1).poll());
      LoggedTransaction prepared = requireNonNull(logged.getPreparedTransaction());
      assertThat(prepared.getInfo()).isEqualTo(prepare.info());
      verifyContent(prepared);
      assertThat(member.counter.getCount()).isEqualTo(1);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {".checkpoint", ".prepared"})
  void rebuildsFollowerAlthoughLeadersSnapshotIsCorrupt(String suffix) throws Exception {
    BinlogTransaction prepare =
        createTransaction(nextNumber++, 500, TransactionKind.XA_PREPARE, "X'01',X'',1");
    leader.getWriter().appendTransactions(List.of(prepare)).get();
    acknowledged.add(prepare.info().gtid().number());
    follower.stop();
    appendTransactions(300, 20_000);
    Path leaderDirectory = leader.config.logDirectory();
    for (Member member : List.of(leader, otherFollower)) {
      group.waitUntil(() -> TestFiles.listSegments(member.config.logDirectory()).size() <= 20);
    }
    TestFiles.invertByte(TestFiles.listFiles(leaderDirectory, suffix).get(0), 40);

    follower.start();

    verifyCopies(List.of(follower));
    // The follower can be complete while the former leader still replaces its own log.
    for (Member member : group.members) {
      group.waitUntil(() -> hasIntactPrepare(member));
    }
    verifyCopies(group.members);
  }

  private static boolean hasIntactPrepare(Member member) {
    var prepares = member.getLog().listPreparedTransactions();
    try {
      for (var prepare : prepares) {
        verifyContent(prepare);
      }
      return prepares.size() == 1;
    } catch (IOException | PositionExpiredException e) {
      return false;
    }
  }

  @Test
  void repairsCorruptionThatReaderFinds() throws Exception {
    submitCommand(leader);
    appendTransactions(100, 500);
    verifyCopies(group.members);
    Member damaged = leader;
    CommittedLog log = damaged.getLog();
    TestFiles.invertByte(TestFiles.listSegments(damaged.config.logDirectory()).get(0), 10_000);
    assertThatThrownBy(() -> readNumbers(log)).isInstanceOf(UncheckedIOException.class);

    group.waitUntil(() -> damaged.registry.counter("tidemark.raft.failures").count() > 0);
    group.waitUntil(() -> !damaged.isLeader());
    findLeader();
    appendTransactions(10, 500);
    verifyCopies(group.members);
    assertThat(readNumbers(log)).isEqualTo(acknowledged);
    assertThat(damaged.counter.getCount()).isEqualTo(1);
  }

  @Test
  void restartsAfterDiskAcceptsWritesAgain() throws Exception {
    // A non-empty directory at the temporary file's path makes each write of the vote fail.
    Member failing = follower;
    Path obstacle = failing.config.logDirectory().resolve("vote.tmp").resolve("obstacle");
    Files.createDirectories(obstacle);
    long term = leader.getState().term();
    leader.getConsensus().transferLeadership(otherFollower.config.nodeId());
    waitForTermAfter(term);
    group.waitUntil(() -> failing.getState().failure() != null);
    appendTransactions(10, 500);

    Files.delete(obstacle);
    verifyCopies(group.members);
  }

  @Test
  void commitsNothingAndKeepsLeaderWhileBothFollowersCannotFsync() throws Exception {
    long term = leader.getState().term();
    CompletableFuture<Long> position;
    // An append holds its store's monitor from the write to the end of the fsync.
    synchronized (findStore(follower)) {
      synchronized (findStore(otherFollower)) {
        position =
            leader.getWriter().appendTransactions(List.of(createTransaction(nextNumber, 500)));
        // This also exceeds the timeout of the connections that carry the entry.
        Thread.sleep(ELECTION_TIMEOUT.multipliedBy(8).toMillis());
        assertThat(position).isNotDone();
      }
    }
    acknowledged.add(nextNumber++);
    assertThat(position.get()).isEqualTo(acknowledged.size());
    assertThat(group.waitForLeader().getState().term()).isEqualTo(term);
    verifyCopies(group.members);
  }

  private static Object findStore(Member member) {
    return FieldSupport.extraction()
        .fieldValue("context.log.store", SegmentStore.class, member.getConsensus());
  }

  @Test
  void answersOnlyCertificatesOfPeers() throws Exception {
    String peerId = follower.config.nodeId();
    CertificateAuthority otherAuthority = CertificateAuthority.create(directory.resolve("other"));
    NodeTls otherShard = NodeTls.load(group.authority.issueCertificate("s9-a", TestRaftGroup.HOST));
    NodeTls otherCluster =
        NodeTls.load(otherAuthority.issueCertificate(peerId, TestRaftGroup.HOST));

    assertThat(isStatusAnswered(follower.tls, 600)).isTrue();
    assertThat(isStatusAnswered(otherShard, 10)).isFalse();
    assertThat(isStatusAnswered(otherCluster, 10)).isFalse();
  }

  private boolean isStatusAnswered(NodeTls tls, int attemptCount) throws Exception {
    String leaderId = leader.config.nodeId();
    ConsensusConfig config =
        new ConsensusConfig(
            "client",
            List.of(leaderId),
            new HostPort(TestRaftGroup.HOST, TestPorts.reservePort()),
            peerId -> leader.config.bindAddress(),
            directory,
            directory,
            SETTINGS);
    try (PeerTransport transport = new PeerTransport(config, tls)) {
      transport.start((peerId, type, body) -> new CompletableFuture<>());
      for (int attempt = 0; attempt < attemptCount; attempt++) {
        if (transport
            .sendRequest(leaderId, MessageType.STATUS, new byte[0], ELECTION_TIMEOUT)
            .handle((body, error) -> error == null)
            .get()) {
          return true;
        }
        Thread.sleep(50);
      }
      return false;
    }
  }
}
