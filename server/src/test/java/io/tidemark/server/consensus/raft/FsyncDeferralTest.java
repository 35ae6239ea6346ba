package io.tidemark.server.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class FsyncDeferralTest {
  private static final int FSYNC_COUNT = 100_000;

  @Property(tries = 50, seed = "1")
  void defersOnlyWhileFollowersCommitInTime(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    FsyncDeferral deferral = new FsyncDeferral();

    assertThat(measureDeferredShare(deferral, 0, random)).isEqualTo(1);
    assertThat(measureDeferredShare(deferral, 1, random)).isLessThan(0.001);
    assertThat(measureDeferredShare(deferral, 0.01, random)).isGreaterThan(0.8);
    assertThat(measureDeferredShare(deferral, 0.4, random)).isLessThan(0.01);
  }

  private static double measureDeferredShare(
      FsyncDeferral deferral, double lateProbability, SplittableRandom random) {
    int deferredCount = 0;
    for (int index = 0; index < FSYNC_COUNT; index++) {
      if (deferral.isNextFsyncDeferred()) {
        deferral.recordOutcome(random.nextDouble() >= lateProbability);
        deferredCount++;
      }
    }
    return (double) deferredCount / FSYNC_COUNT;
  }
}
