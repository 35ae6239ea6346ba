# Gaps in the fence and in GTID recovery

Five reproduced faults confirmed a commit without a quorum, or left a copy without a committed change.

## XA after a switchover

`super_read_only` does not reject `XA COMMIT`, and a switchover kept writers connected so that they would get a clean read-only error.
After semi-sync was disabled, 80 of 38,690 commits in 12 switchovers were confirmed and lost. `XA PREPARE` of an open transaction has the same gap.

| Option | Result |
| --- | --- |
| Always disconnect writers first | Turns every writer's read-only error into an unknown outcome. A new connection can still commit the xid. |
| Only roll the transactions back locally | The connected manager gets `XAER_NOTA`, which it takes for "already resolved". |
| Find XA sessions in `performance_schema` | Needs the transaction instrument on every commit. |
| Disconnect if `Com_xa_start` is not 0, and roll back locally before replicating | Chosen. A replica then never holds a writer's prepared transaction, which also removed the restart for its locks. |

## Signals

- The watchdog's shell now ignores the stop signals, so SIGTERM to the process tree still ends in SIGKILL for `mysqld`.
- Executing a file with a capability clears the parent-death signal. A guard started by the JVM after `mysqld` would leave a window, and could
  kill a reused pid. The launcher therefore forks the guard before it executes `mysqld`. The guard waits for the end of a pipe from the JVM, and has
  its own parent-death signal.

## Binlog numbers

Semi-sync compares names as text, so `binlog.1000000` counts as acknowledged after `binlog.999999`. Restarting before that number would cost a
failover. A starting server continues after the highest number in its directory, so an empty `binlog.1000000000` gives all later names the ten
digits of MySQL's maximum. A promotion checks the length, in case an administrator has reset the binlog.

## Lost GTIDs

Every missing DDL below an executed GTID was marked as done, on the assumption that GTIDs are stored in order. Parallel workers store those of
`DROP TRIGGER IF EXISTS`, histogram updates and `FLUSH PRIVILEGES` early.

- Restoring only after a rewind needs that fact to survive a crash and a clone.
- A list of statements would be incomplete, and the text does not say whether `IF EXISTS` found anything.
- The event's DDL xid does. Of about 40 statements tried on 9.3.0, each that changed a definition had one; no-ops, `ANALYZE`, `OPTIMIZE` and `FLUSH` had none.
  Only a later transaction with a commit now proves that a gap has run.

Wrong guess: that `ALTER TABLE ... DISABLE KEYS` and `DROP USER IF EXISTS`, which have an xid and change nothing, would lose their GTIDs and force a clone.
They did not in `BinlogRewinderIT`.
