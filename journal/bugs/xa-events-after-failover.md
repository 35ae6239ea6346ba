# An XA transaction gave other events after a failover

**Found by** the independent tester of the core (`restored_xa_gives_events_of_unwritten_rows.py`).

**How it showed.** A transaction was prepared before a switchover and committed after it. A keyless update gave `d` and `c`. An insert gave a `c` with a generated value
that no writer had stored, and then a `u`.

**Cause.** A new primary prepares the transaction again from the applier's form of its rows. MySQL logs that, and the second prepare replaced the first in the log.

**Fix.** The capture logs an empty transaction with the repetition's GTID, so the writer's prepare stays in effect. It recognizes the repetition by `pseudo_thread_id = 0`.
Its first query is no sign: MySQL logs `BEGIN` instead of `XA START` from a session's second such transaction on.

Rejected: a rule in `LogReplayer` that keeps the first prepare, because older releases would then give other events under the same token. Also rejected: appending the
chunks of a large repetition and voiding them, because `EarlyDecoder` matches chunks to their transaction by GTID, and could take those rows for committed.

**Test.** `XaFailoverIT`. The fix changes no format, and the log no longer holds a prepared transaction once per failover.
