# Reading the catalog after DDL

## Problem

The capture reads the catalog after DDL, and all commits wait meanwhile. `CREATE DATABASE` beside 5,000 tables paused them for 1.3 s: a statement that named only a
database, a non-ASCII table or more than 100 tables read every column. Every other statement still read all foreign keys.

## Change

The roofline is a few indexed dictionary lookups per named table. A statement now marks its tables, the children of a table that it may rename, or a dropped database.
Other statements about a database or its stored programs mark nothing. An unchanged catalog keeps its instance, and a changed one is built once instead of twice, on both sides of the log.

The test schema is the worst case: 5,000 tables, each with a cascading foreign key, a check and a virtual column, which gives a catalog of 549 KB.
Times are two passes of a new JVM at a load average of 190 on 32 cores, so only their ratios mean anything.

| Read | ms | Encoding; decoding before its change, ms |
| --- | --- | --- |
| Full | 4,659 | |
| After `CREATE TABLE` | 84, 65 | unchanged |
| After `ALTER TABLE` of a parent of 2,500 tables | 123, 40 | unchanged |
| After `DROP DATABASE` | 68, 22 | unchanged |
| After adding a foreign key | 169, 74 | 66, 33; 260, 92 |
| After dropping a child table | 80, 59 | 31, 29; 113, 31 |

A query with a list of two names took 6 to 9 ms at 3,900 tables, so up to eight tables are read one at a time.

One run of `bench --traffic plain,frequent-ddl` at 300 tx/s, whose 5,000 tables have no foreign keys, had a slowest commit of 12.7 ms in 14 s.

## Not built

- **Logging differences** followed [later](catalog-changes.md).
- **Reading beside the capture,** which would also hide a full read. The capture's pause is what keeps further DDL from committing during the read.
  A full read remains for an unrecognized statement, and for a non-ASCII name in a generated statement or in one that is not UTF-8.
