# Rows without a table map quarantined all open tables

The `sql` fault profile showed it: consumers of six unchanged tables in another database received `cascade` events without values. To name the tables of such rows,
the capture took every table in MySQL's table cache.

It now takes the tables on which the waiting writer holds metadata locks. The `In_use` column of `SHOW OPEN TABLES` was rejected: it counts other sessions' tables too.
If the lookup fails, the tables are unknown, as before. `QuarantineIT.rowsWithoutTableMapQuarantineOnlyTheWritersTables` shows it. It costs nothing.
