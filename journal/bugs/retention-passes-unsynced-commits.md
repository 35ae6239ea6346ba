# Retention deleted what MySQL had not synced

**Found by** one failure of `CloneIT.keepsGoodDataThroughStartsThatFailForOtherReasons` in CI: after kills of its MySQL server, a replica was
cloned because "MySQL is behind the retained log". The test was right, and is unchanged.

**Cause.** Two rules let a node delete transactions that its MySQL server showed but could still lose.

1. At twice `retention_bytes`, a node deleted whatever both peers had applied. That rule is meant for a server that lags, but it also applied to
   a current one. In the test's setup, it deleted a row 0.6 s after its commit, and a kill loses up to a second.
2. Below that size, "synced" meant "visible for 2 s". A slow disk breaks that assumption.

The result was a needless clone, not a lost write, because the peers had the transactions. With the default retention, the first rule needs
64 GiB of log after an unsynced transaction, so it concerns small limits and very large transactions.

**Fix.** `RedoLogSyncer` flushes the redo log after each checkpoint and then advances the watermark `synced`, which retention follows.
`RetentionGuard` applies the first rule only if it would pass all that MySQL has applied since the node started. So the log also stays
while a crashed server restarts.

| Rejected option | Reason |
| --- | --- |
| Let the test wait for 3 s before the kills | It hides both rules |
| Flush once a second | An fsync that competes with the Raft log's, although retention deletes only at checkpoints |
| Never pass the synced position | A stopped or stuck MySQL server would fill the disk |

**Reproduction.** A burst of eight rows and a kill caused the clone in one of five rounds. Three attempts to widen that window failed:
with `innodb_flush_log_at_timeout=2700`, without adaptive and idle flushing, and with the log writer threads, InnoDB still synced the redo log
every second, as it wrote pages. So `RetentionSyncIT` checks the invariant instead of the symptom. After each row it compares the deleted
position with `Innodb_redo_log_flushed_to_disk_lsn`. It failed in four of four runs before the fix. `RetentionGuardTest` covers the first rule alone.

**Cost.** One `FLUSH ENGINE LOGS` per checkpoint, and one a second while MySQL is behind the newest checkpoint. A server that cannot flush
delays retention.
