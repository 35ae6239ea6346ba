# A read gives another row after DDL renumbered an exchanged partition (open)

**Found by** an independent tester of the fixes. A partition is exchanged out, DDL replaces that table's key column, and it is exchanged back. A read with an earlier token gives another row instead of `KEY_MISMATCH`.

**Cause.** `ColumnRedefinition.parseClauses` ignores `EXCHANGE PARTITION`, so the replacement is not passed to the partitioned table.

**Not fixed.** No fix was attempted. Unlike a rename, an exchange moves only some rows, so both tables would need both histories without refusing reads after routine exchanges.

**Test.** `KeyConversionIT.refusesAKeyThatDdlReplacedInAnExchangedPartition`, expected to fail.
