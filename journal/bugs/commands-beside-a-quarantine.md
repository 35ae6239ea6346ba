# `replace-node` and `rolling-restart` beside a quarantine

The independent tester of the operator's tools found both.

**`replace-node` retired the only exact copy.** It checked the peers' roles and lag, but not their marks, and the peers reject a replaced node for good. It now refuses a node whose
peers are both quarantined replicas, whether it runs or not, and checks again after it has stopped a local node. If the data is really lost, `force-promote` comes first.
`InexactPromotionIT.writesWaitForExactCopyAndLeadershipReturnsToIt` shows it.

**`rolling-restart` waited forever before a primary of release 0.1.0,** for a repair that this release cannot run. It now restarts a primary that reports no comparison.
That is safe because no quarantined replica is promoted meanwhile, and the upgraded node takes leadership back and repairs. Writes wait for that restart.
Running the repair from a replica was rejected, because it needs the primary's node. No test in the project covers this, because none builds that release.
