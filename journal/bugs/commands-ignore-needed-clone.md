# Commands took a copy that needs a clone for exact

**Found by** a lead from reading the code, and reproduced. Both replicas had skipped a `CREATE DATABASE`, which marks no table. `replace-node` retired the former primary, which alone had applied it.

**Cause.** `replace-node`, `rolling-restart`, `backup` and a replica's waits looked only at quarantined tables.

**Fix.** They treat a needed clone as a quarantine. The commands read it from the status's `detail`, because nodes of earlier releases would lack a new field during a rolling restart.

**Test.** `MarkPropagationIT.copiesThatNeedACloneAreNotTakenForExact`.

**Cost.** Such a replica refuses waits until its clone.
