# A damaged node never cloned under a newer MySQL series

**Found by** the independent tester of the fixes (`damaged_node_never_clones_during_upgrade.py`).

**How it showed.** A replica with a truncated `ibdata1` of MySQL 8.4 was started with 9.3, and retried without end.

**Cause.** [An earlier fix](refused-upgrade-clones.md) took each failed start on older data for a refused upgrade.

**Fix.** MySQL checks an upgrade after InnoDB has started. An empty `ibdata1`, `mysql.ibd`, undo file or redo log each failed before that. Such a failure now counts
against the data, unless an error mentions an upgrade or an empty server fails too. A list of MySQL's upgrade errors was rejected, because one that it lacks
would destroy intact data. Damage that shows only after InnoDB's start, and not as a corrupt page, still waits for an operator.

**Tests.** `MysqlUpgradeIT.clonesDamagedDataOfTheOlderSeries`, beside `refusedUpgradeKeepsTheData`.

**Cost.** None.
