package io.tidemark.server.topology;

import static io.tidemark.server.topology.MemberReports.POSITION;
import static io.tidemark.server.topology.MemberReports.createReport;
import static io.tidemark.server.topology.MemberReports.createState;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.NodeRole;
import io.tidemark.server.config.Ports;
import io.tidemark.server.consensus.MemberState;
import io.tidemark.server.consensus.PeerStatus;
import io.tidemark.server.consensus.ShardMembers;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The primary b moves the voter a to the observer d, so c and d must be exact and current. */
class MoveGuardTest {
  private static final MoveRequest MOVE = new MoveRequest("a", 1, "d", POSITION);

  private final Map<String, PeerStatus> reports = new HashMap<>();
  private MemberState localState = createState(NodeRole.PRIMARY, 0, false);
  private List<TopologyNode> voters = createVoters(1);
  private long timeNs;
  private final MoveGuard guard =
      new MoveGuard(
          "b",
          () -> localState,
          () -> new ShardMembers(List.copyOf(reports.values())),
          id -> Optional.ofNullable(reports.get(id)),
          () -> timeNs);

  @BeforeEach
  void permitMove() {
    reports.put("c", createReport("c", NodeRole.REPLICA));
    reports.put("d", createReport("d", NodeRole.REPLICA));
    assertRefused(MOVE, "node c is not a reachable replica");
    timeNs += TimeUnit.SECONDS.toNanos(5);
    assertThatCode(() -> guard.checkMove(MOVE, voters)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @CsvSource({
    "RECOVERING, 0, false, 100, 0, is not a reachable replica",
    "REPLICA, 0, false, 100, 500, is not a reachable replica",
    "REPLICA, 1, false, 100, 0, has quarantined tables",
    "REPLICA, 0, true, 100, 0, has quarantined tables",
    "REPLICA, 0, false, 99, 0, lags"
  })
  void refusesUnlessBothOtherCopiesAreExactAndCurrent(
      NodeRole role,
      int rank,
      boolean mayLackChanges,
      long position,
      long ageMillis,
      String problem) {
    for (String nodeId : List.of("c", "d")) {
      MemberState state = createState(role, rank, mayLackChanges);
      PeerStatus previous =
          reports.put(nodeId, new PeerStatus(nodeId, state, POSITION, position, ageMillis, 0));
      assertRefused(MOVE, "node " + nodeId + " " + problem);
      reports.remove(nodeId);
      assertRefused(MOVE, "node " + nodeId + " is not a reachable replica");
      reports.put(nodeId, previous);
    }
  }

  @Test
  void ignoresAReportFromBeforeThePreviousMove() {
    voters = createVoters(2);
    assertRefused(MOVE, "node c is not a reachable replica");
    timeNs += TimeUnit.MILLISECONDS.toNanos(100);
    // Its request began before the move, although its response arrived afterwards.
    reports.put(
        "c",
        new PeerStatus(
            "c", createState(NodeRole.REPLICA, 0, false), POSITION, POSITION, 50, 60_000));
    assertRefused(MOVE, "node c is not a reachable replica");
  }

  @Test
  void onlyAnotherPrimaryWithoutMarksMovesAVoter() {
    assertRefused(new MoveRequest("b", 1, "d", POSITION), "must hand over the primary role");
    localState = createState(NodeRole.PRIMARY, 1, false);
    assertRefused(MOVE, "is not a primary without quarantined tables");
    localState = createState(NodeRole.REPLICA, 0, false);
    assertRefused(MOVE, "is not a primary without quarantined tables");
  }

  private void assertRefused(MoveRequest move, String problem) {
    assertThatThrownBy(() -> guard.checkMove(move, voters)).hasMessageContaining(problem);
  }

  private static List<TopologyNode> createVoters(int generationOfC) {
    return List.of(createVoter("a", 1), createVoter("b", 1), createVoter("c", generationOfC));
  }

  private static TopologyNode createVoter(String id, int generation) {
    return new TopologyNode(id, generation, null, "db-" + id, "0.0.0.0", Ports.DEFAULTS, "/data");
  }
}
