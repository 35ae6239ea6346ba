package io.tidemark.it.fault;

import java.util.Map;

/** Adds a load and its checks to each single fault. */
interface FaultWrapper {
  /** Injects the fault, and returns when all copies of the shard serve again. */
  interface Injector {
    void injectFault() throws Exception;
  }

  /** Calls {@code injector} once, and returns the counts for the report. */
  Map<String, Long> runFault(Scenario scenario, Scenario.Roles roles, Injector injector)
      throws Exception;
}
