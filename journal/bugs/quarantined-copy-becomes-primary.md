# A quarantined copy became primary

## How it showed

The `repair` fault profile had counted it as passing: 18 promotions, 68,970 stale answers and two destroyed changes. The independent tester of histories then
showed it on the real programs: after an `ALTER TABLE` whose default depends on `div_precision_increment`, SIGKILL or SIGTERM to the primary changed a token read's answer.

## Cause

It was a design rule. A leader with marks waited 15 s for a better copy and then became primary, and a primary ignores its marks. A stopping primary forced the same after 10 s.
Three twins followed from it:

- The former primary learned of that promotion only if the new primary answered at the moment of its start. Otherwise it served its other rows.
- Marks from a comparison did not stop a promotion either, after which two agreeing copies overwrote the third. `repair --from` for one table so decided all undecided tables.
- A node that failed twice to prepare an XA transaction again became primary without it.

## Fix

A copy that has any mark, or needs a clone, is never promoted without an operator. A primary therefore has no marks that matter.

- The leader waits without a timeout, serves its other tables, and hands leadership to the first copy without marks that reaches the log's end.
- `force-promote` accepts the loss. The permission is a lease of 3 s that the command renews, so it cannot cover a later loss. It is ignored while a node without marks runs.
- The promoted node commits a statement without effect that names the tables, and only then drops its marks. Each other copy quarantines them at that position, with a reason that no automatic repair overwrites.
- The switchover of `repair --from` names its tables, and the target hands leadership back if it has others. `--table` can be repeated.
- A stopping primary waits for the repair, and disconnects its users for short periods so that their locks cannot block it. If a last transaction marks the target, it takes leadership back and tries again.
  If it stops as the primary, it flushes InnoDB's log before the kill; `cluster stop` could lose the last second before.
- A failure to prepare an XA transaction marks its tables before the next promotion.
- The precaution after an in-place rebuild on MySQL before 8.4.5 has its own reason and blocks no failover, because the old primary had the same risk. A found difference upgrades it.

| Rejected option | Why |
| --- | --- |
| Promote, and refuse only the marked tables | MySQL cannot fence single tables durably: grants are logged and do not bind triggers, cascades or definers, and table locks end with a connection. The exact copy would also have to apply writes that were computed from wrong rows. |
| Keep the marks on a forced primary | Every later failover would need the operator again, and a returning node would still depend on asking the right peer at the right time. |
| Record the acceptance in a replicated state | Each data directory would need its own record of what it has seen, also across clones. A transaction's GTID gives that for free. |
| Promote by itself when all three copies are marked | The transaction may have been confirmed before the crash rolled it back, and nothing records whether it was. |

## Tests

`InexactPromotionIT`, `RepairIT.choiceOfOneTableDoesNotDecideAnother`, `QuarantineIT` and `QuarantineSimulationTest`. The simulation no longer excuses a primary's wrong rows.

## Cost

If the primary fails during a quarantine, usually a second long, the shard takes no writes until that node returns or an operator acts. With undecided keys that holds until `repair`, and SIGTERM
then takes `role.handover_timeout`. A crash that rolls back the causing row transaction marks all three copies and always needs the operator; [DDL does not](unconfirmed-ddl-blocks-promotion.md).
The marks file has two new reasons, which peers receive only once the capability `QUARANTINE_REASONS` is enabled. A leader that still runs an earlier release promotes itself as before.

What no refusal can fix: until its repair, such a change exists on one disk, and InnoDB flushes it within a second.
