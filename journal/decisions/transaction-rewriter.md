# Rewriting row transactions for the applier

## Problem

The feed sent rows events as MySQL logged them. A joined `DELETE` over a cascading key stopped both appliers (error 1032), a trigger that set
`foreign_key_checks` made replicas run a cascade that the primary had not, a `SAVEPOINT` under `LOCK TABLES` crashed them, and a keyless row
updated twice kept its first `TEXT` value. `SqlCasesIT` has these inputs. The rules are in docs/replication.md.

## Structure

| Question | Options | Choice |
| --- | --- | --- |
| The mode must be known before the first event | Buffer the transaction; read it twice | Twice. The first pass parses images only in tables that a cascading key references |
| A rewritten row can exceed the heap, and some forms repeat it | Refuse it; spill it to disk; read the value again from the log | Read it again. Large objects beyond 1 MiB an image stay in the log, and forward-only readers copy them, one reader per repetition |
| Varying checks | One row per statement; one statement per run of rows with the same form | Runs, because keyed rows are applied in order. Keyless rows that interact with a cascade stay alone |
| A new primary prepares XA transactions with `BINLOG` statements | The logged events; the rewriter | The rewriter, or a suspect delete would block every promotion |
| The extra `cascade` events shift event indexes | Always emit them; only under a version 2 catalog | Only then, so that tokens mean the same on nodes of both releases |

## Wrong guesses

- **A logged `ROLLBACK TO` needs look-ahead.** Temporary and `MEMORY` tables, in statements, triggers and functions, gave none on 8.4.2: MySQL cut
  its binlog cache each time. The rewriter drops every savepoint.
- **A statement without rows is visible as such.** It leaves only its table maps, directly before those of the next statement. Triggers also
  repeat single maps, so the test is whether the whole sequence repeats. A self-join that writes through both aliases has the same events, and
  quarantines its table needlessly. Exempting tables without foreign keys and triggers would lose rows: on 9.3.0, an update of such a table that called
  a stored function lost its rows event to the next failing statement, and left the self-join's sequence of two maps and one rows event.
- **Every rows event has a table map somewhere in its transaction.** `LOCK TABLES`, a failed insert, `SAVEPOINT`, an insert, `ROLLBACK TO` and an insert
  log rows without any. Their table is unknown, so the cause names all tables.
- **One update event can force the stored columns of many rows.** The applier recomputed all rows but one (3 of 4 values non-null
  instead of 1). Each row now has its own statement. For keyless tables, see differential-test.md.
- **A keyless update is safe unless its old row was written earlier in the event.** Random updates in a function gave a silent difference
  when a *later* row's result equalled an earlier row's old value: a `TEXT` change of equal length was lost. With both directions split, 1,200 calls on six kinds of index were equal.
- **One statement per row is affordable under any unique index.** If the index holds mostly NULLs, each statement scans them: 20,000 rows had not finished
  after 60 s. The catalog now names the unique columns, and a statement ends only after a row that frees a value.
- **A scratch table's map can always carry the flag for a generated invisible key.** The applier then drops the first column of an ordinary table (error 13146).
  Scratch tables declare the column as their target does.

## Costs

MySQL 9.3.0 on 32 cores with a load average near 28, so the figures are rough. `DecoderBenchmark` analyzes and copies an ordinary transaction
of one row in 1.0 µs, and one of 1,000 rows in 42 µs. `RewrittenApplyBenchmark` times a replica's catch-up, including the start of its channel:

| Workload | Three runs, ms |
| --- | --- |
| Update of 20,000 keyed rows | 184; 130; 161 |
| The same, quarantined | 206; 212; 234 |
| With a forced stored column | 1,032; 1,041; 958 |
| Keyless with a unique index | 233; 258; 261 (one statement per row, in a busier run: 735; 711; 685) |
| Keyless with a non-unique index | 258; 260; 237 |
| Keyless with a unique index of NULLs | 12,432; 13,063; 13,293 (one statement per row: above 60,000) |
| Keyless without an index, in the logged events' sizes | 7,391; 7,054; 6,403 |
| 4,000 ordinary transactions | 1,025; 931; 996 |
| 4,000 transactions, each of which changes the mode | 3,150; 3,403; 4,048 (in a busier run: 7,196 to 12,161) |

Staying `IDEMPOTENT` between suspect transactions would remove the last cost. It was not built, because an applier error is what starts a
quarantine, and that mode hides it.
