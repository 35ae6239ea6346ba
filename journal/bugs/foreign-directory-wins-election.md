# A node with another shard's data directory took over the shard

**Found by** the independent tester of the operator's tools.

**How it showed.** A replica started with the directory of a later shard. It was elected, and both healthy peers stopped and told the operator to move their directories away.

**Cause.** Terms come from the clock, so the foreign log looked complete. Nothing in the recovery compared histories.

**Fix.** A node's status names the history of its genesis entry. A report of another history is ignored, so neither side's recovery counts it. A recovering node whose two peers
agree on another history stops and keeps its data. A file that names the directory's shard was rejected, because it cannot tell two clusters apart.

The tester of that fix found that in an upgraded cluster, whose terms count from 1, a foreign log can satisfy the marker, so that no recovery starts. The marker now names the genesis too.

**Tests.** `ForeignDataDirectoryIT` and `RaftIncarnationIT.markerIsValidOnlyForItsOwnGenesis`.

**Cost.** A rebooted node waits while one of its peers has a foreign directory. Peers of an earlier release name no history, so their reports still count.
