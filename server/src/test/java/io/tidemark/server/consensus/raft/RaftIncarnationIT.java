package io.tidemark.server.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.mysql.testing.TestPorts;
import io.tidemark.protocol.HostPort;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.config.Ports;
import io.tidemark.server.consensus.ConsensusConfig;
import io.tidemark.server.consensus.raft.TestRaftGroup.Member;
import io.tidemark.server.consensus.recovery.VoteStore;
import io.tidemark.server.log.store.SegmentStore;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs one node's certificate with two disks and markers, as two machines would. */
@Timeout(120)
class RaftIncarnationIT extends RaftGroupFixture {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void formerMachineElectsNoLaggingNode(boolean returnsToItsAddress) throws Exception {
    follower.stop();
    HostPort address = follower.config.bindAddress();
    Member second = addMachine(address, directory.resolve("second"));
    second.start();
    verifyCopies(List.of(second));
    otherFollower.stop();
    appendTransactions(100, 500);
    second.stop();
    leader.stop();

    Member former =
        addMachine(
            returnsToItsAddress ? address : reserveAddress(),
            directory.resolve(follower.config.nodeId()));
    former.start();
    otherFollower.start();

    group.waitUntil(
        () -> former.getState().isRecovering() || otherFollower.getState().leaderId() != null);
    assertThat(otherFollower.getState().leaderId()).isNull();
    former.stop();
    follower.start();
    leader.start();
    verifyCopies(List.of(leader, follower, otherFollower));
  }

  @Test
  void nodeWithOldConfigurationDoesNotRecoverFromAReplacedMachine() throws Exception {
    NodeSpec replacement = createSpec(otherFollower).withNextGeneration();
    follower.stop();
    follower.deleteMarker();
    leader.tls.setPeers(List.of(createSpec(follower), replacement));
    follower.tls.setPeers(List.of(createSpec(leader), createSpec(otherFollower)));

    follower.start();

    group.waitUntil(() -> !follower.getConsensus().getMembers().peers().isEmpty());
    Thread.sleep(5 * ELECTION_TIMEOUT.toMillis());
    assertThat(follower.getState().isRecovering()).isTrue();
    assertThat(follower.getState().leaderId()).isNull();

    // Reverting the replacement needs no restart.
    leader.tls.setPeers(List.of(createSpec(follower), createSpec(otherFollower)));
    group.waitUntil(() -> !follower.getState().isRecovering());
    verifyCopies(group.members);
  }

  @Test
  void machineAtAnotherAddressDoesNotReplaceTheNode() throws Exception {
    addMachine(reserveAddress(), directory.resolve("second")).start();
    Thread.sleep(ELECTION_TIMEOUT.toMillis());
    otherFollower.stop();

    follower.stop();
    follower.start();

    assertThat(follower.getState().isRecovering()).isFalse();
    verifyCopies(List.of(leader, follower));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void markerIsValidOnlyForItsOwnGenesis(int idDifference) throws Exception {
    appendTransactions(1, 500);
    verifyCopies(List.of(follower));
    long genesisId = follower.getLog().getGenesis().historyId() + idDifference;
    follower.stop();

    try (var store = SegmentStore.open(follower.config.logDirectory(), SETTINGS.segmentBytes(), 0);
        var votes = VoteStore.open(follower.config, store, () -> genesisId)) {
      assertThat(votes.getRecovery() != null).isEqualTo(idDifference != 0);
    }
  }

  private NodeSpec createSpec(Member member) {
    String host = TestRaftGroup.HOST;
    return new NodeSpec(member.config.nodeId(), 0, host, host, Ports.DEFAULTS, directory, Map.of());
  }

  private static HostPort reserveAddress() throws Exception {
    return new HostPort(TestRaftGroup.HOST, TestPorts.reserveRange(1));
  }

  private Member addMachine(HostPort address, Path machineDirectory) {
    ConsensusConfig config = follower.config;
    Member member =
        new Member(
            new ConsensusConfig(
                config.nodeId(),
                config.peerIds(),
                address,
                config.peerAddresses(),
                machineDirectory.resolve("log"),
                machineDirectory.resolve("marker"),
                config.settings()),
            follower.tls);
    group.members.add(member);
    return member;
  }
}
