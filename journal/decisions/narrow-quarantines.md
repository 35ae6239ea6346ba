# Quarantining only what can differ

## Problem

Each known cause marked every table that foreign keys connect. A 40 ms `OPTIMIZE` of 100 rows kept six tables of 1.6 million rows quarantined for 12 to 18 s,
in which the shard could not fail over. Ten of 52 ordinary SQL cases did so, and one needed a repair.

Narrower marks had been [rejected](../bugs/inexact-ddl-spreads-to-connected-tables.md), because marking at the first cascade "misses failed checks".

## How a difference spreads

The invariant: a table without a mark equals the primary's. The feed sends row images, so only the applier's own reads of a second table can break it.

| The applier reads a marked table | Why the other tables stay equal, or get a mark first |
| --- | --- |
| To check a row that cannot cascade | It does not. During a quarantine such rows are sent without checks, which the primary has already made |
| To cascade from or through it | The tables that this cascade reaches from it are marked before the transaction is sent |
| To check a cascading row: a surplus child restricts it, a parent is missing, or a key is duplicate | This was the counterexample: `IDEMPOTENT` skips the row and all its cascades silently, which changes parents and siblings. Such a transaction now runs `STRICT`, so it fails, does not become visible, and marks all connected tables as any applier error does |
| The same, in a transaction that needs `IDEMPOTENT` because it writes a quarantined table or deletes a suspect row | All tables in which its cascades start or which they reach are marked first, if any connected table has a known cause |
| To validate a foreign key in DDL | DDL fails in either mode. DDL that names a marked table marks its other tables, as before |

A check cannot succeed wrongly: the log has only changes that the primary accepted. A new foreign key needs no rule, because each cascade uses the catalog of its position.

The cause itself marks its tables and their cascade descendants, since rows that the log lacks can have cascaded. DDL runs no cascade and marks only its tables. The exception is a cascading
key on a column that a rebuild can change: the cascades of later writes can precede `OPTIMIZE` in the log.

## Ending a spread mark

| Option | Result |
| --- | --- |
| Each cascade is a new cause | Continuous cascades keep the tables quarantined for good |
| A spread mark has its source's position | Unsafe: the primary can choose a group before a lagging replica marks the source, and then lift the target alone |
| **The replica remembers, for each target, each source and its last position** | A comparison releases a table only together with every source that reached it later. By induction over the later cascades, equal tables spread nothing. It needs no new request, and no storage, because a restart moves each mark to the log's end |

A mark spreads until it is lifted, and not only until its first equal comparison, because the chunks of one comparison can be of different positions.

## Causes that were removed

| Statement | Why the copies cannot differ |
| --- | --- |
| `OPTIMIZE` of a table with only checks, index expressions, or indexed or virtual columns that depend on no session | Being logged late matters only if the rebuild changes a row, and these give the same values |
| `MODIFY`, `CHANGE` or `SET DEFAULT` with an unknown function | MySQL evaluates a default for existing rows only in a new column. A NULL that becomes `NOT NULL` gets the type's zero value |
| An unchecked write beside a cascade, at any level | A replica's cascade reaches that row only by changing its parent row. The waiting writer holds an exclusive lock on each row that it changed, so a parent that `FOR SHARE NOWAIT` finds was not changed |

For the last, listing the open transactions at each unchecked write was rejected: it adds a query to each commit of an import, and leaves each real overlap a cause.
The capture retains the events instead, and decodes them only when a cascade overlaps them.

## Not built

- Deciding from the catalog whether a marked child can restrict a cascade. It does not tell a cascading key from a cascading and a restricting one between the same tables. `STRICT` needs no such knowledge.
- `STRICT` for every transaction without a quarantined table. Each change of the mode drains the applier, for about 0.85 ms, so the mode changes only where one is required.
- Marks of keys for a known cause. The causes are rows that the log lacks and DDL, whose keys are unknown.
- Telling a no-op or a savepoint under `LOCK TABLES` from a failed statement. The session's rollback counters might, but replicas and decoders derive that cause from the events, which the capture would have to edit.

The cost: a MySQL defect without a trace gives no applier error under `IDEMPOTENT`. In a connected table, the quarantine's comparison used to find it; now the background comparison does, as in unconnected tables.

## Rolling upgrade

Marks are local, so a replica of e2265c8d keeps its wider ones, and a primary of either release compares each marked table on all copies. That release follows no cascade
from a known cause, so narrow marks are unsafe on it. A restart widens them, but a clone need not. Until `LOG_FORMAT_3` is enabled, a donor therefore sends the connected tables too.

## Results

Single runs of one shard on 4 cores of a busy machine, with MySQL 9.3.0 unless stated.

| Case, in a database of 1.6 million rows | Before | After |
| --- | --- | --- |
| `OPTIMIZE` of 100 rows; an unchecked insert beside a two-level cascade | Six tables, 12 to 18 s | No quarantine |
| A savepoint under `LOCK TABLES` of 100 rows | All connected tables | That table, lifted 0.7 s after the cause. Replicas answered all related reads |
| SIGKILL to the primary 2 s after that | No writes until it returned | 0.4 s without writes |

Five of the ordinary cases still quarantine, each one table for 0.3 to 0.6 s. In three the copies can differ: a caught duplicate key under `LOCK TABLES`, and two that number rows.
In two they do not, but the log cannot show it: that savepoint, and a trigger with a temporary table after an earlier rollback. A sixth remained at first, because
the capture discarded its unchecked rows at each catalog change. That was needless: a write before DDL of its table cannot overlap a cascade into it.

The differential test used to lock all tables at once, so omitted rows marked a whole schema. It now mostly locks one.

| MySQL | Statements | Quarantines on both replicas | Repairs | Violations; differences that only a comparison marked |
| --- | --- | --- | --- | --- |
| 9.3.0 | 31,701 | 300 | 30 | 0; 0 |
| 8.4.2 | 16,600 | 196 | 14 | 0; 0. One schema left the run with the known defect of stored values in a keyless table |

The run on 9.3.0 met the old counterexample once by chance: a surplus row of a marked child restricted an update of its unmarked parent. `STRICT` gave error 1451, and the tables were repaired.
`NarrowQuarantineIT` has a case for each way to spread, which fails without its rule. A database of 8 GiB was not tried.

In a cluster mixed with e2265c8d, causes and cascades ended with equal copies under a primary of either release, and after a rebuild on the old one.
So did 12 rounds of cascades and renames through differing rows during their repair. A review found one race: the feed read the marks twice for a cascade, so a comparison's
mark in between made it `IDEMPOTENT` without marks of its tables. It now uses one reading.
