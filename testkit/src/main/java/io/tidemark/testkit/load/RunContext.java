package io.tidemark.testkit.load;

import io.tidemark.testkit.check.Violations;
import io.tidemark.testkit.history.HistoryWriter;
import io.tidemark.testkit.workload.BenchSchema;
import io.tidemark.testkit.workload.Workload;
import org.jspecify.annotations.Nullable;

/** What the writers and consumers of one process share. Thread-safe. */
record RunContext(
    LoadSettings settings,
    BenchSchema schema,
    Workload workload,
    RunClock clock,
    Violations violations,
    @Nullable HistoryWriter history) {}
