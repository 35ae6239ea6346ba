# A binlog rotation beside a waiting `XA COMMIT` voided the checkpoint

**Found by** a developer, from a lead in the code (`rotation_beside_xa_commit_discards_checkpoint.py`).

**How it showed.** The node rotated the binlog while an `XA COMMIT` awaited its quorum, and a transaction that quarantines its table followed. After a kill of `mysqld`, the shard had no primary.

**Cause.** MySQL's rotation does not wait for the commit of a prepared XA transaction. The recovery read only the checkpoint's file, whose first transaction was not the log's next one, and so committed none.

**Fix.** `CheckpointedBinlog` starts at the last file that begins with a committed transaction or with the log's next one.

**Test.** `RecoveryPointIT.keepsRowBehindAnXaCommitThatWaitsInAnEarlierBinlog`.

**Cost.** Such a recovery reads the earlier files too.

**The purge.** `storage.max_binlog_bytes` could delete the earlier file while that commit still waited, with the same result. `BinlogPurger` now first waits for the GTIDs of
`gtid_owned` and flushes the redo log. After a timeout of 2 s it leaves the files to its next run. The same test purges before its crash.
