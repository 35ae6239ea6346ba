# A copy that missed a comparison became primary

**Found by** the independent tester of failovers. Two replicas had an undecided key, and the primary restarted with an empty disk. It replayed the log, became primary without
an operator, and answered an earlier token without the change. A replica that was down during the comparison did the same.

**Cause.** The primary sent a comparison's marks only to the replicas that it had compared, and a copy without marks counts as exact.

**Fix.** The finding is an entry of the log, which the primary commits before it sends any mark. Every copy that applies the entry quarantines the table, unless the entry exempts it.
Exempt are the primary, the replicas that were equal, and those that already have a mark. A repair round writes another entry when an exempt node has left while the difference lasts.

| Rejected option | Why |
| --- | --- |
| Ask the peers for their marks at a start or promotion | The peer with the mark may be down, or be the one that lost its disk |
| Exempt no copy | One damaged replica would send all of the table's reads to the primary, and a primary that applies its own entry after a crash would need `force-promote` |
| Exempt by node id or `server_uuid` | An empty disk keeps the id, and an old disk keeps both. The exemption therefore also needs a position that the node stores in its MySQL data directory just before the entry |
| A second entry that ends the finding | A clone can remove a difference that a replay creates again. Only a comparison of that copy shows that it is equal |

**Test.** `UncomparedCopyIT`.

**Cost.** A finding takes one log position, a flush of InnoDB's log and one fsync per node. A copy that replays an old finding quarantines the table until a primary has compared it.
The entry is a statement without effect, which a node of an earlier release applies and ignores; such a node has no mark if it was absent.
