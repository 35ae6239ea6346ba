# A read gave another row after DDL renumbered an exchanged partition

**Found by** an independent tester of the fixes (`read_gives_other_row_after_partition_exchange.py`). A partition is exchanged out, DDL replaces that table's key column, and it is exchanged back. A read with an earlier token gave another row instead of `KEY_MISMATCH`.

**Cause.** `ColumnRedefinition.parseClauses` ignored `EXCHANGE PARTITION`, so nothing connected the replacement to the partitioned table.

**Fix.** An exchange logs the other table's name under both tables. `ExchangeTracer` follows those names, and renames, back to the read's token, and the read is judged by the conversions that it finds.
A table's first exchange also passes on its earlier replacements, as the rename of a shadow table does, because its rows can be copies.

| Rejected option | Why |
| --- | --- |
| Log all conversions of each table under the other | One old replacement would refuse reads of the archive at every exchange |
| Log those since the two tables' last exchange | It misses rows that return through a third table |
| Pass on replacements before the token at every exchange | An empty staging table gets each migration of the partitioned one, so the next archiving would refuse reads |

**Tests.** `PartitionExchangeIT`.

**Cost.** Each exchange adds two of a checkpoint's 4,096 conversions. Once they are evicted, a token before them and the retained log gives `KEY_MISMATCH` for both tables.

**Open.** Rows are copied into a table that has taken part in an exchange before, DDL renumbers them, a token is issued, and the copy is exchanged in. Its DDL equals that of the last rejected option; only
the table's rows differ. `refusesAKeyThatDdlReplacedInAReusedCopyBeforeTheToken` is expected to fail. The same holds for a copy that is renumbered before the token and arrives through another table.
