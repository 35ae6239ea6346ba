# A forced primary overwrote the former primary's rows

Found by the independent tester of the failover fixes, in the fix that introduced `force-promote`. The former primary returned with acknowledged values, replayed one
self-join `UPDATE` of that table, and was then repaired from the forced primary without an operator.

A copy that had a mark of its own was assumed to lack the same changes as the forced primary, and was not protected. That exception is deleted: every other copy is protected.

Test: `InexactPromotionIT.forcedPrimaryDoesNotOverwriteACopyThatHasItsOwnMark`. Cost: after `force-promote`, rows in which the two former replicas differ need `repair` too.

The same tester found that `cluster stop` beside such updates marks all three copies, because a commit that waits for its acknowledgment is rolled back and replayed.
Both causes were removed later: [the quarantine of a self-join](self-join-quarantine.md), and [the rollback on the exact copy](crash-marks-all-copies.md).
