# Column lists on API keys

## Problem

Every key for `orders` received emails and addresses. A list of names is not enough: one `ALTER TABLE` can swap the names of a listed and a hidden column.

## Design

Only the chosen options were built; the others were rejected by a counterexample.

| Question | Rejected | Chosen |
| --- | --- | --- |
| What a name means | The table's definition at the creation. Two columns of one type can swap names and positions, and two tables with equal definitions can swap names | The key stores each shard's current token. Rows at position P are refused if the `ConversionSummary` has a reassignment between that token and P, in either direction (`ColumnGuard`) |
| Filters | Checking the rows that pass. Which row ends the stream would reveal a match | A refused row ends the stream whether or not it matches. Selections bind to the projected schema first, so a hidden column is an unknown one |
| Reads | Projecting inside the cached path, `SharedResults` and `SharedMisses`, each of which could miss a case | Such a key enters none of them. Every read passes `GatedReads`, and so `ColumnListReads` |
| Errors of reads | Editing messages | After a final error the schemas are read, and a refusal of the table replaces the error, which could name a new primary key |
| Gateways | A verdict per key and table, fetched from a node after each DDL. A miss can return rows from beyond the gateway's stream, so reads would fail until it is refreshed | The gateway passes requests on with the caller's key. Such keys lose the fan-out, and only nodes enforce lists |
| Older servers | A new field, which they ignore, or a pattern that matches no table, which gives an empty stream without an error | The stored hash has a prefix that no UTF-8 key has, so they find no key. The lists were first inside `tables`, where one above 300 characters would have made an older gateway reject every key |
| DDL text | Searching it for hidden names, which include former and future ones | Always withheld |
| `shop.*` beside a list | The list wins. A rename within the database would reveal the table | Refused at creation. For the key's other tables, renames are traced back to listed ones |

A gateway of e2265c8d, run once by hand, refused a key with a list of over 400 characters and accepted one without.
The figures are in [Performance](../../docs/performance.md#column-lists-and-current-tokens).

## Holes in the first version

The summary's entries serve reads of converted keys, and omit what those do not need. The guard wrongly took them for the whole history of a name:

| Case | Why it had no entry |
| --- | --- |
| `DROP TABLE` or a rename away, and then `CREATE TABLE` | The release of a name without earlier conversions is not logged, and removals are not summarized |
| `DROP DATABASE` | It is a removal |
| Over 4,096 conversions in one statement | They are unknown |
| A swap of equal tables, and then 4,096 other conversions | The eviction of a rename is not recorded |

`NameChanges` now records the last two changes of each name, and checkpoints store it after the fields of earlier releases. With only the last change, a lagging stream
would lose the rows before a single drop. Recording removals as evictions would have needed no new field, but dropped scratch tables would then expire the tokens of all keys.

A group's cursor from a revoked key could hold values of a former primary key. The key's name does not tell whose cursor it is, because a new key can reuse it,
so the cursor's selection hash identifies the grant.

## Open

- No command renews a grant and keeps the secret.
