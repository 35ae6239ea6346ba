package io.tidemark.it.fault;

import io.tidemark.it.fault.FaultNode.SignalTarget;
import io.tidemark.it.fault.Scenario.Roles;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * The faults of {@link FaultProfile#ZONES}. Each starts and ends with the shard's primary on its
 * preferred node.
 */
final class ZoneScenarios {
  private static final long OUTAGE_MS = 12_000;

  /** The status of a primary that is the preferred one has no suffix about another. */
  private static final String PREFERRED_PRIMARY_PATTERN = "leader of term \\d+(?!.*preferred)";

  private ZoneScenarios() {}

  static List<Scenario> listAll() {
    List<Scenario> scenarios = new ArrayList<>();
    scenarios.add(new Scenario("silent-zone", ZoneScenarios::silenceZone));
    for (String signal : Scenarios.SIGNALS) {
      for (Participant participant : Participant.values()) {
        scenarios.add(createInterruptedMove(signal, participant));
      }
    }
    return scenarios;
  }

  private enum Participant {
    SOURCE,
    TARGET,
    THIRD
  }

  private static void silenceZone(Roles roles) throws Exception {
    roles.primary().sendSignal(SignalTarget.BOTH, "STOP");
    Thread.sleep(OUTAGE_MS);
    roles.primary().killProcesses();
    roles.primary().startProcesses();
    FaultNode.awaitStep(List.of(roles.primary()), PREFERRED_PRIMARY_PATTERN);
  }

  private static Scenario createInterruptedMove(String signal, Participant participant) {
    return new Scenario(
        (signal + "-" + participant + "-in-balancing").toLowerCase(Locale.ROOT),
        roles -> {
          FaultNode target = roles.primary();
          target.killProcesses();
          FaultNode source = FaultNode.awaitStep(roles.listReplicas(), "leader of");
          target.startProcesses();
          FaultNode.awaitStep(List.of(source), "(?!leader of)");
          Thread.sleep(roles.random().nextInt(100));
          FaultNode node =
              switch (participant) {
                case SOURCE -> source;
                case TARGET -> target;
                case THIRD ->
                    source.equals(roles.replica()) ? roles.otherReplica() : roles.replica();
              };
          node.applySignal(SignalTarget.BOTH, signal, roles.drawDurationMs());
          node.startProcesses();
          FaultNode.awaitStep(List.of(target), PREFERRED_PRIMARY_PATTERN);
        });
  }
}
