# A peer's old disk image readmitted a replaced machine

**Found by** the independent tester of the operator's tools (`old_configuration_readmits_replaced_machine.py`).

**Symptom.** After `s0-b` was replaced, `s0-a` returned with older data and the `cluster.yaml` of that time, and the replaced machine became reachable.
These two confirmed a write. `s0-c` and the new `s0-b` then confirmed writes without it.

**Cause.** The accepted generations and incarnations are on the local disk, so `s0-a` forgot both, and recovered with the replaced machine's report.

**Fix.** Each status response names the generations of the sender's peers in its `cluster.yaml`. The receiver rejects a lower generation, also on established
connections, and logs a warning. A recovery needs two rounds of both peers' reports, so the rejection precedes the second round, and the node stays
in recovery until it has the current file. Nothing is stored, because a restart repeats the recovery. A node never forwards what it has learned,
so reverting `cluster.yaml` needs no restart.

**Limit.** Both remaining nodes need this release. An earlier one neither sends nor reads the attributes.

**Test.** `RaftIncarnationIT.nodeWithOldConfigurationDoesNotRecoverFromAReplacedMachine`.

**Cost.** Two status attributes. Both peers reject the old machine as soon as one of them has the new file.
