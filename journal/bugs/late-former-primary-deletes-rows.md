# A former primary that returned late after `force-promote` deleted its rows

**Found by** the independent tester of the core (`late_exact_copy_is_deleted_after_force_promote.py`).

**How it showed.** The only copy of a confirmed `UPDATE` returned beyond the retention. Its clone left neither an undecided key nor `mysql-preserved`.

**Cause.** It cloned without reaching the record of the accepted loss, and its donor had dropped its marks. The code shows the same for any other clone before that record,
and for a clone that waited for disk space while an operator promoted its donor.

**Fix.** Each copy stores the position of the last accepted loss that it has reached, after it sets that record's marks and before it drops any. A clone inherits it.
Data whose position is below a serving peer's is preserved, however many promotions it missed. Preserving at every clone after an expiry was rejected, because each would
need twice the disk space. A position in the log's checkpoints was rejected, because the log of a node with a full disk is not current.

`force-recover` has its own record in `tidemark.history`, and `replace-node` deletes nothing.

**Test.** `LostExactCopyIT.formerPrimaryThatReturnsBeyondTheRetentionPreservesItsData`, which also checks that a copy that reached the record preserves nothing.

**Cost.** A file, a status attribute and a peer request. A replica that missed a forced promotion also preserves its data, although it may have no row of its own.
A node that applied the record under an earlier release stores no position, so the rule needs a serving peer that applied it under this one.
No earlier release has `force-promote`, so this takes a promotion during a rolling upgrade, and a promoted node that no longer serves.
That stays open: once the record has expired, an upgraded peer has no trace of it. Expected failure:
`LostExactCopyIT.lateFormerPrimaryPreservesItsDataBesideUpgradedPeers`, which deletes the peers' files instead of running that release.
