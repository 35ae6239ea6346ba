# A primary confirmed writes as the only usable copy

**Found by** the independent tester of the operator's tools; the retention case by reading the code.

**Symptom.** After `restore` or `adopt`, the seed confirmed writes while both peers still cloned it. When its disk was lost, the peers
had the log but no base data, and waited for a donor forever. The same state arises after two lost disks, after a forced recovery, and
while one peer clones and the other is down. Separately, two replicas whose appliers were blocked each deleted unapplied log at twice
`retention_bytes`, after which only the primary had those transactions.

**Cause.** The quorum counted log copies. An entry helps only a node whose MySQL data the log continues.

**Fix.** `DataRedundancy` publishes the status attribute `usable_data`. It is true from the verification of the data, also across a restart
of MySQL, until the data is found unusable. A promotion needs a reachable peer with it, and a primary steps down without one.
`RetentionGuard` lets a node delete what its MySQL lacks only if both peers have applied it. Two lagging nodes thus cannot both give up.

The promotion now falls into the second peer's clone, and its offline mode disconnected that clone; `CloneIT.clonesTwoReplicasInTurn` showed it. The
clone account of new, restored and adopted data therefore has `CONNECTION_ADMIN`. On older data, that clone starts again.

| Rejected option | Reason |
| --- | --- |
| Wait only at the genesis | It misses the other ways into the same state |
| A node without data acknowledges no entries | It needs the log to verify its clone, and JRaft has no follower that stores without counting |
| Withhold acknowledgments instead of stepping down | Commits would hang for the length of a clone, with an unknown outcome |
| Step down when both replicas near the retention limit | One transaction above a small `retention_bytes` would end a term |
| Never delete beyond a position that is unknown | Three full disks, on which MySQL cannot start, could not be freed. Hence the file `mysql-position` |

**Limit.** A primary learns of a peer's loss from its silence. Writes of the 2 s in which that peer's last report still counts survive
only if its disk does; they need two further lost copies to be lost.

**Tests.** `CutoverIT.firstWriteSurvivesTheLossOfThePrimary` and `SecondCopyIT`.

**Cost.** No writes until the first clone of a restored or adopted shard is complete, nor while one peer clones and the other is down: at the
default rate, 85 minutes for 500 GiB. With one node down, writes resume after a restart of a second one only when its MySQL has started.
The log has no size limit while the local MySQL lags and a peer lags or is down. Older releases ignore the attribute and the file.
