# DDL gave replicas other values without a quarantine

**Found by** the independent tester of the core (`ddl_gives_replicas_other_values.py`).

**How it showed.** Replicas answered token reads with values that the primary never had, and a switchover kept them.

| Cause | Fix | Test |
| --- | --- | --- |
| MySQL logs no time zone for the rows of `CREATE TABLE ... SELECT`, or for the current date that DDL adds to a `TIME` | The capture logs the writer's zone for DDL with expressions or conversions | `create_select_stored_date.sql`, `replicaAddsTheWritersDateToATime` |
| An expression that converts a `TIME` to a date did not count as dependent on the zone | `SessionDependencies` counts it | `replicaAddsTheWritersDateToATime` |
| A copy pads `CHAR` to `BINARY` and rounds `DOUBLE(M, D)`, while the applier's change in place does not | A conversion under a session's own `old_alter_table` quarantines its table | `marksAConversionThatOnlyThePrimaryCopies` |
| A nullable `AUTO_INCREMENT` column gets numbers when `MODIFY` or a new primary key makes it `NOT NULL` | Such DDL quarantines its table | `marksOnlyDdlWhoseResultCanDiffer` |

The methods are in `TransactionAttributesIT`.

**Cost.** Up to three more lookups for such DDL, and one for each commit to a table with such an expression. If a concurrent account statement blocks a new lookup for a table without expressions, the defaults are assumed, so that ordinary DDL does not quarantine.

## Open: settings that change between `PREPARE` and `EXECUTE`

MySQL parses DDL with the character set and `sql_mode` of `PREPARE`, and logs those of `EXECUTE`. These ways were examined and rejected:

- The writer's variables at the commit are the later ones, and can be the defaults again.
- `prepared_statements_instances` is disabled on the nodes, and has neither setting.
- Quarantining all prepared DDL would affect ordinary migrations, because some drivers prepare every statement.

Not tried: comparing the definitions of all copies before replicas serve the table. `GeneratedStatementsIT.keepsTheCharacterSetOfPreparedDdl` is expected to fail.
