# A binlog rotation beside a waiting `XA COMMIT` voided the checkpoint

**Found by** a developer, from a lead in the code (`rotation_beside_xa_commit_discards_checkpoint.py`).

**How it showed.** The node rotated the binlog while an `XA COMMIT` awaited its quorum, and a transaction that quarantines its table followed. After a kill of `mysqld`, the shard had no primary.

**Cause.** MySQL's rotation does not wait for the commit of a prepared XA transaction. The recovery read only the checkpoint's file, whose first transaction was not the log's next one, and so committed none.

**Fix.** `CheckpointedBinlog` starts at the last file that begins with a committed transaction or with the log's next one.

**Test.** `PrepareCheckpointIT.keepsRowBehindAnXaCommitThatWaitsInAnEarlierBinlog`.

**Cost.** Such a recovery reads the earlier files too. If `storage.max_binlog_bytes` purges the earlier file while that commit still waits, the checkpoint is void as before.
