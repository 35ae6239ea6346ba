# A refused MySQL upgrade caused endless clones

**Found by** the independent tester of the operator's tools (`failed_mysql_upgrade_clones_forever.py`).

**How it showed.** A routine of an 8.4 shard used `library`, which 9.3 reserves. The first upgraded node discarded its intact data, and cloned three times in 70 s.

**Cause.** A start that fails while an empty server starts counted as bad data. A peer's data fails the same upgrade.

**Fix.** A failed start on data of an older series is no evidence against the data, unless MySQL reports a corrupt page. The node keeps reporting MySQL's error, and starts again with the former series.

**Test.** `MysqlUpgradeIT.refusedUpgradeKeepsTheData`.

**Cost.** Damaged data of an older series was no longer cloned, until [a later fix](damaged-node-during-upgrade.md).
