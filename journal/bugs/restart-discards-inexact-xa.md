# `rolling-restart` stopped a primary that had no successor

**Found by** the independent tester of the operator's tools (`rolling_restart_discards_inexact_xa_transaction.py`).

**How it showed.** Beside a prepared XA transaction that a new primary may not reproduce, the command left all copies quarantined and no primary.

**Cause.** It repeated only some of a switchover's conditions before it sent SIGTERM, which cannot be taken back. A local node was also killed after 45 s, within `role.handover_timeout`.

**Fix.** `rolling-restart` and `replace-node` request switchovers until one succeeds, and otherwise leave the primary running. A local node gets `role.handover_timeout` before those 45 s.
A status field for such transactions was rejected: it would be another copy of the conditions, and outdated by the time of the signal.

**Cost.** The commands wait for the transaction, or fail. Without an `admin_key`, and in `rolling-restart` for a primary that cannot repair, only SIGTERM's own wait applies.

**Test.** `NodeRetirementIT.restartsNoPrimaryWithAnInexactXaTransaction`.
