# A node with a damaged table file never cloned

**Found by** the independent tester of the core (`damaged_tablespace_is_never_cloned.py`).

**How it showed.** A stopped replica's `.ibd` file was emptied, or its header zeroed. After its start the node was a healthy replica that refused that table's reads, and a switchover made it a primary without the table.

**Cause.** MySQL starts without such a file. The node looked in the error log only for the message about a missing file (MY-012351).

**Fix.** The message about a file that fails validation (MY-012131) also requires a clone. On plain MySQL 8.4.2 and 9.3.0 without doublewrite files, the same damage, a
truncated file and a random header ended the server instead, which already leads to a clone.

**Test.** `RoleRecoveryIT.clonesReplicaWithEmptyOrZeroedTablespace`. The fix has no cost.
