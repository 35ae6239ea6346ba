# Reads misjudged keys around a partition exchange

**Found by** the independent tester of [the fix for exchanges](read-after-partition-exchange.md) (`partition_exchange_misjudges_keys.py`). The tests are in `PartitionExchangeIT`.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A regression: `KEY_MISMATCH` for unchanged keys after a staging table reused the name of a table with another key type | The log omits the release of a name without earlier entries, so `ExchangeTracer` followed the removed table | It also stops at `TABLE_REMOVED` | `ignoresAFormerTableWithTheStagingName` |
| Another row after a renumbered copy was exchanged in and out again | Only the first exchange logged the replacement | The second exchange with the same table logs it too, unless `TRUNCATE TABLE` came between | `refusesAKeyOfARenumberedCopyAfterARollback`, `ignoresAReplacementThatAnExchangeCanNoLongerRevert` |
| Another row after one table's key went from `ENUM` to `INT`, and the other's through `VARCHAR` | `KeyConversions.mayReassignValue` took both tables' conversions as one sequence | With several tables, it compares each former type with all later ones | `refusesAnEnumKeyThatTheTwoTablesConvertedDifferently` |

**Cost.** If DDL replaced a staging table's key before its first exchange, and only `DELETE` empties it, its second exchange refuses earlier tokens, as its first does.
So does an exchange after both tables' keys went through a string type, as from `ENUM` to `VARCHAR` to `INT`.

**Open.** The renumbered copy is the partitioned table, and the other table is read with a token from between the renumbering and the exchange.
`refusesAKeyThatDdlReplacedInAPartitionedCopyBeforeTheToken` is expected to fail. The attempt was to pass on earlier replacements at `TABLE_EXCHANGED` too. One old migration of the partitioned table
then makes ordinary archiving refuse reads of the archive. Up to the first exchange, `readsAnArchiveAfterAKeyReplacementBeforeTheToken` has the same DDL on both tables, so a limit to that exchange does not
help. A fix needs the log to record whether the other table was empty.
