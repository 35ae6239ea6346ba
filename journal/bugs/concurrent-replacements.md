# Concurrent `replace-node` commands emptied a local shard

**Found by** the independent tester of the operator's tools (`concurrent_replacements_empty_the_shard.py`).

**How it showed.** Three commands succeeded, and the shard elected an empty primary.

**Cause.** Each checked its peers before any had stopped its node. Only the change of the files was locked.

**Fix.** A lock per shard covers the checks, the stop and the rebuild. A second check after the stop was rejected, because all three nodes would then be stopped.

**Cost.** A command waits for the previous one's rebuild.

**Test.** `NodeRetirementIT.concurrentReplacementsKeepTheData`.
