# A read decoded keys with the table's former character set

**Found by** the independent tester of reads: during `CONVERT TO CHARACTER SET`, a replica returned `JosÃ©7` for `José7`.

**Cause.** A query reuses its table's description until the DDL is visible. If its window had DDL, the loader described the table again and compared
the schema and the cache policy, which lack the character set.

**Fix.** Such a query is discarded, also if it has failed. The loader takes the metadata locks, and describes and reads the tables under them.
Comparing whole definitions was rejected: a second statement can restore the definition before the comparison, and every new field needs to be remembered.

**Test.** `KeyConversionIT.returnsStoredKeysWhileTheCharacterSetChanges`.

**Cost.** While a copy applies DDL of a table, each uncached read of that table takes one more query.
