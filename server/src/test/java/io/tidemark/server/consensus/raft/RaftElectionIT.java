package io.tidemark.server.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.google.protobuf.Message;
import io.tidemark.server.consensus.ConsensusSettings;
import io.tidemark.server.consensus.raft.TestRaftGroup.Member;
import io.tidemark.server.log.store.EntryId;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.Lock;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Elections between two running members, of which each needs the other's vote. */
@Timeout(55)
class RaftElectionIT {
  /** Exceeds the test's timeout, so no timer can cause or decide an election. */
  private static final Duration UNREACHED_TIMEOUT = Duration.ofSeconds(60);

  @TempDir private Path directory;
  private TestRaftGroup group;
  private Member first;
  private Member second;

  @AfterEach
  void stopGroup() {
    group.close();
  }

  @Test
  void resolvesSplitVoteWithoutTimeout() throws Exception {
    startTwoMembers(UNREACHED_TIMEOUT);
    List<Lock> locks = List.of(findNodeLock(first), findNodeLock(second));
    locks.forEach(Lock::lock);
    try {
      startElection(first);
      startElection(second);
    } finally {
      locks.forEach(Lock::unlock);
    }

    assertThat(group.waitForLeader()).isEqualTo(first);
  }

  @Test
  void leaderRefusesPreVoteAfterItsLeaseHasExpired() throws Exception {
    startTwoMembers(UNREACHED_TIMEOUT);
    startElection(first);
    RaftNode leader = readField(group.waitForLeader(), "", RaftNode.class);
    readField(first, ".internals", JraftInternals.class).expireElectionTimeout(false);
    EntryId lastId = leader.getLastId();
    var request =
        RequestVoteRequest.newBuilder()
            .setGroupId(JraftThreads.getGroupId())
            .setServerId(getServerId(second))
            .setPeerId(getServerId(first))
            .setPreVote(true)
            .setTerm(lastId.term() + 1)
            .setLastLogTerm(lastId.term())
            .setLastLogIndex(lastId.index())
            .build();

    byte[] response = leader.handleRequest(MessageType.REQUEST_VOTE, request.toByteArray()).get();

    assertThat(RequestVoteResponse.parseFrom(response).getGranted()).isFalse();
  }

  @Test
  void startsNoElectionJustAfterGrantingAVote() throws Exception {
    startTwoMembers(UNREACHED_TIMEOUT);
    readField(second, ".internals", JraftInternals.class).expireElectionTimeout(false);
    long term = readField(second, ".node.currTerm", Long.class) + 1;
    var request =
        RequestVoteRequest.newBuilder()
            .setGroupId(JraftThreads.getGroupId())
            .setServerId(getServerId(first))
            .setPeerId(getServerId(second))
            .setPreVote(false)
            .setTerm(term)
            .setLastLogTerm(0)
            .setLastLogIndex(0)
            .build();
    RaftNode voter = readField(second, "", RaftNode.class);
    byte[] response = voter.handleRequest(MessageType.REQUEST_VOTE, request.toByteArray()).get();
    assertThat(RequestVoteResponse.parseFrom(response).getGranted()).isTrue();

    Method timerTask = NodeImpl.class.getDeclaredMethod("handleElectionTimeout");
    timerTask.setAccessible(true);
    timerTask.invoke(readField(second, ".node", NodeImpl.class));
    Thread.sleep(1000);

    assertThat(readField(second, ".node.currTerm", Long.class)).isEqualTo(term);
  }

  @Test
  void leaderWithoutQuorumOutlastsElectionTimeoutAndThenStepsDown() throws Exception {
    Duration electionTimeout = Duration.ofSeconds(5);
    startTwoMembers(electionTimeout);
    startElection(first);
    Member leader = group.waitForLeader();

    long startNs = System.nanoTime();
    group.getOthers(leader).forEach(Member::stop);
    group.waitUntil(() -> !leader.isLeader());

    assertThat(System.nanoTime() - startNs).isGreaterThan(electionTimeout.toNanos() * 23 / 20);
  }

  @Test
  void followerNeedsNoTimeoutAfterLeaderHasLostItsQuorum() throws Exception {
    startTwoMembers(UNREACHED_TIMEOUT);
    startElection(first);
    long term = group.waitForLeader().getState().term();
    // An append that is still in transit would renew the follower's lease after the notice.
    group.waitUntil(() -> second.getState().isCaughtUp());
    Method stepDown =
        NodeImpl.class.getDeclaredMethod("stepDown", long.class, boolean.class, Status.class);
    stepDown.setAccessible(true);

    Status reason = new Status(RaftError.ERAFTTIMEDOUT, "injected loss of the quorum");
    stepDown.invoke(readField(first, ".node", NodeImpl.class), term, false, reason);

    group.waitUntil(second::isLeader);
  }

  private void startTwoMembers(Duration electionTimeout) throws Exception {
    var settings =
        new ConsensusSettings(electionTimeout, 256 << 10, 4 << 20, Duration.ofDays(1), 16 << 10);
    group = new TestRaftGroup(directory, settings);
    group.startAll();
    group.waitUntil(
        () -> group.members.stream().noneMatch(member -> member.getState().isRecovering()));
    first = group.members.get(0);
    second = group.members.get(1);
    group.members.get(2).stop();
  }

  private static void startElection(Member member) {
    var request =
        TimeoutNowRequest.newBuilder()
            .setGroupId(JraftThreads.getGroupId())
            .setServerId(getServerId(member))
            .setPeerId(getServerId(member))
            .setTerm(readField(member, ".node.currTerm", Long.class))
            .build();
    var responder =
        new RpcRequestClosure(null) {
          @Override
          public void sendResponse(Message response) {}
        };
    readField(member, ".node", NodeImpl.class).handleTimeoutNowRequest(request, responder);
  }

  private static String getServerId(Member member) {
    return RaftContext.toPeerId(member.config.nodeId()).toString();
  }

  private static Lock findNodeLock(Member member) {
    return readField(member, ".node.writeLock", Lock.class);
  }

  /** Returns the field at {@code path}, which is relative to the member's {@link RaftNode}. */
  private static <T> T readField(Member member, String path, Class<T> type) {
    return FieldSupport.extraction()
        .fieldValue("supervisor.session.node" + path, type, member.getConsensus());
  }
}
