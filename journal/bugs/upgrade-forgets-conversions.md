# A node forgot the key conversions from before its upgrade

**Found by** an independent tester of the fixes (`upgraded_replica_forgets_key_replacement.py`). DDL replaced a key while two replicas ran 80b3936. After their upgrade and the statement's expiry, they returned another row for an earlier token.

**Cause.** An earlier release writes checkpoints without a `ConversionSummary`, and as a primary logs no conversions. Reads derived them from the retained log, but nothing stored them.

**Fix.** Reads take expired conversions from the oldest checkpoint. Before retention advances to the next one, `ConversionRecovery` extends that summary, and replays the entries between the two if the next summary
can lack one of their conversions. The checkpoint is rewritten if the result differs.

| Rejected option | Why |
| --- | --- |
| Replay the retained log at the first start | Every upgrade would wait for a read of up to 32 GiB per node |
| Refuse each token before a checkpoint without a summary | Tokens would expire although no DDL ran |

**Tests.** `ConversionRecoveryTest`.

**Cost.** Retention reads a checkpoint's entries once if an earlier release applied them, or if they drop or rename a table; at most one such range per maintenance step. That was not measured.
A `RENAME`, or a `MODIFY` of a key, that an earlier release logged now counts as truncating after its expiry too, so a deleted row gives `KEY_MISMATCH` for a token before it.

**Open.** No record exists of DDL that expired before the node's upgrade; `knowsConversionsThatExpiredBeforeTheUpgrade` is expected to fail. A node also lacks such conversions if their segment, or its oldest checkpoint, is corrupt.
