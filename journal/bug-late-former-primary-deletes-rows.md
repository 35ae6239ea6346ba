# A former primary that returns late after `force-promote` deletes its rows (open)

**Found by** the independent tester of the core (`late_exact_copy_is_deleted_after_force_promote.py`).

**Cause.** Beyond the retention, it clones without reaching the record of the accepted loss, and its donor has dropped its marks. Nothing tells it to preserve its data.

**Not fixed.** Preserving the data at every clone after an expiry would make each of them wait for twice the disk space. Storing the record's position in the checkpoints could work, and was not built.

**Test.** `LostExactCopyIT.formerPrimaryThatReturnsBeyondTheRetentionPreservesItsData` is expected to fail.
