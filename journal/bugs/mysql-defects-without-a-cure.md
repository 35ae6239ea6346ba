# MySQL's defects that stay open

**Found by** the earlier random tests of plain MySQL. Each was reproduced again on a standalone 8.4.2 and 9.3.0. The scripts are in the integration tests' `mysql-defects` and `sql-cases`.

A node can inspect a writer only while its commit waits for the acknowledgment. In the first four rows nothing is logged, so nothing waits. The schema shows the risk, but no moment at which
the table is verified: its reads and all failovers would have to be withheld for as long as it exists. Refusing the definition takes a failover, [as the guards did](../decisions/accepting-every-statement.md).

| Id | On plain MySQL | Prevention | Withholding |
| --- | --- | --- | --- |
| X2, as the transaction's only write | `trigger_rollback_to_savepoint_failed_insert`: orders 1 and 2 exist, and `gtid_executed` is unchanged | `ROLLBACK TO` needs no privilege | Permanent. The statement failed, so no confirmed write is missing |
| X4 | `replace_cascades_to_expression_warning`: the order is `paid`, and `gtid_executed` is unchanged. In a larger transaction it leaves no table map, and `Handler_rollback` stays 0 | It is logged under an empty `sql_mode`. That cannot be enforced, and would truncate other values silently | Permanent, for every parent of a child with an indexed expression |
| X5 | `prefix_key_rollback_after_instant_column`: the path is `/docs` | `ALTER TABLE ... FORCE` cures it. Not automated: it rebuilds a table whose owner chose an instant change, and rollbacks meanwhile still damage it | Permanent, and on the primary, which is the wrong copy |
| X6 | `json_partial_update_rollback`: the state is `paid` | `binlog_row_value_options` and `binlog_row_image` change nothing | The same, for every table with a JSON column |
| X11 | `exchange_partition_misplaced_row`: `id = 500` finds no row, and `id + 0 = 500` finds one | `WITHOUT VALIDATION` needs no privilege of its own | Every copy has the same rows, so a comparison verifies nothing and no copy is right |
| X12 | A virtual `DATE(ts)` written at `+09:00` is January 2 by its index and January 1 by a scan at `+00:00`. `CHECK TABLE` reports OK | `time_zone` cannot be capped | The same |
| X13 | One row's virtual `id / 3` has 15 or fewer digits, by the session that opened the table | Nothing is stored | The same |

`KnownIssuesIT` has expected failures for X2, X4, X5, X6 and X11 to X13.

## What the differential test excuses

- A NULL virtual value (X13): only in a `create` event with `v = 0`, of a table that has had a `BEFORE INSERT` trigger. It must then read as 0.
- Differing keyless rows (X9): only on a copy, in rows without a unique value, and in stored columns that depend on the session or on such a NULL.

A `cascade` without values used to reload whole rows. It now leaves unknown only what that table's referential actions or a rebuild can change. The stricter test found nothing new.
