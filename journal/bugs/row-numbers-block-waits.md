# Row numbers of an in-place rebuild blocked all waits

**Found by** an independent tester's script, `core/in_place_row_numbers_block_waits.py`, which still failed after [the first fix](inexact-in-place-rebuild.md).
On 8.4.2, `ADD id INT AUTO_INCREMENT PRIMARY KEY, ALGORITHM = INPLACE` made all nodes refuse waits until an operator ran `repair`.

**Cause.** The primary has the right numbers but may have lost rows, and a comparison by key cannot tell a lost row from a renumbered one.

**Fix.** `RenumberingCheck` first compares the whole table without its `AUTO_INCREMENT` and generated columns. A replica that is then equal has no row that the primary lacks, so it is repaired.
Equal row counts were rejected as the proof: after a loss, the primary's next insert replaces a row on the replicas, and the counts agree.

**Tests.** `InPlaceRebuildIT.rowNumbersAreRepairedWithoutAnOperator`, and `repairOfRowNumbersKeepsARowThatThePrimaryLost` for that case. The script passes, also with `--failover`.

**Cost.** Up to three more scans of the table on each copy, each in one query, after such DDL only. If all three fail, the keys are undecided as before.

**Open.** An `UPDATE` or `DELETE` of a renumbered row before the check changes another row on the replicas. They then have a row that the primary lacks, exactly as after a loss,
so an operator decides (`rowNumbersAreRepairedAfterAWriteOfARenumberedRow`). So does a restart of the primary's node during the repair, because the result is only in memory.
