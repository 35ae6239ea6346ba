# One row encoding for events, the cache and SQL

## Problem

A row reaches a consumer in three ways: decoded from the binlog, from the cache, and from SQL. They must agree on every
value, the cache must answer without converting anything, and a client must be able to build a key without the schema.

## Options

These were compared on paper; only the chosen one was built.

| Option | Why not |
| --- | --- |
| The binlog's row image | The SQL path would need an encoder for binary JSON, packed decimals and every character set, and each client a decoder. |
| Java objects | An allocation per value on every cached read. |
| Untagged values, typed by the schema | One byte less per value, but `Key.of(7)` needs the schema. |
| **A tag and a payload per value** | Chosen. Decimal and temporal values are the text that MySQL prints, so the SQL path copies them and zero dates need no special case. A `DATETIME(6)` takes 28 bytes instead of 8. |

## Character sets

The JDK has no charset for several of MySQL's (`dec8`, `hp8`, `swe7`, `keybcs2`), and its mappings are not MySQL's.
The tables are therefore recorded from MySQL by `CharacterTableGenerator`: 340 KB compressed, loaded on first use.
`CharacterSetIT` compares every character of the Basic Multilingual Plane with the server in about a second.

## What the random schema test found

`RandomSchemaIT` builds a table of random types, applies the decoded changes of random writes to a model, and compares
the model with `SELECT`, with reads by key and with a chunked scan. The guess was that the decoder would be the weak
part. In 3,000 seeds it gave no wrong value. The defects were all in SQL that compares keys:

- A `FLOAT(12,3)` column stores 999999999.999 as 1e9, above its own maximum, and `WHERE k = 1e9` finds nothing. The first
  fix, `k >= v AND k <= v`, passed the 60 default seeds only because none had such a key; the long run failed on the same
  seeds as before. The column is now cast to `DOUBLE`, which forgoes the index, and those seeds run in every build.
- A scan over a key (`TIME`, `SET` of 64 members) repeated a row: `time_column = ?` made MySQL sort instead of following
  the index, and its sort disagreed with its comparison. Sorting by a cast fixed that seed and broke one with `latin7`.
  A sweep of all collations over 2,744 short strings found five whose sort disagrees with `<`. Scans now follow the index
  and never sort, except with a prefix key, where those five are refused.

Tests that count handler reads found two slow plans with right results: the range form above made a composite key with
a `DOUBLE` read 2,513 rows for 6 keys, and `enum_column = 2 ... ORDER BY enum_column, id` sorted the whole remaining range
for each chunk, which `IN (2, 2)` does not.

## Other wrong guesses

- *`ROLLBACK TO SAVEPOINT` needs a second pass.* Expected after a transaction creates a temporary table or writes to a
  temporary MEMORY table. In row format MySQL 8.4.2 removed the undone rows from the binlog in both cases.
- *A `utf8mb4` column holds valid UTF-8.* Copying a surrogate from a `ucs2` column stores `ED A0 80`. Rows keep the bytes,
  and JSON output decodes them first.
- *A unique index with a prefix is never the implicit primary key.* `UNIQUE (tinytext_column(255))` is.

## Statements that give replicas other rows

Row logging does not cover DDL, which each copy runs itself.

- `CREATE TABLE ... SELECT` is logged as UTF-8 text but marked with the client's character set. With a `latin1` client,
  a replica had the `ENUM` label `Ã©` where the primary had `é`. The same text has `?` for labels above U+FFFF, which
  stopped both replicas when two labels collided.
- Adding an `AUTO_INCREMENT` column to a table without a key numbers rows in physical order. Documenting it leaves
  silent divergence. Cloning the replicas after it is wrong if the primary is lost first. `RowNumberingGuard` refuses it at
  the cost of a failover, unless the recent log shows that no inserts overlapped, which covers migrations of new tables.
  The first guard missed `MODIFY` and `CHANGE`, which number the rows that hold 0 or NULL. Looking for such rows is impossible,
  because the statement holds the metadata lock, so the same rule applies unless the column was `AUTO_INCREMENT` before.

## The cost of the catalog

Commits wait while the leader reads the catalog after DDL. With 3,000 tables and 300 cascading foreign keys, on an
overloaded machine, a full read took 949 to 1,587 ms: it examines every column to find virtual ones, and describes each
child table. Reading only the tables that the statement names took 41 to 60 ms in the same process.
