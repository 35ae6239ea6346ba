# Reads waited for the applier after DDL of a routine

**Found by** code review. DDL that names no table emptied the row cache and the index of changes, so every read waited for a lagging applier,
which the manual listed only for `DROP DATABASE`.

**Fix.** DDL of routines and scheduled events, `CREATE DATABASE` and `ALTER DATABASE` invalidate no table. `DROP TRIGGER` still invalidates all: it does not
name its table, whose cache policy it can change. Finding that table would need triggers in the catalog.

**Test.** `ChangeIndexTest`. There is no cost.
