package io.tidemark.it.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.fault.FaultNode.SignalTarget;
import io.tidemark.it.support.TestCluster;
import io.tidemark.testkit.load.LoadSettings;
import io.tidemark.testkit.workload.WorkloadKind;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Measures how long clients wait after the loss of a node at 1,458 transactions per second. */
@Tag("long")
class RecoveryTimeIT {
  private static final int REPEAT_COUNT = Integer.getInteger("fault.repeats", 5);
  private static final long OUTAGE_MS = 4000;

  @Test
  @Timeout(value = 1, unit = TimeUnit.HOURS)
  void measuresRecoveryTimes() throws Exception {
    List<Scenario> round =
        List.of(
            new Scenario(
                "kill-replica",
                roles -> roles.replica().applySignal(SignalTarget.BOTH, "KILL", OUTAGE_MS)),
            new Scenario(
                "freeze-replica",
                roles -> roles.replica().applySignal(SignalTarget.BOTH, "STOP", OUTAGE_MS)),
            Scenarios.findByNames("switchover").get(0),
            new Scenario(
                "kill-primary",
                roles -> roles.primary().applySignal(SignalTarget.BOTH, "KILL", OUTAGE_MS)),
            new Scenario(
                "freeze-primary",
                roles -> roles.primary().applySignal(SignalTarget.BOTH, "STOP", OUTAGE_MS)),
            new Scenario(
                "freeze-primary-mysql",
                roles -> roles.primary().applySignal(SignalTarget.MYSQL, "STOP", OUTAGE_MS)));
    LoadSettings settings =
        new LoadSettings(
            WorkloadKind.SINGLE_ROW,
            Set.of(),
            List.of(1458.0),
            4,
            0,
            FaultRun.MAX_DURATION.toMillis(),
            200_000,
            LoadSettings.DEFAULT_KEY_SKEW,
            128,
            LoadSettings.ColdReads.NONE,
            /* keysOnly= */ false,
            Set.of(),
            1);
    try (FaultCluster cluster =
        new FaultCluster(TestCluster.builder().nodeJavaOptions("-XX:TieredStopAtLevel=4"))) {
      List<FaultRun.Outcome> outcomes =
          new FaultRun(cluster, settings, /* hasSchemaChanges= */ false)
              .runScenarios(
                  Collections.nCopies(REPEAT_COUNT, round).stream().flatMap(List::stream).toList())
              .outcomes();

      Files.writeString(Path.of("target", "recovery-times.txt"), FaultRun.formatOutcomes(outcomes));
      assertThat(outcomes)
          .filteredOn(outcome -> outcome.getName().endsWith("-replica"))
          .allSatisfy(
              outcome ->
                  assertThat(outcome.impact().readCountsByNode())
                      .doesNotContainKey(outcome.oldPrimaryId()));
    }
  }
}
