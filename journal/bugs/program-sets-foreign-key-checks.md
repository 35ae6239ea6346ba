# A trigger or function that sets `foreign_key_checks` left differing copies

**Found by** a variant of the differential test, and reproduced with single statements.

**How it showed.** A trigger turned the checks off, ran a statement that changed no row, and turned them on. The primary then skipped the cascade, which the log and its event announced
and the replicas ran. With the opposite values, it cascaded without an event. An orphan that it accepted was skipped by the replicas if any other table was quarantined.

**Cause.** InnoDB keeps the program's value for the rest of the statement, and the rows event has the session's.

**Fix.** `UnsafeProgramTracker` also finds these programs. A transaction that uses one and can cascade is marked, and a new attribute lists the tables whose `cascade` events have no values.
Marking every use was rejected, because inserts and ordinary updates are exact. While the applier is `IDEMPOTENT`, rows that cannot cascade are applied without checks in every table with a foreign key.

**Tests.** `DefectQuarantineIT.readsTheChildrenAfterAProgramHasSetForeignKeyChecks` and `appliesAnOrphanThatIsLoggedAsCheckedWhileAnotherTableIsQuarantined`.

**Cost.** Frequent cascades through such a program keep their tables quarantined. A node of an earlier release quarantines too, but still sends the cascade's values.
