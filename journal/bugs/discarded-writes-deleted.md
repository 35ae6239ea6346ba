# A clone deleted the only copy of saved writes

**Found by** the independent tester of the operator's tools. The manual admitted the two other cases.

**How it showed.** A node restarted after `force-recover` had its log overwritten and cloned a peer, so no file held its ten acknowledged rows. Separately,
`mysql-preserved` was replaced by each later preservation, and a small disk made a clone delete first or fail again and again.

**Cause.** Raft protected only applied entries, and a clone preserved data only for quarantine marks.

**Fix.** The log comes first, because MySQL can lack its last second. A node stops before an append or a snapshot replaces transactions across an epoch
(`DivergenceCheck`, `DiscardedEntries`), unless a later leader of their own epoch lacked them or the node knows that it never confirmed them.
`PeerClone.mustPreserveData` is the one rule for MySQL: quarantine marks, or data that was not verified since the last recovery. Such data gets an unused
`mysql-preserved` name, and on a small disk the clone waits and says so.

| Rejected option | Reason |
| --- | --- |
| Store the commit index | An fsync per commit, and a follower still does not know of its last commits. |
| Preserve before every clone | Corrupt or outdated copies would fill the disk, and small disks would always need an operator. |

**Tests.** `ReturningNodeIT`, `RaftForkIT` and `MysqlDataDirectoryTest.keepsEveryPreservedCopy`.

**Cost.** A node that missed a forced recovery also stops for transactions that were never committed, since it cannot tell. Preserved directories take space
until an operator deletes them.
