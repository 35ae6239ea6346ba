package io.tidemark.client.internal.routing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StandbyPolicyTest {
  private static final long TICK_NS = 10_000_000;
  private static final int ACTIVE = 3;
  private static final int SECOND = 5;

  private final TickClock clock = new TickClock(5 * TICK_NS, 0);
  private int overtakenCount;
  private final StandbyPolicy policy = new StandbyPolicy(clock, () -> overtakenCount++);
  private long systemTimeNs;
  private int eventsPerTick = 100;

  @Test
  void fewEventsAreAlwaysReceivedTwice() {
    eventsPerTick = 5;
    assertThat(runTicks(300, ACTIVE)).isEqualTo(300);
    eventsPerTick = 100;
    runTicks(200, ACTIVE);
    assertThat(runTicks(300, ACTIVE)).isZero();
  }

  @Test
  void pauseActivatesTheSecondNodeWhichThenTakesOverTheReads() {
    runTicks(200, ACTIVE);
    assertThat(countTicksUntilActivation()).isEqualTo(2);
    assertThat(policy.isOvertaken(1 << ACTIVE)).isFalse();

    policy.recordBatch(SECOND, 0);
    assertThat(overtakenCount).isZero();
    policy.recordBatch(SECOND, 10);
    policy.recordBatch(SECOND, 10);
    assertThat(overtakenCount).isOne();
    assertThat(policy.isOvertaken(1 << ACTIVE)).isTrue();
    assertThat(policy.isOvertaken(1 << SECOND)).isFalse();
    assertThat(policy.isOvertaken(1 << ACTIVE | 1 << SECOND)).isFalse();

    assertThat(runTicks(200, ACTIVE)).isEqualTo(StandbyPolicy.HOLD_NS / TICK_NS - 1);
    assertThat(policy.isOvertaken(1 << ACTIVE)).isFalse();
  }

  @Test
  void lagOfOneShardKeepsOnlyItsOwnSecondStream() {
    StandbyPolicy.ShardPolicy lagging = policy.createShardPolicy();
    StandbyPolicy.ShardPolicy current = policy.createShardPolicy();
    runTicks(200, ACTIVE);
    assertThat(lagging.updateNeed(0, 0, /* isSilent= */ true)).isTrue();

    for (long position = 100; position < 10_000; position += 100) {
      runTicks(1, ACTIVE, SECOND);
      assertThat(lagging.updateNeed(position / 4, position, false)).isTrue();
      assertThat(current.updateNeed(position, 0, false)).isFalse();
    }

    runTicks((int) (StandbyPolicy.HOLD_NS / TICK_NS), ACTIVE, SECOND);
    assertThat(lagging.updateNeed(20_000, 20_000, false)).isFalse();
  }

  @Test
  void pauseOfTheClientActivatesNothing() {
    runTicks(200, ACTIVE);
    systemTimeNs += 20 * TICK_NS;
    assertThat(runTicks(10, ACTIVE)).isZero();
  }

  @Test
  void pausesThatTheSecondNodeSharesBecomeRareActivations() {
    runTicks(200, ACTIVE);
    long activeTickCount = 0;
    for (int pause = 0; pause < 100; pause++) {
      activeTickCount += runTicks(4) + runTicks(6, ACTIVE);
    }
    assertThat(activeTickCount).isLessThan(30);

    runTicks(1_000, ACTIVE);
    assertThat(countTicksUntilActivation()).isEqualTo(2);
  }

  /** Counts from the last batch. */
  private int countTicksUntilActivation() {
    int tickCount = 2;
    while (runTicks(1) == 0) {
      tickCount++;
    }
    return tickCount;
  }

  /** Returns the number of ticks that need the second stream. */
  private long runTicks(int tickCount, int... sendingNodes) {
    int neededCount = 0;
    for (int tick = 0; tick < tickCount; tick++) {
      for (int node : sendingNodes) {
        policy.recordBatch(node, eventsPerTick);
      }
      systemTimeNs += TICK_NS;
      clock.advanceTime(systemTimeNs);
      policy.onTick(ACTIVE, SECOND);
      neededCount += policy.needsSecondStream() ? 1 : 0;
    }
    return neededCount;
  }
}
