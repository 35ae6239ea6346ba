# A kill caused a clone of intact data

**Found by** the independent tester of failover; the second case by reading the code.

**A statement without effect.** The GTID of `CREATE TABLE IF NOT EXISTS` for an existing table is only in the active binlog file, which a
rewind deletes. If retention had passed the statement, the server seemed to be behind the log. `BinlogRotator` now rotates a primary's
binlog, which stores its GTIDs, after a quarter of `retention_age` or of `retention_bytes`. Filling any gap before the retained log was
rejected, because nothing shows that the missing transactions had no rows. So was a rotation after each such statement, which would
stall commits often in applications that repeat them.

**An interrupted `CREATE DATABASE`.** Its directory was removed at the next start only if its name needed no encoding. With a hyphen, it
stopped the applier. The names of existing schemas are now matched against their encoded forms.

**Tests.** `NeedlessRecoveryIT.killAfterAnExpiredStatementWithoutEffectCausesNoClone` and `orphanDirectoryOfAnEncodedSchemaNameCausesNoClone`.

**Cost.** With the defaults, one more rotation every 42 hours.
