package io.tidemark.server.flow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tidemark.server.consensus.LocalMemberState;
import io.tidemark.server.consensus.PeerStatus;
import io.tidemark.server.consensus.ShardMembers;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FailoverEstimatorTest {
  private static final int COMMITS_PER_STEP = 150;

  private final Map<String, Double> backlogSecondsByPeer =
      new HashMap<>(Map.of("b", 0.1, "c", 0.1));
  private final FailoverEstimator estimator =
      new FailoverEstimator(
          Duration.ofSeconds(1), peerId -> backlogSecondsByPeer.getOrDefault(peerId, 0.0));
  private final LocalMemberState first = createReplica();
  private final LocalMemberState second = createReplica();
  private long secondAgeMillis;

  @Test
  void countsTheLogLagOfTheSlowerFollower() {
    // After 30 s, it lacks 30,000 transactions and receives 500 a second.
    assertThat(estimateAfterThirtySeconds(COMMITS_PER_STEP / 3)).isCloseTo(61.3, within(1.0));
  }

  @Test
  void ignoresTheApplyBacklogOfTheSlowerFollower() {
    backlogSecondsByPeer.put("c", 50.0);

    assertThat(estimateAfterThirtySeconds(COMMITS_PER_STEP)).isEqualTo(1.3);
  }

  @Test
  void needsASuccessorWithoutMarks() {
    backlogSecondsByPeer.put("c", 50.0);
    first.setQuarantine(2, true);
    assertThat(estimateAfterThirtySeconds(COMMITS_PER_STEP)).isEqualTo(50.3);

    second.setQuarantine(2, true);
    assertThat(estimateAfterThirtySeconds(COMMITS_PER_STEP)).isInfinite();
  }

  @Test
  void needsBothPeersWithData() {
    second.setUsableData(false);
    assertThat(estimateAfterThirtySeconds(COMMITS_PER_STEP)).isInfinite();

    second.setUsableData(true);
    secondAgeMillis = PeerStatus.STALE_AGE.toMillis();
    assertThat(estimateAfterThirtySeconds(COMMITS_PER_STEP)).isInfinite();
  }

  private double estimateAfterThirtySeconds(int secondEntriesPerStep) {
    double seconds = Double.NaN;
    for (long step = 0; step <= 300; step++) {
      long position = step * COMMITS_PER_STEP;
      long secondPosition = step * secondEntriesPerStep;
      var members =
          new ShardMembers(
              List.of(
                  new PeerStatus("b", first.getState(), position, position, 0, 0),
                  new PeerStatus(
                      "c", second.getState(), secondPosition, secondPosition, secondAgeMillis, 0)));
      seconds = estimator.estimateSeconds(step * 100_000_000, position, members);
    }
    return seconds;
  }

  private static LocalMemberState createReplica() {
    var state = new LocalMemberState();
    state.setUsableData(true);
    return state;
  }
}
