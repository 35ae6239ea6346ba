# A replica kept applier workers that were slower than one thread

**Found by** CI, once, as two timeouts of `LaggingReplicasIT`.

**How it showed.** A replica stopped its four workers as too slow, started them again 6 s later, and then applied about one transaction a second for minutes.

**Cause,** from the log and the code. `ApplierScaling` measured the single thread over a few seconds that included the applier's restart. That rate was below
the workers', and became the one against which they were judged.

**Fix.** After slow workers are stopped, the single thread is measured for the full 20 s.

**Test.** `ApplierScalingTest.doesNotTakeTheAppliersRestartForASlowSingleThread`. The failure was not reproduced on a cluster.
