# Comparing and repairing copies

## Problem

A replica can differ from the primary after an applier error, and the primary can differ from its own binlog. Nothing noticed either. The comparison must be
exact under load, and a repair must not need a clone, lose a row or mislead a consumer.

## One position on three copies

Replicas hold their feeds, the primary withholds acknowledgments until it has executed exactly what it acknowledged, and each copy opens a snapshot there. Both holds
are one `FeedGate` in front of the `fed` watermark, and expire by themselves. Exactness does not rest on them: a snapshot counts only if `visible` had reached the
position before it, and `fed` still equals the position after it.

The primary's node formats all SQL and sends the text. Letting each node format its own would make two releases disagree on hashes during an upgrade.

## Definitions

| Option | Result |
| --- | --- |
| `SHOW CREATE TABLE` | Takes a metadata lock, ignores the snapshot, and prints equal tables differently |
| `information_schema` | Chosen. It follows the snapshot on 8.4.2 and 9.3.0, which `TableQueriesIT` checks. Each view takes 1 to 31 ms for 1,000 tables |

Its expressions are compared without backticks. DDL under `sql_quote_show_create=0` stores none on the primary only, which at first cloned both replicas.

## Hashes

One connection on a million rows of 250 bytes, on a busy machine: 2.4 s with `IFNULL(column, 'n')`, and 1.6 s with an empty string after each nullable value
in `CONCAT_WS`. Finding the chunk bounds takes 0.2 s, and grouping into 4,096 buckets 0.3 s more, so buckets are used only within a chunk that differs.
CRC32 is linear, so it is applied twice, the second time to the first's decimal digits.

Wrong guesses, which random tables found:

- `CAST(CAST(d AS DOUBLE) AS BINARY)` is not exact. MySQL cuts the text to 22 characters, so 52 of 800 tables had a key that its own literal missed. A cast to JSON keeps all digits.
- A JSON document does not survive its own text: 363 of 800 tables changed, in the last digit of a double or the scale of a decimal. Such documents are now written
  as `JSON_OBJECT` calls. A date inside a document still becomes a string, so a surplus keyless row with one cannot be addressed, and costs a clone.
- `information_schema` has routine bodies without the escapes of their quotes, so `'it''s'` hid the rest of a function. The search uses `SHOW CREATE`.

## Repair

| Option | Result |
| --- | --- |
| Decide and save from the comparison's snapshot | Not built. A writer can change the key meanwhile, which makes the saved row, the decision and the event's old row stale |
| Lock the keys on the primary, let the replicas catch up, and compare those keys again | Chosen. It holds shared locks for one replica delay, and all three are exact |

The feed's deletes and upserts are not the events. As events they would be a `delete` and a `create` for a changed row, and would miscount a keyless row when
only one replica is wrong. A separate scratch table is filled with the replica's rows outside the log, and its ordinary `DELETE` and `REPLACE` become the events.
The scratch tables' DDL is not logged either, so it clears no cache.

Keys are matched by MySQL's own equality. By bytes, a primary whose rollback cut `/docs/index.html` to `/docs` would have a row that the replicas "lack", and its
upsert would destroy the right one. An upsert also removes rows that share a secondary unique value, so those are looked up and saved first, except for functional indexes.

A wrong guess: two copies that agree are not always right. Both replicas miss the same unlogged rows, so when one was promoted, they deleted acknowledged rows
from the returning former primary. A primary with a mark of its own now overwrites no copy that lacks that mark.

Repairs run at about 1,000 keys a second on a busy machine. No step dominates: of 30 stack samples, 7 listed keys and 11 wrote scratch tables.

## Pace

The first version slept 49 times each chunk's duration and read each table's layout in every pass. With 1,000 small tables on a busy machine it compared 217 of them in
142 s, so a difference could have taken 11 minutes to find. Layouts are now kept, and small tables that changed recently may take ten times the share.

Unlogged changes have no trace by definition, so a table stays preferred for ten minutes after any logged one.
