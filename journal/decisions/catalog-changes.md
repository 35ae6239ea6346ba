# Logging catalog changes

## Problem

Each DDL statement that changed the catalog logged all of it: 252 MB for 2,000 tables with foreign keys. Above the entry limit of 16 MiB the append failed, and so did
each later promotion, which logs the same catalog. No `DROP` could then run.

## Options

| Option | Result |
| --- | --- |
| Split the whole catalog into chunks, or compress it | Removes the limit, and keeps the quadratic total |
| Log the tables that the statement names | A rename changes children that it does not name, and a promotion has no statement |
| **Log the difference between the logged catalog and the new one, by table** | One path for DDL, promotion and adoption. A change replaces all facts of a table, so its size follows that table alone |

A difference above 256 KiB, as after an adoption or `DROP DATABASE`, is split between tables. The parts need no atomicity: only transactions use a catalog, none lies between the parts, and the next
leader logs the remaining difference before its first one. For the same reason the genesis now has an empty catalog; an adopted server's could exceed the limit too.

Checkpoints keep the whole catalog in its old encoding, so old logs, archives and backups need no migration. Until `LOG_FORMAT_3` is enabled, the leader logs whole catalogs.

## Replay

Applying each change at once would build the catalog's indexes once per entry. Whole catalogs had bounded that by filling segments, and so causing checkpoints; one segment
can hold over 100,000 changes. A changed catalog therefore only references its base, and is built from the nearest built ancestor at its first use.

## Results

With 20 schemas of 40 tables, a `CREATE TABLE` with a foreign key took 605 bytes of log in the first schema and 617 in the last, including the statement.
A schema whose catalog exceeds 16 MiB, with 10,000 wide foreign keys, was created without an outage. `CatalogChangeTest` logs such a catalog in parts, and reopens the log.

## Not built

The processor time of a change still grows with the catalog: the leader builds and compares it, and each node builds it for the next row transaction. Persistent maps would remove that.
One table's own foreign keys can still exceed 16 MiB, which takes about 7,000 keys of 16 columns with the longest names.
