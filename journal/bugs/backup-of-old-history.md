# `backup` took a node that had missed a restore for current

**Found by** a tester in the code, and reproduced by a developer.

**Symptom.** A partitioned replica kept running while its peers were restored and force-recovered. Its backup succeeded without a warning, although the new history had a later write.

**Cause.** The command compared only positions, and those of the old history were higher.

**Fix.** The node's term must also be in the primary's epoch. Each restore and each recovery that can lose entries starts an epoch.

**Test.** `ReturningNodeIT.backupRefusesANodeThatMissedARestore`.

**Cost.** None for a node that follows the primary.
