# Inexact DDL left connected tables unmarked

The independent tester of the core showed that replicas skipped inserts into the child of a table that DDL had quarantined. One of the causes was that such DDL marked only its own tables,
although a cascade or a check through wrong rows changes their relatives, and the idempotent applier reports no error.

The fix made every known cause mark the tables that foreign keys connect, until [narrow quarantines](../decisions/narrow-quarantines.md) replaced it. Marking them only at the first cascade would be narrower, but misses failed checks.
The cost is their comparison, during which the shard cannot fail over.
